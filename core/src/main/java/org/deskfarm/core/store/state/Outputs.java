package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.format.wire.TableWrite;
import org.jspecify.annotations.Nullable;

/** Jobs' outputs in the tree: what one may replace, whose it is, and how it appears. */
final class Outputs {
  static final String MARKER = "_SUCCESS";

  private final StoreClock clock;
  private final ObjectTable table;
  private final ObjectLifecycle holdings;
  private final Namespace names;
  final TableCommits tables;

  private final LongFunction<@Nullable List<TableRead>> tablesReadBy;

  Outputs(
      StoreClock clock,
      ObjectTable table,
      ObjectLifecycle holdings,
      Namespace names,
      LongFunction<@Nullable List<TableRead>> tablesReadBy) {
    this.tablesReadBy = tablesReadBy;
    this.clock = clock;
    this.table = table;
    this.holdings = holdings;
    this.names = names;
    tables = new TableCommits(holdings, names);
  }

  Reservation plan(String path, Identity user, boolean replace, TableWrite write) {
    Inode old = names.find(path);
    boolean onTable =
        alters(write) || (write == TableWrite.MAKES_TABLE && replace && TableFolder.is(old));
    if (onTable) {
      tables.checkWritable(path, user, write);
    } else {
      checkWritable(path, user, replace);
    }
    names.checkRoomForParts(
        write == TableWrite.NO_TABLE ? path : Paths.join(path, TableNames.part(0, Long.MAX_VALUE)));
    String stray = old == null || onTable ? null : notOutput(path, old);
    if (stray != null) {
      throw new Refused(
          EXISTS,
          (write == TableWrite.NO_TABLE
                  ? "--replace only replaces"
                  : "OR REPLACE only replaces a table or")
              + " a job's output, and "
              + (stray.equals(path) ? path + " isn't one" : stray + " isn't part of one")
              + "; move or remove it first");
    }
    return Reservation.newBuilder()
        .setPath(path)
        .setOwner(names.ownerAt(path, user.name()))
        .setReplace(replace)
        .setTable(write)
        .build();
  }

  private static boolean alters(TableWrite write) {
    return write == TableWrite.CHANGES_TABLE || write == TableWrite.ERASES_FROM_TABLE;
  }

  /** Checks again, since the tree may have changed since the leader planned this. */
  void reserve(Reservation planned, Identity user) {
    Reservation now = plan(planned.getPath(), user, planned.getReplace(), planned.getTable());
    if (!now.getOwner().equals(planned.getOwner())) {
      throw new Refused(EXISTS, planned.getPath() + " now belongs to " + now.getOwner());
    }
    names.reservations.add(planned);
  }

  /** For the leader. A writer may replace an output, but not take its name from its owner. */
  void checkKeepsOwner(String path, Identity submitter, List<PrincipalSet> inputReaders) {
    Clearance clearance = names.clearance(submitter);
    String heir = heir(path, names.ownerAt(path, submitter.name()), submitter);
    if (!heir.equals(submitter.name())
        && !clearance.hosts(clearance.audienceAt(path))
        && !isAmong(heir, inputReaders)) {
      throw new Refused(
          FORBIDDEN,
          "%s belongs to %s, who may not read all of this job's input; share that, or give the output another name"
              .formatted(path, heir));
    }
  }

  void limit(String path, Identity submitter, List<PrincipalSet> inputReaders) {
    Reservation reservation = names.reservations.at(path);
    String heir = heir(path, reservation.getOwner(), submitter);
    String owner = isAmong(heir, inputReaders) ? heir : submitter.name();
    names.reservations.add(
        reservation.toBuilder()
            .addAllInputReaders(inputReaders)
            .setOutputOwner(owner.equals(reservation.getOwner()) ? "" : owner)
            .build());
  }

  /**
   * Whose an output is, if it tells them nothing new. A replacement stays with an owner who may
   * still write there, and an administrator's output with the place's.
   */
  private String heir(String path, String ownerOfPlace, Identity submitter) {
    Audience old = names.spot(path).audience();
    if (names.find(path) != null && !old.isCommon() && clearanceOf(old.owner()).writes(old)) {
      return old.owner();
    }
    return submitter.role() == Identity.Role.ADMIN ? ownerOfPlace : submitter.name();
  }

  private boolean isAmong(String user, List<PrincipalSet> readers) {
    return readers.stream().noneMatch(clearanceOf(user)::isOutside);
  }

  private Clearance clearanceOf(String user) {
    return names.clearance(new Identity(Identity.Role.USER, user));
  }

  OutputTree newTree(String path) {
    List<TableRead> sources = tablesReadBy.apply(names.reservations.jobAt(path));
    // A new table's files name their own.
    return new OutputTree(path, file -> file.hasTable() ? file : TableReads.noted(file, sources));
  }

  CommitDraft draft(String path, String submitter, List<NamedFile> files, Preparation preparation) {
    return alters(names.reservations.at(path).getTable())
        ? tables.draft(path, submitter, files, preparation)
        : draft(path, submitter, newTree(path).with(files), preparation);
  }

  /** The leader does this to the tree that it then publishes, so twice must be as once. */
  CommitDraft draft(String path, String submitter, OutputTree files, Preparation preparation) {
    Reservation reservation = names.reservations.at(path);
    // Release 0.1.0 noted only the path.
    boolean legacy = reservation.getJob() == 0;
    String ownerOfPlace = legacy ? submitter : reservation.getOwner();
    String owner =
        reservation.getOutputOwner().isEmpty() ? ownerOfPlace : reservation.getOutputOwner();
    long date = clock.dateOf(preparation);
    Inode folder = files.top;
    folder.origin = legacy ? null : new Inode.Origin(reservation.getJob(), false);
    return new CommitDraft(
        path,
        new Publication(names, folder, names.find(path))
            .asOutput(reservation, owner, submitter, date, preparation.getNumber()));
  }

  void publish(String path, String submitter, List<NamedFile> files, Preparation preparation) {
    if (alters(names.reservations.at(path).getTable())) {
      tables.publish(path, submitter, files, preparation);
    } else {
      publish(path, submitter, newTree(path).with(files), preparation);
    }
  }

  void publish(String path, String submitter, OutputTree files, Preparation preparation) {
    Inode folder = draft(path, submitter, files, preparation).nodeAt(path);
    if (TableFolder.is(folder)) {
      names.tokens.forget(path);
    }
    String ownerOfPlace = names.endReservation(path);
    var chunks = new LongArrayList();
    folder.files().forEach(file -> file.packed().forEachObject(chunks::add));
    chunks.forEach(holdings::hold);
    holdings.protect(chunks, ObjectPurpose.OUTPUT);
    names.attach(path, folder, folder.origin == null ? Inode.SHARED : ownerOfPlace, true);
    holdings.published(new CommitDraft(path, folder), preparation);
  }

  boolean holds(String path, long job) {
    Inode node = names.findReadable(path);
    return node != null && new Inode.Origin(job, false).equals(node.origin);
  }

  boolean hasLostChunks(String path) {
    return names.get(path).files().map(Inode::packed).anyMatch(holdings::hasLostChunk);
  }

  long writerOf(String path) {
    Inode node = names.findReadable(path);
    return node == null || node.origin == null ? 0 : node.origin.job();
  }

  LongSet stored(List<Trash.Item> trashed) {
    var jobs = new LongOpenHashSet();
    addWriters(names.get(Paths.ROOT), jobs);
    trashed.forEach(item -> addWriters(item.node(), jobs));
    names.snapshots.forEach((_, node) -> addWriters(node, jobs));
    return jobs;
  }

  /** 0 if nothing is there. Jobs' snapshots hold these numbers, so the rule may not change. */
  long version(String path) {
    Inode node = names.find(path);
    return node == null ? 0 : version(node);
  }

  private static long version(Inode node) {
    long version = ObjectIds.hash(node.createdMillis + node.owner.hashCode());
    if (!node.isFolder() && node.packed().chunkCount() > 0) {
      version += node.packed().start();
    }
    if (node.isKeptState()) {
      version += node.keptState().size() + ObjectIds.hash(node.packed().size());
    }
    for (var child : node.children().entrySet()) {
      version = ObjectIds.hash(version + child.getKey().hashCode()) + version(child.getValue());
    }
    return version;
  }

  private static void addWriters(Inode node, LongSet jobs) {
    if (node.origin != null) {
      jobs.add(node.origin.job());
    }
    node.children().values().stream()
        .filter(Inode::isFolder)
        .forEach(child -> addWriters(child, jobs));
  }

  private void checkWritable(String path, Identity user, boolean replace) {
    if (replace) {
      names.checkReplaceable(path, user);
    } else {
      names.checkVacant(path, user);
    }
  }

  /**
   * The path of something here that no job wrote, if there is any. This goes by the files and their
   * objects, so it knows outputs from before folders named their jobs, and isn't misled by a copy
   * of one of Hadoop's. An empty folder has nothing to lose.
   */
  private @Nullable String notOutput(String path, Inode node) {
    boolean marked = node.origin != null || node.children().containsKey(MARKER);
    if (!node.isFolder() || !(marked || node.children().isEmpty())) {
      return path;
    }
    return node.children().entrySet().stream()
        .filter(
            child ->
                !(child.getKey().equals(Paths.KEPT_FILES) || isFileOrPartition(child))
                    || !child.getValue().files().map(Inode::packed).allMatch(this::writtenByJob))
        .map(child -> Paths.join(path, child.getKey()))
        .findFirst()
        .orElse(null);
  }

  /** Another job's output, or a table, is no part of this one, whatever it is called. */
  private static boolean isFileOrPartition(Map.Entry<String, Inode> named) {
    Inode node = named.getValue();
    return !node.isFolder()
        || (named.getKey().contains("=")
            && node.origin == null
            && !node.children().containsKey(MARKER)
            && !TableFolder.is(node)
            && node.children().entrySet().stream().allMatch(Outputs::isFileOrPartition));
  }

  boolean writtenByJob(PackedManifest file) {
    return file.chunkCount() == 0
        || table.kind(file.object(0)) == ObjectPurpose.OUTPUT
        || holdings.deferred.becomes(file.object(0), ObjectPurpose.OUTPUT);
  }
}
