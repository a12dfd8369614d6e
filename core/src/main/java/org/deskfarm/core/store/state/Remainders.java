package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.BackupFolder;
import org.deskfarm.format.wire.ErasureReport;
import org.deskfarm.format.wire.Remainder;
import org.deskfarm.format.wire.Sweep;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.format.wire.TableVersion;
import org.jspecify.annotations.Nullable;

/** Finds all that may still have rows which were erased from one table. It changes nothing. */
public final class Remainders {
  private static final int MOST_OF_A_KIND = 1_000;

  private final Catalogue catalogue;
  private final Namespace names;
  private final Clearance clearance;
  private final String path;
  private final TableHead head;
  private final TableLineage lineage;
  private final TableVersions all;
  private final TableVersions.Found own;
  private final ErasureReport.Builder report = ErasureReport.newBuilder();
  private final Map<Remainder.Kind, Integer> counts = new EnumMap<>(Remainder.Kind.class);
  private final Sweep.Builder due = Sweep.newBuilder();

  /** Refuses unless a table that the user may read is at this tidy path. */
  public Remainders(Catalogue catalogue, String path, Identity user) {
    this.catalogue = catalogue;
    this.path = path;
    names = catalogue.names;
    clearance = names.clearance(user);
    clearance.requireRead(path);
    names.snapshots.requireOutside(path);
    TableFolder table = TableFolder.of(names.get(path));
    if (table == null) {
      throw new Refused(INVALID, path + " is no declared table");
    }
    head = table.head();
    lineage = head.getLineage();
    all = new TableVersions(names);
    own = all.at(table.node());
    report.setErasures(all.erasuresOf(lineage).size());
    due.setTable(Sweeps.keyOf(lineage)).setStoredBasis(report.getErasures());
    if (lineage.getErasuresCount() < report.getErasures()) {
      add(Remainder.Kind.BEHIND, own);
    }
    addVersions();
    if (report.getErasures() > 0) {
      addNamesakes();
      addCopies();
    }
  }

  /**
   * What must be logged before a backup. It gets the credit for all that has been purged, but for
   * tables that aren't in the tree just now.
   */
  public static List<Sweep> sweepsBeforeBackup(Catalogue catalogue, Identity admin) {
    Set<Long> swept = catalogue.sweeps.keys();
    Map<Long, Optional<Sweep>> due = new TreeMap<>();
    swept.stream()
        .filter(table -> catalogue.sweeps.of(table).getBasis() != 0)
        .forEach(table -> due.put(table, Optional.of(Sweep.newBuilder().setTable(table).build())));
    if (!swept.isEmpty()) {
      TableVersions.tablesIn(Paths.ROOT, catalogue.names.get(Paths.ROOT))
          .forEach(
              (path, table) -> {
                long key = Sweeps.keyOf(table.lineage());
                if (table.lineage().getErasuresCount() > 0 && swept.remove(key)) {
                  due.put(
                      key,
                      Optional.ofNullable(new Remainders(catalogue, path, admin).sweepToBegin()));
                }
              });
    }
    return due.values().stream().flatMap(Optional::stream).toList();
  }

  /** What must be logged before {@link #report} can say how far the sweep has come, or null. */
  public @Nullable Sweep sweepToBegin() {
    Sweep logged = catalogue.sweeps.of(due.getTable());
    return report.getErasures() == 0 || logged.getBasis() == basis()
        ? null
        : due.clone().setBasis(basis()).build();
  }

  public ErasureReport report() {
    if (report.getErasures() > 0) {
      Sweep logged = catalogue.sweeps.of(due.getTable());
      addObjects(logged.getBasis() == basis() ? logged : Sweep.getDefaultInstance());
      addBackups(
          logged.getStoredBasis() == due.getStoredBasis()
              ? logged.getStoredSince()
              : Long.MAX_VALUE);
    }
    return report.build();
  }

  /** A load that has left rows out has had them on disks meanwhile. */
  private long basis() {
    return ObjectIds.hash(due.getBasis() + head.getBarringCommit()) + due.getStoredBasis();
  }

  private void addVersions() {
    for (TableVersions.Found found : all.tables) {
      TableHead other = found.table().head();
      if (other.getLineage().getId() != lineage.getId()) {
        if (other.getDefinition().getView().isEmpty()
            && other.getMadeFromList().stream().anyMatch(this::isOutdated)) {
          add(Remainder.Kind.OUTPUT, found);
        }
      } else if (found.trashed() == null && all.isOf(found, own)) {
        addVersion(found, other);
      } else if (found.lacks(lineage)) {
        add(Remainder.Kind.COPY, found);
      }
    }
  }

  private void addVersion(TableVersions.Found found, TableHead other) {
    FolderSnapshots.Kept snapshot = found.snapshot();
    boolean spared = all.isSpared(found);
    if (found.lacks(lineage)) {
      add(spared ? Remainder.Kind.KEPT_VERSION : Remainder.Kind.VERSION, found);
    }
    if (clearance.governs(found.node().owner) && isShown(found) && found.table().whole() != null) {
      report.addVersions(
          found.equals(own) ? 0 : report.getVersionsCount(),
          TableVersion.newBuilder()
              .setPath(found.path())
              .setCommit(other.getCommit())
              .setLineage(other.getLineage())
              .setSnapshot(snapshot == null ? "" : snapshot.readAs())
              .setSpared(spared)
              .setHasStrays(!found.table().strays().isEmpty()));
    }
  }

  /** Such as the files that it was made of, or a table that was dropped. */
  private void addNamesakes() {
    for (FolderSnapshots.Kept snapshot : names.snapshots.overlapping(path)) {
      if (hasNamesake(snapshot.path(), snapshot.node())) {
        add(
            Remainder.Kind.NAMESAKE,
            new TableVersions.Found(snapshot.readAs(), snapshot.node(), snapshot, null));
      }
    }
    for (Trash.Item item : names.trash.items()) {
      if (hasNamesake(item.path(), item.node())) {
        add(Remainder.Kind.TRASH, new TableVersions.Found(item.path(), item.node(), null, item));
      }
    }
  }

  private boolean hasNamesake(String top, Inode tree) {
    Inode found = Spellings.within(top, path) ? tree : null;
    if (found == null && Spellings.within(path, top)) {
      List<String> way = Spellings.wayIn(tree, top, path);
      found = way == null ? null : tree.find(way);
    }
    TableFolder table = TableFolder.of(found);
    return found != null && (table == null || table.lineage().getId() != lineage.getId());
  }

  private void addCopies() {
    Map<Long, Boolean> readers = catalogue.tableReaders.of(this::isOutdated);
    all.tops.forEach(new DerivedFiles(catalogue, lineage, this::predates, this::add)::search);
    String staged = Paths.name(TableNames.stagingPrefix(lineage.getId()));
    names
        .get(Paths.ROOT)
        .children()
        .subMap(staged, staged + Character.MAX_VALUE)
        .forEach(
            (name, node) ->
                add(
                    Remainder.Kind.STAGED_FILES,
                    new TableVersions.Found(Paths.ROOT + name, node, null, null)));
    catalogue
        .puts
        .startingWith(TableNames.stagingPrefix(lineage.getId()))
        .forEach(
            put -> {
              due.setBasis(due.getBasis() + Inode.hashed(0, put.path()));
              list(Remainder.Kind.STAGED_FILES, put.path());
            });
    readers.forEach(
        (job, inUse) -> {
          if (inUse) {
            due.setBasis(due.getBasis() + ObjectIds.hash(job));
            list(Remainder.Kind.JOB, job.toString());
          }
        });
  }

  private void addObjects(Sweep sweep) {
    if (catalogue.leases.anyUndecided()) {
      list(Remainder.Kind.RECOVERY, "");
    }
    if (sweep.getDiscardedAt() == 0) {
      list(Remainder.Kind.PARITY, "");
    }
    for (PeerRecord peer : catalogue.peers.all()) {
      boolean swept =
          peer.sweptAt == Sweeps.NEVER_AWAITED
              || (sweep.getDiscardedAt() != 0 && peer.sweptAt >= sweep.getDiscardedAt());
      if (!swept && !(peer.lost && predates(peer.seenMillis))) {
        list(Remainder.Kind.PC, peer.name());
      }
    }
  }

  private void addBackups(long since) {
    for (BackupFolder folder : catalogue.sweeps.backups()) {
      if (folder.getOldest() < since && !predates(folder.getLatestMillis())) {
        list(
            Remainder.Kind.BACKUP,
            clearance.user.role() == Identity.Role.ADMIN ? folder.getPath() : "");
      }
    }
  }

  /** By a day, since the leaders' clocks may have differed. */
  private boolean predates(long millis) {
    return millis < head.getLineage().getCreatedMillis() - Duration.ofDays(1).toMillis();
  }

  private boolean isOutdated(TableRead read) {
    return TableReads.isOutdated(read, lineage);
  }

  private void add(Remainder.Kind kind, TableVersions.Found found) {
    Trash.Item item = found.trashed();
    long mark = Inode.hashed(found.node().version(), found.path());
    if (item != null) {
      due.setBasis(due.getBasis() + mark);
    } else {
      due.setStoredBasis(due.getStoredBasis() + mark);
    }
    list(
        item != null ? Remainder.Kind.TRASH : kind,
        !isShown(found) ? "" : item != null ? item.path() : found.path());
  }

  private boolean isShown(TableVersions.Found found) {
    FolderSnapshots.Kept snapshot = found.snapshot();
    Trash.Item item = found.trashed();
    if (snapshot != null) {
      return clearance.reads(new SnapshotRights(names).audience(snapshot));
    }
    return item != null
        ? clearance.reads(Audience.TOP.below(item.node()))
        : clearance.isShown(found.path());
  }

  private void list(Remainder.Kind kind, String name) {
    Remainder remainder = Remainder.newBuilder().setKind(kind).setName(name).build();
    if (counts.merge(kind, 1, Integer::sum) > MOST_OF_A_KIND) {
      report.setUnlisted(report.getUnlisted() + 1);
    } else if (name.isEmpty() || !report.getRemaindersList().contains(remainder)) {
      report.addRemainders(remainder);
    }
  }
}
