package org.deskfarm.core.store.state;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.TrimCopy;
import org.deskfarm.format.wire.UntaggedCommit;
import org.jspecify.annotations.Nullable;

/** The lives of objects: how they enter, gain and lose copies, and become garbage. */
public final class ObjectLifecycle {
  /** The leader's ear. It is called while a record is applied, so it only takes notes. */
  public interface Watcher {
    /** The object is new, or its copies or its needs have changed. */
    void changed(long object);

    /** The object has left the catalogue. */
    void discarded(long object, List<PeerRecord> holders);

    /** A commit that was prepared has been made. */
    void published(CommitDraft commit, long preparation);
  }

  private final ObjectTable table;
  private final Peers peers;
  private final Leases leases;
  public final ParityGroups groups;
  public final DeferredWork deferred;
  public final Eras eras = new Eras();

  /** From a snapshot of 0.3.0: jobs that lost a part between their commit and their tags. */
  final List<Long> failedAfterCommit = new ArrayList<>();

  private long repairBytes;
  private double diskLimit = RedundancyPolicy.DISK_LIMIT;
  private @Nullable Watcher watcher;

  ObjectLifecycle(ObjectTable table, Peers peers, Leases leases) {
    this.leases = leases;
    this.table = table;
    this.peers = peers;
    groups = new ParityGroups(table, leases, this::changed, this::discard);
    deferred = new DeferredWork(table, groups, this::release);
  }

  public void watch(@Nullable Watcher watcher) {
    this.watcher = watcher;
  }

  public long repairBytes() {
    return repairBytes;
  }

  /** The distinct peers among these whose disks aren't lost. */
  List<PeerRecord> holders(List<Copy> copies) {
    return copies.stream().map(peers::holding).filter(Objects::nonNull).distinct().toList();
  }

  /** Enters an object with one hold. */
  void add(ObjectRef object, ObjectPurpose kind, List<Copy> copies) {
    table.insert(object, kind);
    table.addHolds(object.getId(), 1);
    holders(copies).forEach(peer -> table.addCopy(object.getId(), peer));
    changed(object.getId());
  }

  /** Takes chunks as committed. */
  void protect(LongList chunks, ObjectPurpose kind) {
    chunks.forEach(leases::adopt);
    deferred.protect(chunks, kind);
  }

  /** Numbers a put or an output that has just been given its names. */
  void published(CommitDraft commit, Preparation preparation) {
    long number = eras.count();
    for (Inode node : commit.nodes().values()) {
      node.forEachNode(each -> each.birth = each.isFolder() ? each.birth : number);
    }
    if (watcher != null && preparation.getNumber() != 0) {
      watcher.published(commit, preparation.getNumber());
    }
  }

  /**
   * After {@link Leases#recovered}. A put or a job may have chunks under leases that are closed.
   */
  void recovered() {
    while (deferred.pending()) {
      deferred.step();
    }
    long[] ids = IntStream.range(0, table.rows()).mapToLong(table::idAt).toArray();
    for (long id : ids) {
      if (id != 0 && table.kind(id) == ObjectPurpose.UNCOMMITTED) {
        leases.doubtLeaseOf(id);
      }
    }
    for (long id : ids) {
      if (id != 0 && table.kind(id) != ObjectPurpose.UNCOMMITTED) {
        leases.adopt(id);
      }
    }
  }

  public boolean isCommitted(long id) {
    return table.contains(id) && table.kind(id) != ObjectPurpose.UNCOMMITTED;
  }

  /**
   * Whether no PC has it, present or away, and parity can't give it. One that was purged is not
   * lost.
   */
  public boolean isLost(long id) {
    if (!table.contains(id) || hasCopy(id)) {
      return false;
    }
    ParityGroup group = table.group(id);
    return group == null
        || IntStream.range(0, group.blocks()).filter(block -> hasCopy(group.id(block))).count()
            < group.width();
  }

  boolean hasLostChunk(PackedManifest file) {
    var chunks = new LongArrayList();
    file.forEachObject(chunks::add);
    return chunks.longStream().anyMatch(this::isLost);
  }

  void hold(long id) {
    table.addHolds(id, 1);
  }

  void pin(long id) {
    table.addHolds(id, ObjectTable.PIN);
  }

  void unpin(long id) {
    release(id, ObjectTable.PIN);
  }

  void release(long id) {
    release(id, 1);
  }

  private void release(long id, int holds) {
    if (table.holds(id) < holds) {
      throw new IllegalStateException("object " + ObjectIds.name(id) + " was released twice");
    }
    table.addHolds(id, -holds);
    if (table.holds(id) > 0) {
      return;
    }
    ParityGroup group = table.group(id);
    if (group == null) {
      discard(id);
    } else {
      groups.released(group);
    }
  }

  /**
   * The tag of a file from before 0.3.0 has no number, by which to tell that this history had the
   * file. So its objects are remembered, or an absent holder's copy could pass for lost.
   */
  void release(Inode file) {
    if (file.birth == 0 && !file.isKeptState() && eras.anyBegun()) {
      file.packed().forEachObject(leases::settle);
    }
    file.packed().forEachObject(this::release);
  }

  void release(Manifest file) {
    file.getChunksList().forEach(chunk -> release(chunk.getObject().getId()));
  }

  void apply(CopiesChanged change) {
    PeerRecord peer = peers.holding(change.getHolder());
    if (peer == null) {
      return;
    }
    change.getForeignLeasesList().forEach(leases::foreign);
    repairBytes += change.getRepairBytes();
    change.getGainedList().stream().filter(table::contains).forEach(id -> gain(id, peer));
    change.getMissingList().forEach(id -> lose(id, peer));
    for (long id : change.getDamagedList()) {
      if (table.heldBy(id, peer)) {
        table.setDamaged(id, true);
        lose(id, peer);
        if (change.getFailedSeal()) {
          groups.doubtParityOf(id);
        }
      }
    }
  }

  void apply(TrimCopy trim) {
    long id = trim.getObject();
    PeerRecord peer = peers.named(trim.getPeer());
    if (peer == null || !table.contains(id)) {
      return;
    }
    long kept =
        table.holders(id).stream()
            .filter(holder -> !holder.equals(peer) && trim.getKeepersList().contains(holder.name()))
            .count();
    if (kept == trim.getKeepersCount() && kept >= fewestCopies(id)) {
      lose(id, peer);
    }
  }

  /** Forgets every copy on a disk that is gone. */
  void lose(PeerRecord peer) {
    for (long id : table.objectsOf(peer)) {
      lose(id, peer);
    }
  }

  /**
   * Forgets the copies of a peer that can't serve them, until its inventory brings them back. The
   * last copy of a chunk stays listed, so that whoever needs it waits, and knows for whom.
   */
  void discount(PeerRecord peer) {
    for (long id : table.objectsOf(peer)) {
      if (table.copies(id) > 1 || table.kind(id) == ObjectPurpose.PARITY) {
        lose(id, peer);
      }
    }
  }

  /** With fewer copies than this, an object is under-replicated. */
  public int fewestCopies(long id) {
    if (table.kind(id) == ObjectPurpose.PARITY) {
      return 1;
    }
    ParityGroup group = table.group(id);
    return group == null ? COPIES : group.fewestCopies;
  }

  /**
   * The most that the disks should hold, over one copy of the data, as the logged policy has it.
   */
  public double diskLimit() {
    return diskLimit;
  }

  public void limitDisks(double copies) {
    diskLimit = copies;
  }

  /** With this many copies, an object is fully protected. */
  public int wantedCopies(long id) {
    ParityGroup group = table.group(id);
    int wanted =
        switch (table.kind(id)) {
          case UNCOMMITTED, MAP_OUTPUT, PARITY -> 0;
          case CODE -> RedundancyPolicy.CODE_COPIES;
          case PUT, OUTPUT ->
              group == null
                  ? RedundancyPolicy.LONE_COPIES
                  : RedundancyPolicy.copiesWithin(diskLimit, group);
        };
    return Math.max(fewestCopies(id), Math.min(wanted, peers.members()));
  }

  void save(Snapshot.Writer out) {
    table.save(out);
    groups.save(out);
    deferred.save(out);
    out.add(StoreFact.newBuilder().setRepairBytes(repairBytes));
    eras.save(out);
  }

  void load(Snapshot.Reader in) {
    table.load(in);
    groups.load(in);
    deferred.load(in);
    repairBytes = in.next().getRepairBytes();
    eras.load(in);
    while (in.at(StoreFact.KindCase.UNTAGGED)) {
      // Any other simply gets its tags from the next sweep.
      UntaggedCommit commit = in.next().getUntagged();
      if (commit.getLost()) {
        failedAfterCommit.add(commit.getJob());
      }
    }
  }

  private boolean hasCopy(long id) {
    return table.contains(id) && table.copies(id) > 0;
  }

  private void gain(long id, PeerRecord peer) {
    if (table.copies(id) == ObjectTable.MAX_HOLDERS && !table.heldBy(id, peer)) {
      // If it returns, its inventory brings the copy back.
      table.holders(id).stream()
          .filter(holder -> holder.away)
          .min(Comparator.comparingLong(holder -> holder.awaySince))
          .or(() -> displacedBy(peer, id))
          .ifPresent(holder -> table.dropCopy(id, holder));
    }
    table.addCopy(id, peer);
    if (table.copies(id) >= fewestCopies(id)) {
      table.setDamaged(id, false);
    }
    changed(id);
  }

  /** Or holders that are being drained could leave no place for the copies that they wait for. */
  private Optional<PeerRecord> displacedBy(PeerRecord peer, long id) {
    return peer.stays()
        ? table.holders(id).stream().filter(holder -> !holder.stays()).findFirst()
        : Optional.empty();
  }

  private void lose(long id, PeerRecord peer) {
    if (table.heldBy(id, peer)) {
      table.dropCopy(id, peer);
      changed(id);
    }
  }

  private void discard(long id) {
    if (watcher != null) {
      watcher.discarded(id, table.holders(id));
    }
    table.remove(id);
  }

  private void changed(long id) {
    if (watcher != null) {
      watcher.changed(id);
    }
  }
}
