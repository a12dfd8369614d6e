package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.KeepSchemas;
import org.deskfarm.format.wire.Listing;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.Reservation;
import org.jspecify.annotations.Nullable;

/** The tree of names, who may change it, and the names that running jobs have reserved. */
public final class Namespace {
  private static final String LONGEST_PART = "part-0000000.csv";

  final StoreClock clock;
  public final Trash trash;
  public final FolderSnapshots snapshots;
  public final UserGroups groups = new UserGroups();
  public final Quotas quotas = new Quotas();
  final UsageLedger usage;
  final Reservations reservations = new Reservations();
  final SpentTokens tokens = new SpentTokens(this);
  final MissingParts missingParts = new MissingParts(this);
  private Inode root = Inode.folder(Inode.SHARED, 0);
  Namings namings = new Namings(null);

  Namespace(StoreClock clock, Trash trash) {
    this.clock = clock;
    this.trash = trash;
    usage = trash.twins.tree;
    snapshots = new FolderSnapshots(clock, this);
    trash.offerFilesTo(snapshots::keeps);
  }

  /** What is at a tidy path. */
  public Inode get(String path) {
    Inode node = find(path);
    if (node == null) {
      throw new Refused(NOT_FOUND, path + " does not exist");
    }
    return node;
  }

  /** What is in the trash has left its folder, and the rights that it had from there. */
  Listing trashed(String path, Identity user) {
    Clearance clearance = clearance(user);
    return trash.list(
        Spellings.inTrash(path, trash, Paths::within),
        node -> clearance.reads(Audience.TOP.below(node)));
  }

  public Selection selection(Identity user) {
    return new Selection(clearance(user), snapshots);
  }

  /** What is at a tidy path, or the nearest folder above it. */
  Clearance.Spot spot(String path) {
    return Clearance.wayTo(path, new Clearance.Spot(Paths.ROOT, root, Audience.TOP)).getLast();
  }

  Clearance clearance(Identity user) {
    return new Clearance(user, root, groups);
  }

  void edit(String path, Consumer<Inode> change) {
    root.edit(Paths.names(path), change);
  }

  void rewriteRights(String path, Consumer<Inode> change) {
    edit(path, node -> node.rewriteRights(change));
  }

  @Nullable FileList find(ChosenFiles chosen) {
    return FileList.find(chosen, this::readableIn);
  }

  /** In the tree, or else in a snapshot, however it is spelt. */
  public @Nullable Inode findReadable(String path) {
    Inode live = find(Spellings.inUse(path, this));
    return live != null ? live : snapshots.find(path);
  }

  private NavigableMap<String, Inode> readableIn(String path) {
    Inode folder = findReadable(path);
    NavigableMap<String, Inode> children =
        folder == null ? Collections.emptyNavigableMap() : folder.children();
    var withSnapshots = new TreeMap<>(snapshots.filesIn(path));
    if (withSnapshots.isEmpty()) {
      return children;
    }
    withSnapshots.putAll(children);
    return withSnapshots;
  }

  /** Every file in the tree and in the trash. */
  Stream<Inode> files() {
    var trashed = trash.within(Paths.ROOT).stream().map(Trash.Item::node);
    return Stream.concat(Stream.of(root), trashed).flatMap(Inode::files);
  }

  /**
   * Whose a new thing at this path is. It stays with the owner of what it replaces, or of the
   * folder that it goes into, even if an administrator makes it, and even if a job has yet to make
   * that folder. A guest's output gives its owner no claim to the name.
   */
  String ownerAt(String path, String maker) {
    if (spot(path).audience().isGuest()) {
      return spot(Paths.parent(path)).audience().owner();
    }
    for (String at = path; !at.equals(Paths.ROOT); at = Paths.parent(at)) {
      Inode node = find(at);
      if (node != null && !node.owner.equals(Inode.SHARED)) {
        return node.owner;
      }
      if (node == null) {
        var claim = claims(at).findFirst();
        if (claim.isPresent()) {
          return claim.get().getOwner();
        }
      }
    }
    return maker;
  }

  /** Returns whose the place is now. The folder that it was reserved in may have been removed. */
  String endReservation(String path) {
    String reservedFor = reservations.remove(path).getOwner();
    Audience above = spot(Paths.parent(path)).audience();
    return above.isCommon() ? reservedFor : above.owner();
  }

  /** Refuses unless this user could give this name to something now, in place of what has it. */
  void checkReplaceable(String path, Identity user) {
    checkMayReplace(path, user);
    requireNoTable(path);
    reservations.checkFree(path, clearance(user));
  }

  /** The same, but for any job's reservation of it. */
  void checkMayReplace(String path, Identity user) {
    clearance(user).requireSight(path);
    if (find(path) != null) {
      changeable(path, user);
    }
    checkUsable(path, user, ownerAt(path, user.name()));
  }

  /**
   * Refuses unless this user could change each thing in a folder, as a sync does. Returns the
   * guests' outputs that the user can't, which a sync passes over, or any writer could stop a
   * night's load.
   */
  Set<Inode> checkMergeable(String path, Identity user) {
    Set<Inode> closed = new HashSet<>();
    if (find(path) == null || spot(path).audience().isCommon()) {
      checkReplaceable(path, user);
    } else {
      clearance(user).requireSight(path);
      checkUsable(path, user, ownerAt(path, user.name()));
      requireNoTable(path);
      reservations.checkFree(path, clearance(user));
    }
    if (find(path) != null) {
      addClosedOutputs(spot(path), clearance(user), closed);
    }
    return closed;
  }

  private static void addClosedOutputs(
      Clearance.Spot spot, Clearance clearance, Set<Inode> closed) {
    if (clearance.writes(spot.audience())) {
      spot.node()
          .childrenWithOtherRights()
          .forEach(name -> addClosedOutputs(spot.child(name), clearance, closed));
    } else if (spot.audience().isGuest()) {
      spot.node().forEachNode(closed::add);
    } else {
      throw foreign(spot, clearance.user);
    }
  }

  /** Refuses unless this user could give this name to something now. */
  void checkVacant(String path, Identity user) {
    checkVacant(path, user, ownerAt(path, user.name()));
  }

  void checkVacant(String path, Identity user, String parentOwner) {
    clearance(user).requireSight(path);
    if (find(path) != null) {
      throw new Refused(EXISTS, path + " exists already");
    }
    checkUsable(path, user, parentOwner);
    reservations.checkFree(path, clearance(user));
  }

  /**
   * Gives a name that was checked, or reserved, to a node. What had the name goes to the trash.
   *
   * @param parentOwner of the folders that have to be made on the way
   * @param output whether a job does this, so that the trash need keep only the latest versions
   */
  public void attach(String path, Inode node, String parentOwner, boolean output) {
    TreeCursor.change(this, tree -> tree.attach(path, node, parentOwner, output));
  }

  Inode detach(String path) {
    Inode node = get(path);
    TreeCursor.change(this, tree -> tree.detach(spot(path)));
    return node;
  }

  /** Refuses a job's output whose parts would be past the limits of a path. */
  void checkRoomForParts(String output) {
    Paths.tidy(Paths.join(output, LONGEST_PART));
  }

  /** Gives up what has this name, if anything has, with no stay in the trash. */
  void purge(String path) {
    if (find(path) != null) {
      trash.destroy(detach(path));
    }
  }

  /** Of the tree and the trash. */
  void rewriteStates(Consumer<Inode> change) {
    root.rewriteStates(state -> usage.recount(state, change));
    trash.rewriteStates(change);
  }

  void keep(KeepSchemas schemas, Identity user) {
    Set<ByteString> counted = new HashSet<>();
    Clearance clearance = clearance(user);
    for (FoundSchema found : schemas.getFilesList()) {
      Inode file = find(found.getPath());
      if (file != null
          && clearance.writes(clearance.audienceAt(found.getPath()))
          && file.lacksSchema(found.getStart())) {
        root.addSchema(Paths.names(found.getPath()), found, counted.add(found.getColumns()));
      }
    }
  }

  /** About how much of a seat's memory the tree, the trash and the snapshots take. */
  public long footprint() {
    return root.footprint() + trash.footprint() + snapshots.footprint() + tokens.footprint();
  }

  void save(Snapshot.Writer out) {
    root.save("", namings.state(), out);
    reservations.save(out);
    tokens.save(out);
    trash.save(out);
    groups.save(out);
    quotas.save(out);
    snapshots.save(out);
  }

  /** Without the trash, or the names that jobs have reserved. */
  void backUp(Snapshot.Writer out) {
    root.save("", namings.state(), out);
    groups.save(out);
    quotas.save(out);
    snapshots.save(out);
  }

  /** Takes in all that is at the top of a backup's tree. The names have been checked. */
  void attachAll(Inode top) {
    namings.goOnFrom(Objects.requireNonNullElse(top.naming(), Naming.getDefaultInstance()));
    top.children().forEach((name, node) -> attach(Paths.ROOT + name, node, Inode.SHARED, false));
  }

  void load(Snapshot.Reader in) {
    root = Inode.load(in);
    namings = new Namings(root.naming());
    root.named(null);
    usage.add(root);
    reservations.load(in);
    tokens.load(in);
    trash.load(in);
    groups.load(in);
    quotas.load(in);
    snapshots.enter(FolderSnapshots.read(in));
    if (!in.hasRights()) {
      new Rights(this).openToEveryone();
    }
  }

  public @Nullable Inode find(String path) {
    return root.find(Paths.names(path));
  }

  /** Checks all that could stand in a name's way, except for what has or has reserved it. */
  private void checkUsable(String path, Identity user, String parentOwner) {
    if (Paths.within(path, CodeShelf.FOLDER)) {
      throw new Refused(INVALID, CodeShelf.FOLDER + " is kept for job code");
    }
    snapshots.requireOutside(path);
    // From the top, so that a refusal confirms no guess at a private name further down.
    String folder = Paths.ROOT;
    for (String name : Paths.names(Paths.parent(path))) {
      folder = Paths.join(folder, name);
      Inode parent = find(folder);
      if (parent == null) {
        checkUnclaimed(folder, user, parentOwner);
      } else if (!parent.isFolder()) {
        throw new Refused(INVALID, folder + " is a file, not a folder");
      } else if (TableFolder.is(parent)) {
        throw TableFolder.unnameable(folder);
      }
    }
    Clearance clearance = clearance(user);
    Clearance.Spot nearest = clearance.wayTo(path).getLast();
    boolean replaces = nearest.path().equals(path);
    if (!(replaces
        ? clearance.removes(nearest.audience())
        : clearance.writes(nearest.audience()))) {
      throw foreign(nearest, user);
    }
    checkNoGuests(spot(Paths.parent(path)), clearance);
  }

  /** What others added to a guest's output would be his, to keep when he is no longer welcome. */
  static void checkNoGuests(Clearance.Spot above, Clearance clearance) {
    if (above.audience().isGuest() && !above.audience().owner().equals(clearance.user.name())) {
      throw new Refused(
          FORBIDDEN,
          "%s is an output that belongs to %s, who alone may add to it until `deskfarm chown` gives it away"
              .formatted(above.path(), above.audience().owner()));
    }
  }

  /** A job's commit checks nothing again, so the folders that it will make are its owner's now. */
  private void checkUnclaimed(String folder, Identity user, String parentOwner) {
    for (Reservation job : claims(folder).toList()) {
      boolean allowed = job.getOwner().equals(user.name()) || user.role() == Identity.Role.ADMIN;
      if (!allowed || !job.getOwner().equals(parentOwner)) {
        throw new Refused(
            FORBIDDEN,
            "%s will belong to %s, whose job %d is about to write %s"
                .formatted(
                    folder, job.getOwner(), job.getJob(), allowed ? job.getPath() : "there"));
      }
    }
  }

  private Stream<Reservation> claims(String folder) {
    return reservations.below(folder).filter(job -> !job.getOwner().equals(Inode.SHARED));
  }

  /** For whatever is to be attached at a path that has been checked. */
  void checkHidesNoSnapshot(String path, Inode tree) {
    tree.forEachFolder(
        path,
        (at, folder) ->
            folder.children().keySet().stream()
                .filter(name -> name.contains("@"))
                .forEach(name -> snapshots.requireNoneAt(Paths.join(at, name))));
  }

  /** For the tree that a put or a sync brings. */
  void checkNewNames(String path, Inode tree) {
    checkHidesNoSnapshot(path, tree);
    tree.forEachFolder(
        path, (at, folder) -> Spellings.requireNoTwins(at, folder.children().keySet()));
  }

  Inode changeable(String path, Identity user) {
    if (path.equals(Paths.ROOT)) {
      throw new Refused(INVALID, "the top of the store can't be moved, replaced or removed");
    }
    Clearance clearance = clearance(user);
    clearance.requireSight(path);
    snapshots.requireOutside(path);
    requireOutsideTables(path);
    Inode node = get(path);
    Clearance.Spot foreign = firstForeign(clearance.wayTo(path).getLast(), clearance);
    if (foreign != null) {
      throw foreign(foreign, user);
    }
    return node;
  }

  /** For a user who may see the path. */
  void requireOutsideTables(String path) {
    String table = tableAbove(path);
    if (table != null) {
      throw TableFolder.unnameable(table);
    }
  }

  public boolean isTable(String path) {
    return TableFolder.is(find(path));
  }

  /** Null unless a tidy path lies inside a declared table. */
  public @Nullable String tableAbove(String path) {
    for (String above = path; !above.equals(Paths.ROOT); ) {
      above = Paths.parent(above);
      if (TableFolder.is(find(above))) {
        return above;
      }
    }
    return null;
  }

  /** Only a statement takes the place of a table, or adds to it. */
  private void requireNoTable(String path) {
    if (TableFolder.is(find(path))) {
      throw new Refused(
          EXISTS, path + " is a table; change it with `deskfarm sql`, or drop it first");
    }
  }

  /** A common folder is only as much the user's as all that is in it. */
  static Clearance.@Nullable Spot firstForeign(Clearance.Spot spot, Clearance clearance) {
    return Clearance.firstFailing(
        spot,
        spot.audience().isCommon()
            ? audience -> audience.isCommon() || clearance.hosts(audience)
            : clearance::removes);
  }

  static Refused foreign(Clearance.Spot spot, Identity user) {
    if (spot.audience().owner().equals(user.name())) {
      return new Refused(
          FORBIDDEN,
          "%s is in a folder that belongs to %s, and %s may not write there"
              .formatted(spot.path(), spot.audience().host(), user.name()));
    }
    return new Refused(
        FORBIDDEN,
        "%s belongs to %s, and %s may not write to it"
            .formatted(spot.path(), spot.audience().owner(), user.name()));
  }
}
