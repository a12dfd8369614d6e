package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.state.TypedStore.user;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random commands by several users. It knows no rule of rights: it tries to read each file as each
 * user after every step, and asks whether that command may have let the newcomers in.
 */
final class WhoReadsTest {
  private static final List<String> USERS = List.of("ann", "bob", "cy", "dee");
  private static final List<String> PRINCIPALS = List.of("ann", "bob", "cy", "dee", "@team", "*");

  private record Seen(String path, String owner, Set<String> readers) {}

  private record Step(String user, String verb, String path, String other) {
    String typed() {
      return String.join(" ", user, verb, path, other).strip();
    }
  }

  private final TypedStore store = new TypedStore();
  private final List<String> history = new ArrayList<>();
  private final Set<String> team = new HashSet<>();

  /** Of each file that a job wrote: who could read its input, or has been let in by its owner. */
  private final Map<Inode, Set<String>> entitled = new HashMap<>();

  /** Of each such file: its first owner, and those whom it or its folder was given to. */
  private final Map<Inode, Set<String>> owners = new HashMap<>();

  /** Of each file in the trash: those whom its place was closed to while it was there. */
  private final Map<Inode, Set<String>> shutOut = new HashMap<>();

  private Map<Inode, Seen> live = Map.of();
  private Map<Inode, Set<String>> inSnapshots = Map.of();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nobodyComesToReadAFileUnlessItsOwnerLetsThem(int seed) {
    var random = new Random(seed);
    // With no other name to be read through, a closure must hold whatever is shared later.
    List<String> principals = seed % 2 == 0 ? USERS : PRINCIPALS;
    for (int count = 0; count < 400; count++) {
      Step step = draw(random, principals);
      Set<String> readersOfInput = step.verb.equals("job") ? readers(step.other) : Set.of();
      String ownerOfPath = store.catalogue.names.spot(step.path).audience().owner();
      var before = store.catalogue.snapshot();
      if (store.refusal(step.typed()).isEmpty()) {
        history.add(step.typed());
        judge(step, ownerOfPath, readersOfInput, principals.equals(USERS));
      } else if (!List.of("put", "sync").contains(step.verb)) {
        store.catalogue.setDate(Catalogue.restore(before).clock.date);
        assertThat(store.catalogue.snapshot()).as("refused: %s", step).isEqualTo(before);
      }
    }
    assertThat(history).hasSizeGreaterThan(100);
    Catalogue restored = Catalogue.restore(store.catalogue.snapshot());
    assertThat(restored.names.footprint()).isEqualTo(store.catalogue.names.footprint());
    store.catalogue = restored;
    live.values().forEach(file -> assertThat(readers(file.path)).isEqualTo(file.readers));
  }

  private Step draw(Random random, List<String> principals) {
    List<String> paths = new ArrayList<>(List.of("/a", "/b", "/c"));
    store
        .catalogue
        .names
        .get("/")
        .children()
        .forEach((name, top) -> top.walk("/" + name, (path, _) -> paths.add(path)));
    List<String> shallow = paths.stream().filter(each -> each.length() <= 6).toList();
    String path = pick(random, shallow);
    String fresh =
        Paths.join(
            Paths.parent(pick(random, shallow)), pick(random, List.of("a", "b", "c", "d", "d/a")));
    List<String> trashed =
        store.catalogue.names.trash.items().stream().map(Trash.Item::path).toList();
    String name = pick(random, principals);
    Step step =
        switch (random.nextInt(24)) {
          case 0, 1 -> new Step("", "put", fresh, "a/a a/b b");
          case 2 -> new Step("", "sync", path, pick(random, List.of("-a/a -a/b", "a/a")));
          case 3, 4, 5 -> new Step("", "job", fresh, path);
          case 6, 7 -> new Step("", "share", path, name);
          case 8, 9, 10 -> new Step("", "share-write", path.substring(0, 2), name);
          case 11, 12, 13 -> new Step("", "unshare", path, name);
          case 14, 15, 16 -> new Step("", "mv", path, fresh);
          case 17 -> new Step("", random.nextInt(4) == 0 ? "purge" : "rm", path, "");
          case 18, 19 ->
              new Step(
                  "",
                  "restore",
                  trashed.isEmpty() ? path : pick(random, trashed),
                  random.nextBoolean() ? fresh : "");
          case 20 -> new Step("", "chown", path, pick(random, USERS));
          case 21 -> new Step("", random.nextInt(4) == 0 ? "unsnapshot" : "snapshot", path, "");
          case 22 -> new Step("", "share", path + "@q", name);
          default ->
              new Step(
                  "it",
                  random.nextInt(3) == 0 ? "ungroup" : "group",
                  "team",
                  pick(random, List.of("", "bob", "cy")));
        };
    String owner = store.catalogue.names.spot(step.path.replace("@q", "")).audience().owner();
    String user = owner.isEmpty() || random.nextBoolean() ? pick(random, USERS) : owner;
    return step.user.isEmpty() ? new Step(user, step.verb, step.path, step.other) : step;
  }

  private void judge(Step step, String ownerOfPath, Set<String> readersOfInput, boolean onlyUsers) {
    team.clear();
    store.catalogue.names.groups.all().forEach(group -> team.addAll(group.getMembersList()));
    Set<String> named = usersOf(step.other);
    boolean opens = List.of("share", "share-write", "chown", "group").contains(step.verb);
    if (opens) {
      noteConsent(step, named);
    }
    Map<Inode, Seen> now = new HashMap<>();
    forEachFile(
        "/",
        store.catalogue.names.get("/"),
        (path, file) -> now.put(file, new Seen(path, file.owner, readers(path))));
    now.forEach(
        (file, seen) -> {
          Seen before = live.get(file);
          if (before != null && !(step.verb.equals("mv") && step.user.equals(before.owner))) {
            requireWithin(seen, "gained a reader", before.readers, opens ? named : Set.of());
          }
          if (before == null && step.verb.equals("job")) {
            entitled.put(file, new HashSet<>(readersOfInput));
            owners.put(file, new HashSet<>(Set.of(seen.owner)));
            if (step.user.equals(seen.owner)) {
              entitled.get(file).addAll(sharedByName(step.path, seen.path));
            }
          }
          if (entitled.containsKey(file)) {
            requireWithin(seen, "is more open than its input", entitled.get(file), Set.of());
          }
          Set<String> closedTo = shutOut.remove(file);
          if (closedTo != null) {
            closedTo.removeAll(
                store.catalogue.names.clearance(user("it")).ownersOnWayTo(seen.path));
            assertThat(seen.readers)
                .as("%s came back open after %s", seen, history)
                .noneMatch(closedTo::contains);
          }
        });
    if (onlyUsers
        && step.verb.equals("unshare")
        && isSharedWith(step.other, Paths.parent(step.path))) {
      noteClosure(step, ownerOfPath);
    }
    judgeSnapshots(now, opens ? named : Set.of());
    live = now;
  }

  private void noteConsent(Step step, Set<String> named) {
    BiConsumer<String, Inode> note =
        (path, file) -> {
          if (owners.containsKey(file)
              && (step.verb.equals("group")
                  || (Paths.within(path, step.path) && owners.get(file).contains(step.user)))) {
            requireNonNull(entitled.get(file)).addAll(named);
            owners.get(file).addAll(step.verb.equals("chown") ? named : Set.of());
          }
        };
    forEachFile("/", store.catalogue.names.get("/"), note);
    if (!step.verb.startsWith("share")) {
      store
          .catalogue
          .names
          .trash
          .items()
          .forEach(item -> forEachFile(item.path(), item.node(), note));
    }
  }

  private void noteClosure(Step unshare, String owner) {
    for (Trash.Item item : store.catalogue.names.trash.items()) {
      forEachFile(
          item.path(),
          item.node(),
          (path, file) -> {
            if (Paths.within(path, unshare.path) && isAllOf(owner, item.node())) {
              shutOut.computeIfAbsent(file, _ -> new HashSet<>()).add(unshare.other);
            }
          });
    }
  }

  private static boolean isAllOf(String owner, Inode node) {
    return node.owner.equals(owner)
        && node.children().values().stream().allMatch(child -> isAllOf(owner, child));
  }

  private void judgeSnapshots(Map<Inode, Seen> now, Set<String> named) {
    Map<Inode, Set<String>> kept = new HashMap<>();
    store.catalogue.names.snapshots.forEach(
        (top, node) -> {
          Set<String> readers = readers(top);
          forEachFile(
              top,
              node,
              (path, file) -> {
                Set<String> could = new HashSet<>(inSnapshots.getOrDefault(file, Set.of()));
                could.addAll(now.containsKey(file) ? now.get(file).readers : Set.of());
                requireWithin(new Seen(path, file.owner, readers), "gained a reader", could, named);
                kept.computeIfAbsent(file, _ -> new HashSet<>()).addAll(readers);
              });
        });
    inSnapshots = kept;
  }

  private void requireWithin(Seen file, String otherwise, Set<String> could, Set<String> letIn) {
    assertThat(file.readers)
        .as(() -> file + " " + otherwise + " after " + history)
        .allMatch(reader -> could.contains(reader) || letIn.contains(reader));
  }

  /** An owner's own shares of an output last through her replacements. */
  private Set<String> sharedByName(String... paths) {
    Set<String> users = new HashSet<>();
    for (String path : paths) {
      store
          .catalogue
          .names
          .get(path)
          .sharing()
          .getGrantsList()
          .forEach(grant -> users.addAll(usersOf(grant.getPrincipal())));
    }
    return users;
  }

  private Set<String> usersOf(String principal) {
    return switch (principal) {
      case "*" -> Set.copyOf(USERS);
      case "@team" -> Set.copyOf(team);
      default -> Set.of(principal);
    };
  }

  private Set<String> readers(String path) {
    return new TreeSet<>(USERS.stream().filter(user -> store.reads(user, path)).toList());
  }

  private boolean isSharedWith(String user, String folder) {
    return new Rights(store.catalogue.names)
        .report(folder, user("it")).getRightsList().stream()
            .anyMatch(right -> right.getGrant().getPrincipal().equals(user));
  }

  private static void forEachFile(String path, Inode tree, BiConsumer<String, Inode> action) {
    tree.walk(
        path,
        (at, node) -> {
          if (!node.isFolder()) {
            action.accept(at, node);
          }
        });
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
