package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.BackupFolder;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.Sweep;
import org.deskfarm.format.wire.SweepsFact;
import org.deskfarm.format.wire.SweptDisks;
import org.deskfarm.format.wire.TableLineage;

/**
 * How far the objects that erasures have purged have got on their way out: of jobs, then of parity
 * groups, and then off the PCs' disks. Also the backups that may still have them.
 */
public final class Sweeps {
  /** The {@link PeerRecord#sweptAt} of a PC that has left the cluster. */
  static final long NEVER_AWAITED = Long.MAX_VALUE;

  private final ObjectLifecycle holdings;
  private final FrozenInputs inputs;
  private final Peers peers;
  private final Map<Long, Sweep> byTable = new TreeMap<>();
  private final Map<String, BackupFolder> backups = new TreeMap<>();
  private long serial;

  Sweeps(ObjectLifecycle holdings, FrozenInputs inputs, Peers peers) {
    this.holdings = holdings;
    this.inputs = inputs;
    this.peers = peers;
  }

  /** It is 0 until some table has had an erasure. */
  public long serial() {
    return serial;
  }

  static long keyOf(TableLineage lineage) {
    return lineage.getId() + lineage.getBranch();
  }

  /** The keys of the tables that have been asked about. */
  Set<Long> keys() {
    return new TreeSet<>(byTable.keySet());
  }

  Sweep of(long table) {
    return byTable.getOrDefault(table, Sweep.getDefaultInstance());
  }

  Collection<BackupFolder> backups() {
    return backups.values();
  }

  void begin(Sweep asked) {
    Sweep old = of(asked.getTable());
    Sweep.Builder next = asked.toBuilder();
    if (old.getBasis() == asked.getBasis()) {
      next = old.toBuilder();
    } else {
      serial++;
      next.setStoredSince(
          old.getStoredBasis() == asked.getStoredBasis() ? old.getStoredSince() : serial);
    }
    byTable.put(asked.getTable(), advanced(next.build()));
  }

  void timePassed(List<SweptDisks> swept) {
    byTable.replaceAll((_, sweep) -> advanced(sweep));
    for (SweptDisks disks : swept) {
      disks.getPeersList().stream()
          .map(peers::named)
          .filter(Objects::nonNull)
          .forEach(peer -> peer.sweptAt = Math.max(peer.sweptAt, disks.getSerial()));
    }
  }

  /** The groups are listed once, or other purges could keep a sweep waiting for ever. */
  private Sweep advanced(Sweep sweep) {
    if (sweep.getDiscardedAt() != 0
        || (!sweep.getReleased() && (holdings.deferred.pending() || inputs.anyEnded()))) {
      return sweep;
    }
    Set<Long> broken = holdings.groups.brokenKeys();
    List<Long> left =
        sweep.getReleased()
            ? sweep.getGroupsList().stream().filter(broken::contains).toList()
            : List.copyOf(broken);
    return sweep.toBuilder()
        .setReleased(true)
        .clearGroups()
        .addAllGroups(left)
        .setDiscardedAt(left.isEmpty() ? ++serial : 0)
        .build();
  }

  void apply(BackupNote note, long date) {
    BackupFolder folder = note.getFolder();
    if (!note.getForget()) {
      // A folder that began as a copy of another has its identity, and its moments.
      long earliest =
          backups.values().stream()
              .filter(each -> each.getIdentity().equals(folder.getIdentity()))
              .mapToLong(BackupFolder::getOldest)
              .reduce(folder.getOldest(), Math::min);
      BackupFolder known = backups.get(keyOf(folder));
      long oldest =
          note.getPruned() ? folder.getOldest() : known == null ? earliest : known.getOldest();
      backups.put(
          keyOf(folder), folder.toBuilder().setOldest(oldest).setLatestMillis(date).build());
    } else if (!backups.values().removeIf(each -> each.getPath().equals(folder.getPath()))) {
      throw new Refused(NOT_FOUND, "no backup to " + folder.getPath() + " is on record");
    }
  }

  private static String keyOf(BackupFolder folder) {
    return folder.getIdentity() + " " + folder.getPath();
  }

  /** The lost history may have left anything on the disks, and in backups. */
  void recovered() {
    byTable.replaceAll((_, sweep) -> sweep.toBuilder().clearBasis().clearStoredBasis().build());
  }

  void save(Snapshot.Writer out) {
    if (serial != 0 || !backups.isEmpty()) {
      out.add(
          StoreFact.newBuilder()
              .setSweeps(
                  SweepsFact.newBuilder()
                      .setSerial(serial)
                      .addAllSweeps(byTable.values())
                      .addAllBackups(backups.values())));
    }
  }

  void load(Snapshot.Reader in) {
    if (in.at(StoreFact.KindCase.SWEEPS)) {
      SweepsFact fact = in.next().getSweeps();
      serial = fact.getSerial();
      fact.getSweepsList().forEach(sweep -> byTable.put(sweep.getTable(), sweep));
      fact.getBackupsList().forEach(folder -> backups.put(keyOf(folder), folder));
    }
  }
}
