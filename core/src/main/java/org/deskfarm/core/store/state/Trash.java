package org.deskfarm.core.store.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.Listing;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TrashFact;
import org.jspecify.annotations.Nullable;

/** What was removed or replaced, until it is restored or its time is up. */
public final class Trash {
  static final long KEPT_MILLIS = Duration.ofDays(3).toMillis();

  /**
   * So that a job that replaces its output every few minutes doesn't fill the disks. Each user's
   * count apart, or a writer could push the owner's out.
   */
  static final int REPLACED_VERSIONS = 2;

  /** In place of a time, for an item that a lost history may have restored. Those come first. */
  private static final long HELD = Long.MAX_VALUE;

  /** See {@code TrashFact}. */
  public record Item(
      String path, Inode node, long expires, boolean replaced, Sharing closures, long leftAt) {
    /** Changes as much of it as was at or below a path. For {@link #rewrite}. */
    void editPartAt(String other, Consumer<Inode> change) {
      if (Spellings.within(path, other)) {
        change.accept(node);
      } else if (Spellings.within(other, path)) {
        List<String> way = Spellings.wayIn(node, path, other);
        if (way != null) {
          node.edit(way, change);
        }
      }
    }
  }

  final Twins twins = new Twins();
  final UsageLedger usage = twins.trash;

  private final StoreClock clock;
  private final ObjectLifecycle holdings;
  private final FrozenInputs inputs;
  private Consumer<List<Inode>> destroyed = _ -> {};
  private Predicate<Inode> keptElsewhere = _ -> false;
  private Predicate<Inode> inUse = _ -> false;

  /** During a sweep, what it has destroyed. */
  private @Nullable List<Inode> swept;

  /** Oldest first. */
  private final Set<Item> items = new LinkedHashSet<>();

  /** By an item's node. Most have none. */
  private final Map<Inode, LaterMoves> moved = new HashMap<>();

  private long footprint;
  private long changes;
  private long rewrites;

  Trash(StoreClock clock, ObjectLifecycle holdings, FrozenInputs inputs) {
    this.clock = clock;
    this.holdings = holdings;
    this.inputs = inputs;
  }

  void add(String path, Inode node, boolean replaced, Sharing closures, long leftAt) {
    enter(new Item(path, node, clock.elapsed + KEPT_MILLIS, replaced, closures, leftAt));
    if (replaced) {
      Set<String> payers = payersOf(node);
      boolean parts = hasParts(node);
      var versions =
          items.stream()
              .filter(item -> item.replaced && item.path.equals(path))
              .filter(item -> item.node.owner.equals(node.owner))
              .filter(item -> payersOf(item.node).equals(payers))
              .filter(item -> hasParts(item.node) == parts)
              .toList();
      versions.stream()
          .limit(Math.max(0, versions.size() - REPLACED_VERSIONS))
          .filter(item -> !inUse.test(item.node))
          .forEach(this::purge);
    }
  }

  /** Those that a table has retired count apart, or any two statements would end their readers. */
  private static boolean hasParts(Inode version) {
    return version.files().anyMatch(file -> file.packed().inTable() == TableFile.KindCase.PART);
  }

  private static Set<String> payersOf(Inode output) {
    return output.files().map(file -> file.payer).collect(Collectors.toSet());
  }

  /** What was removed from this path or below it, oldest first. */
  List<Item> within(String path) {
    return items.stream().filter(item -> Paths.within(item.path, path)).toList();
  }

  /** Takes an item out with its holds. */
  void take(Item item) {
    items.remove(item);
    setMoves(item, LaterMoves.NONE);
    usage.remove(item.node);
    changes++;
    footprint -= Footprint.ofName(item.path.length()) + item.node.footprint();
  }

  /** To be told of each move in the tree. */
  void follow(String from, String to) {
    for (Item item : items) {
      setMoves(item, movesOf(item).after(item, from, to));
    }
  }

  /** To be told before an item is taken out. What left after it was never a part of it. */
  void followRestore(Item restored, String to) {
    for (Item item : items) {
      if (item.equals(restored)) {
        return;
      }
      setMoves(item, movesOf(item).alsoAt(item, restored.path, to));
    }
  }

  LaterMoves movesOf(Item item) {
    return moved.getOrDefault(item.node, LaterMoves.NONE);
  }

  private void setMoves(Item item, LaterMoves moves) {
    LaterMoves old = movesOf(item);
    if (!old.equals(moves)) {
      footprint += moves.footprint() - old.footprint();
      moved.compute(item.node, (_, _) -> moves.equals(LaterMoves.NONE) ? null : moves);
    }
  }

  public Set<Item> items() {
    return Collections.unmodifiableSet(items);
  }

  /** Rises whenever an item comes or goes. It is not saved. */
  public long changes() {
    return changes;
  }

  /** Rises whenever the kept states here may have given up runs. It is not saved. */
  public long rewrites() {
    return rewrites;
  }

  long footprint() {
    return footprint;
  }

  void purge(Item item) {
    take(item);
    destroy(item.node);
  }

  /** Purges what an item has at a path, and leaves it the rest. */
  void purge(Item item, String path) {
    List<String> way = Paths.names(path.substring(item.path.length()));
    if (way.isEmpty()) {
      purge(item);
      return;
    }
    List<Inode> parts = new ArrayList<>();
    renew(
        each -> {
          if (!each.equals(item)) {
            return each;
          }
          parts.add(each.node.detach(way));
          return new Item(
              each.path, each.node, each.expires, each.replaced, each.closures, each.leftAt);
        });
    parts.forEach(this::destroy);
  }

  /** Those that came after it. */
  List<Item> after(Item item) {
    return items.stream().dropWhile(each -> !each.equals(item)).skip(1).toList();
  }

  void destroy(Inode node) {
    // No job has a state as its input, and each night's commit destroys one.
    if (!node.isKeptState()) {
      inputs.finishPinning();
    }
    node.files().filter(keptElsewhere.negate()).forEach(holdings::release);
    if (swept == null) {
      destroyed.accept(twins.withoutLiveTwins(List.of(node)));
    } else {
      swept.add(node);
    }
  }

  /** Has the listener hear once of all that these steps destroy, since hearing is slow. */
  <T> void inOneSweep(List<T> things, Consumer<T> step) {
    List<Inode> gone = new ArrayList<>();
    swept = gone;
    things.forEach(step);
    swept = null;
    destroyed.accept(twins.withoutLiveTwins(gone));
  }

  /**
   * The keeper is offered each file that is destroyed, and says whether it takes its holds over.
   */
  void offerFilesTo(Predicate<Inode> keeper) {
    keptElsewhere = keeper;
  }

  /** No later version pushes such a one out, so its owner can still close or purge it. */
  void spare(Predicate<Inode> versions) {
    inUse = versions;
  }

  /** Adds one who is to hear of what is gone for good, and has no twin in the tree. */
  void onDestroyed(Consumer<List<Inode>> listener) {
    destroyed = destroyed.andThen(listener);
  }

  void rewriteStates(Consumer<Inode> change) {
    rewrites++;
    rewrite(item -> item.node.rewriteStates(state -> usage.recount(state, change)));
  }

  /** For a change that may alter how much memory an item takes. */
  void rewrite(Consumer<Item> change) {
    for (Item item : items) {
      footprint -= item.node.footprint();
      change.accept(item);
      footprint += item.node.footprint();
    }
  }

  void rewriteClosures(Function<Item, Sharing> change) {
    if (items.stream().anyMatch(item -> !change.apply(item).equals(item.closures))) {
      renew(
          item ->
              new Item(
                  item.path,
                  item.node,
                  item.expires,
                  item.replaced,
                  change.apply(item),
                  item.leftAt));
    }
  }

  void expire() {
    var due = items.stream().dropWhile(item -> item.expires == HELD);
    inOneSweep(due.takeWhile(item -> item.expires <= clock.elapsed).toList(), this::purge);
  }

  /** A lost history may have restored any of this, so only a user may discard it. */
  void hold() {
    if (items.stream().anyMatch(item -> item.expires != HELD)) {
      renew(item -> new Item(item.path, item.node, HELD, false, item.closures, item.leftAt));
    }
  }

  /** Ends a {@link #hold}. Items expire in their order, so all have the full time again. */
  void release() {
    if (items.stream().anyMatch(item -> item.expires == HELD)) {
      renew(
          item ->
              new Item(
                  item.path,
                  item.node,
                  clock.elapsed + KEPT_MILLIS,
                  item.replaced,
                  item.closures,
                  item.leftAt));
    }
  }

  Listing list(String path, Predicate<Inode> shown) {
    var listing = Listing.newBuilder();
    within(path).stream()
        .filter(item -> shown.test(item.node))
        .sorted(Comparator.comparing(Item::path))
        .map(
            item ->
                item.node
                    .toEntry(item.path)
                    .setExpiresMillis(
                        item.expires == HELD ? 0 : clock.date + item.expires - clock.elapsed))
        .forEach(listing::addEntries);
    return listing.build();
  }

  void save(Snapshot.Writer out) {
    for (Item item : items) {
      var fact = TrashFact.newBuilder().setPath(item.path).setExpires(item.expires);
      fact.addAllMoves(movesOf(item).moves());
      if (item.closures.getSerializedSize() > 0) {
        fact.setClosures(item.closures);
      }
      out.add(
          StoreFact.newBuilder().setTrash(fact.setReplaced(item.replaced).setLeftAt(item.leftAt)));
      item.node.save("", out);
    }
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.TRASH)) {
      TrashFact fact = in.next().getTrash();
      var item =
          new Item(
              fact.getPath(),
              Inode.load(in),
              fact.getExpires(),
              fact.getReplaced(),
              fact.getClosures(),
              fact.getLeftAt());
      enter(item);
      setMoves(item, new LaterMoves(fact.getMovesList()));
    }
  }

  private void renew(UnaryOperator<Item> change) {
    for (Item item : List.copyOf(items)) {
      LaterMoves moves = movesOf(item);
      take(item);
      enter(change.apply(item));
      setMoves(item, moves);
    }
  }

  private void enter(Item item) {
    items.add(item);
    usage.add(item.node);
    changes++;
    footprint += Footprint.ofName(item.path.length()) + item.node.footprint();
  }
}
