package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.core.store.state.Spellings.composed;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.FolderSnapshot;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.KeepSchemas;
import org.deskfarm.format.wire.KeptVersion;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.SnapshotFact;
import org.deskfarm.format.wire.SparedTables;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.VersionRead;
import org.jspecify.annotations.Nullable;

/**
 * Files and folders as they once were, each read as PATH@NAME. A snapshot has folders of its own,
 * and shares its files with the tree. It takes no hold on an object: a file that is destroyed keeps
 * its holds until its last snapshot goes.
 */
public final class FolderSnapshots {
  private static final int MOST = 10_000;
  private static final int MOST_NAMED = 20;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  record Kept(SnapshotFact fact, Inode node) {
    String path() {
      return fact.getEntry().getPath();
    }

    String owner() {
      return fact.getEntry().getOwner();
    }

    String readAs() {
      return path() + "@" + fact.getEntry().getName();
    }

    /** The rest of the path at which it has a version, or null if it hasn't. */
    @Nullable String wayTo(VersionRead read) {
      if (fact.getEntry().getVersion() == read.getVersion()) {
        return "";
      }
      List<String> way =
          Spellings.within(read.getPath(), path())
              ? Spellings.wayIn(node, path(), read.getPath())
              : null;
      Inode found = way == null ? null : node.find(way);
      return way != null && found != null && found.version() == read.getVersion()
          ? "/" + String.join("/", way)
          : null;
    }

    /** For a path that is its own, or above or below that. */
    boolean hasAnyOf(String other) {
      return !Spellings.within(other, path()) || Spellings.wayIn(node, path(), other) != null;
    }
  }

  /** Of the files that only they have. */
  final UsageLedger usage;

  private final StoreClock clock;
  private final Namespace names;

  /** By the paths that they are read as, with accents composed. */
  private final NavigableMap<String, Kept> kept = new TreeMap<>();

  private long footprint;
  private long removals;

  FolderSnapshots(StoreClock clock, Namespace names) {
    this.clock = clock;
    this.names = names;
    usage = names.trash.twins.snapshots;
  }

  void apply(SnapshotChange change, Identity user) {
    String path = Paths.tidy(change.getPath());
    if (!NAME.matcher(change.getName()).matches()) {
      throw new Refused(
          INVALID, "a snapshot's name is 1 to 64 letters from A to Z, digits and . _ -");
    }
    Clearance clearance = names.clearance(user);
    if (change.getRemove()) {
      remove(path, change.getName(), clearance);
    } else if (!(change.getSpare() + change.getRelease()).isEmpty()) {
      spare(governed(path, change.getName(), clearance), change);
    } else {
      create(path, change.getName(), clearance);
    }
  }

  /** A schema is no part of what a snapshot preserves, so a file's owner may renew it there. */
  void keep(KeepSchemas schemas, Identity user) {
    Clearance clearance = names.clearance(user);
    for (FoundSchema found : schemas.getFilesList()) {
      Inode file = find(found.getPath());
      if (file != null && clearance.governs(file.owner) && file.lacksSchema(found.getStart())) {
        file.revise(found);
      }
    }
  }

  /** Those of a tidy path and of all below it, as far as the user may read them. */
  public List<FolderSnapshot> list(String path, Identity user) {
    return readable(atOrBelow(path), user).map(each -> each.fact.getEntry()).toList();
  }

  /** The names under which the user can read this version, in snapshots of its folders too. */
  public List<String> withVersion(VersionRead read, Identity user) {
    return readable(kept.values().stream().filter(each -> each.wayTo(read) != null), user)
        .map(each -> each.readAs() + each.wayTo(read))
        .toList();
  }

  /** About how much of a seat's memory a snapshot of this would take. */
  public static long weigh(Inode node) {
    long bytes = node.isFolder() ? Footprint.ofNode(null) : 0;
    for (var child : node.children().entrySet()) {
      bytes +=
          Footprint.SHARED_FILE
              + Footprint.ofName(child.getKey().length())
              + weigh(child.getValue());
    }
    return bytes;
  }

  /** Each, with the path that it is read as. */
  public void forEach(BiConsumer<String, Inode> action) {
    kept.values().forEach(each -> action.accept(each.readAs(), each.node));
  }

  /** Those that others' outputs had when the one that is read as this path diverged. */
  public Sharing limitsOf(String readAs) {
    Kept snapshot = Objects.requireNonNull(kept.get(composed(readAs)));
    return Sharing.newBuilder().addAllInputReaders(snapshot.fact.getLimitsList()).build();
  }

  /**
   * The snapshot that a tidy path names or lies in, with who may read it. A name that exists means
   * itself.
   */
  @Nullable Spot topOf(String path) {
    Kept found = holding(path);
    return found == null
        ? null
        : new Spot(found.readAs(), found.node, new SnapshotRights(names).audience(found));
  }

  /** Adds the files that these trees lack, each once, as far as the user may read them. */
  void addOtherFiles(Identity user, Map<String, Inode> trees) {
    List<Kept> readable = readable(kept.values().stream(), user).toList();
    if (readable.isEmpty()) {
      return;
    }
    Set<Inode> seen = new HashSet<>();
    trees.values().stream()
        .flatMap(Inode::files)
        .filter(file -> file.snapshots > 0)
        .forEach(seen::add);
    readable.forEach(each -> addUnseen(each.readAs(), each.node, seen, trees));
  }

  /** The names that are a snapshot's and a live file's or folder's, as release 0.4.0 allowed. */
  public List<String> hidden(Identity user) {
    return readable(kept.values().stream(), user)
        .map(Kept::readAs)
        .filter(name -> names.find(Spellings.inUse(name, names)) != null)
        .toList();
  }

  /** What a snapshot has at a tidy path. */
  @Nullable Inode find(String path) {
    Kept found = holding(path);
    if (found == null) {
      return null;
    }
    List<String> way = Spellings.wayIn(found.node, found.path(), path);
    return way == null ? null : found.node.find(way);
  }

  /** The snapshots of single files in this folder, by the names that they are read as. */
  Map<String, Inode> filesIn(String folder) {
    return atOrBelow(folder)
        .filter(each -> !each.node.isFolder() && Paths.parent(each.path()).equals(folder))
        .collect(Collectors.toMap(each -> Paths.name(each.readAs()), Kept::node));
  }

  /** A new name there would hide the snapshot. */
  void requireOutside(String path) {
    Kept found = holding(path);
    if (found != null) {
      throw unchangeable(found);
    }
  }

  /** The same for a name inside a tree that is about to be attached. */
  void requireNoneAt(String path) {
    Kept found = kept.get(composed(path));
    if (found != null) {
      throw unchangeable(found);
    }
  }

  private static Refused unchangeable(Kept snapshot) {
    return new Refused(
        INVALID,
        snapshot.readAs()
            + " is a snapshot, which can't be changed; `deskfarm snapshot remove` ends it");
  }

  /** To be called before anything of it leaves the tree. It may have diverged since it was got. */
  void diverge(Kept snapshot) {
    Kept current = kept.get(composed(snapshot.readAs()));
    if (current != null && !current.fact.getDiverged()) {
      new SnapshotRights(names).diverge(current);
    }
  }

  /** For whoever destroyed these: the snapshots that still have any of them. It may be empty. */
  String keepersOf(List<Inode> destroyed, Identity user) {
    Set<Inode> left =
        destroyed.stream()
            .flatMap(Inode::files)
            .filter(file -> file.snapshots > 0)
            .collect(Collectors.toSet());
    if (left.isEmpty()) {
      return "";
    }
    List<Kept> keepers = kept.values().stream().filter(each -> hasAny(each.node, left)).toList();
    return "Snapshots still hold %d of these files: %s. `deskfarm snapshot remove` ends one."
        .formatted(left.size(), named(keepers, user));
  }

  /** For people. Those that the user may not read are only counted. */
  String named(List<Kept> snapshots, Identity user) {
    List<String> shown =
        readable(snapshots.stream(), user).limit(MOST_NAMED).map(Kept::readAs).toList();
    int more = snapshots.size() - shown.size();
    return shown.isEmpty()
        ? more + " that you may not read"
        : String.join(", ", shown) + (more == 0 ? "" : " and " + more + " more");
  }

  private static boolean hasAny(Inode node, Set<Inode> destroyed) {
    return node.isFolder()
        ? node.children().values().stream().anyMatch(child -> hasAny(child, destroyed))
        : node.onlyInSnapshots && destroyed.contains(node);
  }

  /** Those of a tidy path, of all below it, and of the folders above it. */
  List<Kept> overlapping(String path) {
    List<Kept> found = new ArrayList<>(atOrBelow(path).toList());
    for (String at = path; !at.equals(Paths.ROOT); at = Paths.parent(at)) {
      of(Paths.parent(at)).forEachOrdered(found::add);
    }
    return found;
  }

  /** For a file that is destroyed. If this is true, it keeps its holds. */
  boolean keeps(Inode file) {
    if (file.snapshots > 0) {
      file.onlyInSnapshots = true;
      file.setSharing(Sharing.newBuilder());
      footprint += file.footprint();
      usage.add(file);
    }
    return file.snapshots > 0;
  }

  /** For one that has not diverged, and so has no file to itself. */
  void changeOwner(Kept snapshot, String to) {
    snapshot.node.forEachNode(node -> node.owner = node.isFolder() ? to : node.owner);
    SnapshotFact.Builder fact = snapshot.fact.toBuilder();
    fact.getEntryBuilder().setOwner(to);
    put(fact, snapshot.node);
  }

  /** Rises whenever one gives up files. It is not saved. */
  public long removals() {
    return removals;
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  long footprint() {
    return footprint;
  }

  /** Follows the tree and the trash, and names their files by number. */
  void save(Snapshot.Writer out) {
    for (Kept each : kept.values()) {
      out.add(StoreFact.newBuilder().setFolderSnapshot(each.fact));
      each.node.save("", out);
    }
  }

  /** Enters what {@link #read} gave. */
  void enter(Map<SnapshotFact, Inode> read) {
    read.forEach((fact, node) -> enter(fact.toBuilder(), node));
    read.values().stream()
        .flatMap(Inode::files)
        .filter(file -> file.onlyInSnapshots)
        .distinct()
        .forEach(this::keeps);
    adoptSpared();
  }

  static Map<SnapshotFact, Inode> read(Snapshot.Reader in) {
    Map<SnapshotFact, Inode> read = new LinkedHashMap<>();
    int named = in.count();
    while (in.at(StoreFact.KindCase.FOLDER_SNAPSHOT)) {
      read.put(in.next().getFolderSnapshot(), Inode.load(in));
    }
    IntStream.range(named, in.count()).forEach(file -> in.file(file).onlyInSnapshots = true);
    return read;
  }

  private static void addUnseen(
      String path, Inode node, Set<Inode> seen, Map<String, Inode> files) {
    if (!node.isFolder() && seen.add(node)) {
      files.put(path, node);
    }
    node.children()
        .forEach(
            (name, child) -> {
              if (!seen.contains(child)) {
                addUnseen(Paths.join(path, name), child, seen, files);
              }
            });
  }

  private void create(String path, String name, Clearance clearance) {
    clearance.requireRead(path);
    requireOutside(path);
    names.requireOutsideTables(path);
    Inode node = names.get(path);
    Spot spot = names.spot(path);
    String owner = spot.audience().owner();
    String readAs = Spellings.inUse(path + "@" + name, names);
    if (spot.audience().isCommon() || node.isKeptState()) {
      throw new Refused(
          INVALID,
          path
              + (node.isKeptState() ? " is a kept state" : " is common to all")
              + ", and can have no snapshot");
    } else if (!clearance.governs(owner)) {
      throw notOwn(path, owner);
    } else if (kept.containsKey(composed(readAs)) || names.find(readAs) != null) {
      throw new Refused(EXISTS, readAs + " exists already");
    } else if (kept.size() >= MOST) {
      throw new Refused(INVALID, "there are " + MOST + " snapshots already; remove some");
    }
    Spot closed = Clearance.firstFailing(spot, clearance::reads);
    if (closed != null) {
      throw clearance.denied(closed.path(), closed);
    }
    names.reservations.checkFree(Paths.tidy(readAs), clearance);
    Clearance owners = names.clearance(new Identity(Identity.Role.USER, owner));
    var fact =
        SnapshotFact.newBuilder()
            .setSpared(SparedTables.getDefaultInstance())
            .setOwnerCleared(Clearance.firstFailing(spot, owners::reads) == null);
    Inode copy = node.sharingFiles(owner);
    fact.getEntryBuilder()
        .setPath(path)
        .setName(name)
        .setOwner(owner)
        .setCreatedMillis(clock.date)
        .setSize(copy.toEntry(path).getSize())
        .setVersion(node.version());
    enter(fact, copy);
  }

  private void remove(String path, String name, Clearance clearance) {
    Kept gone = governed(path, name, clearance);
    footprint -= weighFact(kept.remove(composed(gone.readAs())));
    release(gone);
  }

  private Kept governed(String path, String name, Clearance clearance) {
    Kept found = kept.get(composed(path + "@" + name));
    if (found == null || !clearance.governs(found.owner())) {
      clearance.requireRead(path);
      throw found == null
          ? new Refused(NOT_FOUND, path + " has no snapshot named " + name)
          : notOwn(path, found.owner());
    }
    return found;
  }

  private void spare(Kept snapshot, SnapshotChange change) {
    Set<String> spared = new TreeSet<>(snapshot.fact.getSpared().getPathsList());
    String table = change.getSpare();
    spared.remove(change.getRelease());
    if (!table.isEmpty()) {
      if (!TableVersions.tablesIn(snapshot.readAs(), snapshot.node).containsKey(table)) {
        throw new Refused(NOT_FOUND, snapshot.readAs() + " has no table " + table);
      } else if (names.reservations.jobAt(table) != 0) {
        throw new Refused(
            EXISTS,
            "job %d is erasing from %s already; cancel it, or wait"
                .formatted(names.reservations.jobAt(table), table));
      }
      spared.add(table);
    }
    put(
        snapshot.fact.toBuilder().setSpared(SparedTables.newBuilder().addAllPaths(spared)),
        snapshot.node);
  }

  /**
   * For the head of a table that a recovery has brought back, since the catalogue may be older than
   * its holds. A version with a later commit has been released, or is in another snapshot.
   */
  void spareAgain(TableLineage recovered) {
    for (KeptVersion hold : recovered.getKeptList()) {
      Kept snapshot = holding(hold.getPath());
      TableFolder version = TableFolder.of(find(hold.getPath()));
      if (snapshot != null
          && version != null
          && version.lineage().getId() == recovered.getId()
          && version.head().getCommit() <= hold.getCommit()
          && !snapshot.fact.getSpared().getPathsList().contains(hold.getPath())) {
        SnapshotFact.Builder fact = snapshot.fact.toBuilder();
        fact.getSparedBuilder().addPaths(hold.getPath());
        put(fact, snapshot.node);
      }
    }
  }

  /** Release 0.6.0 noted them only in tables' heads, which a restore or a purge may take away. */
  private void adoptSpared() {
    List<Kept> old = kept.values().stream().filter(each -> !each.fact.hasSpared()).toList();
    if (old.isEmpty()) {
      return;
    }
    var all = new TableVersions(names);
    Set<KeptVersion> noted = new HashSet<>();
    all.tables.forEach(each -> noted.addAll(each.lineage().getKeptList()));
    Map<String, SparedTables.Builder> spared = new HashMap<>();
    old.forEach(each -> spared.put(each.readAs(), SparedTables.newBuilder()));
    for (TableVersions.Found found : all.tables) {
      Kept snapshot = found.snapshot();
      SparedTables.Builder tables = snapshot == null ? null : spared.get(snapshot.readAs());
      if (tables != null && noted.contains(found.asKept())) {
        tables.addPaths(found.path());
      }
    }
    old.forEach(
        each ->
            put(
                each.fact.toBuilder().setSpared(requireNonNull(spared.get(each.readAs()))),
                each.node));
  }

  /** Has the folder at a path in a snapshot changed, which only an erasure may do. */
  void revise(String path, Consumer<Inode> change) {
    diverge(requireNonNull(holding(path)));
    Kept old = requireNonNull(holding(path));
    Inode copy = old.node.sharingFiles(old.owner());
    List<String> way = requireNonNull(Spellings.wayIn(copy, old.path(), path));
    change.accept(requireNonNull(copy.find(way)));
    // A second copy has the right sizes all the way up.
    Inode next = copy.sharingFiles(old.owner());
    SnapshotFact.Builder fact = old.fact.toBuilder();
    fact.getEntryBuilder().setSize(next.toEntry(path).getSize()).setVersion(next.version());
    List<Inode> added = next.files().filter(file -> file.snapshots == 0).toList();
    enter(fact, next);
    added.forEach(this::keeps);
    release(old);
  }

  private void release(Kept gone) {
    footprint -= weigh(gone.node);
    removals++;
    List<Inode> unkept = new ArrayList<>();
    gone.node.forEachNode(
        node -> {
          if (!node.isFolder() && --node.snapshots == 0 && node.onlyInSnapshots) {
            footprint -= node.footprint();
            unkept.add(node);
            usage.remove(node);
          }
        });
    names.trash.inOneSweep(unkept, names.trash::destroy);
  }

  private static Refused notOwn(String path, String owner) {
    return new Refused(
        FORBIDDEN,
        "%s belongs to %s; only its owner or an administrator may make or remove its snapshots"
            .formatted(path, owner));
  }

  private void enter(SnapshotFact.Builder fact, Inode copy) {
    put(fact, copy);
    copy.forEachNode(node -> node.snapshots++);
    footprint += weigh(copy);
  }

  void put(SnapshotFact.Builder fact, Inode node) {
    var snapshot = new Kept(fact.build(), node);
    footprint += weighFact(snapshot) - weighFact(kept.put(composed(snapshot.readAs()), snapshot));
  }

  private static long weighFact(@Nullable Kept snapshot) {
    return snapshot == null
        ? 0
        : Footprint.ofMessage(snapshot.fact.getClosed().getSerializedSize());
  }

  @Nullable Kept holding(String path) {
    for (String at = path; at.indexOf('@') >= 0; at = Paths.parent(at)) {
      Kept found = kept.get(composed(at));
      if (found != null && names.find(Spellings.inUse(at, names)) == null) {
        return found;
      }
    }
    return null;
  }

  Stream<Kept> of(String path) {
    return startingWith(composed(path) + "@")
        .filter(each -> composed(each.path()).equals(composed(path)));
  }

  Stream<Kept> atOrBelow(String path) {
    return Stream.concat(of(path), below(path));
  }

  Stream<Kept> below(String path) {
    return startingWith(Paths.prefix(composed(path)));
  }

  private Stream<Kept> startingWith(String prefix) {
    return kept.subMap(prefix, prefix + Character.MAX_VALUE).values().stream();
  }

  private Stream<Kept> readable(Stream<Kept> snapshots, Identity user) {
    Clearance clearance = names.clearance(user);
    return snapshots.filter(each -> clearance.reads(new SnapshotRights(names).audience(each)));
  }
}
