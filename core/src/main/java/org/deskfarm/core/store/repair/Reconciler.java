package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.DeleteObjects;
import org.deskfarm.format.wire.Inventory;
import org.deskfarm.format.wire.ListInventory;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TrimCopy;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the catalogue's list of one peer's copies true to its disk, for one session. Every order to
 * delete is given here, and each rests on a fact that is already in the log: either the object is
 * garbage for good, or this copy was trimmed. An order dies with its session, so none can outlive
 * its leader and meet a later leader's decisions.
 */
public final class Reconciler {
  /** Digests differ for a moment whenever an object is on its way into or out of the catalogue. */
  private static final long SAME_MISMATCH_MILLIS = 2_000;

  /** An inventory costs by its length, so a peer that holds more is given longer. */
  private static final long MILLIS_PER_OBJECT = 4;

  private static final long ANY_MISMATCH_MILLIS = 30_000;

  /** In a large job they never agree, so every peer would send its inventory again and again. */
  private static final long ANY_MISMATCH_MILLIS_PER_OBJECT = 40;

  private final Member member;
  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Recorder recorder;
  private final TagReader tags;
  private final Runnable agreed;

  /**
   * Set while an inventory is awaited: what the catalogue listed when it was asked for. Only those
   * objects can be missing from it, and only others can be news.
   */
  private @Nullable LongSet expected;

  /** Trimmed here since the disk was last known. Any word that these are held is out of date. */
  private final LongSet trimmed = new LongOpenHashSet();

  /** The digest of what the disk rightly holds beyond the catalogue, and its leases' breadths. */
  private long excused;

  private final Map<Integer, Integer> excusedLeases = new TreeMap<>();
  private final CopiesChanged.Builder acquired = CopiesChanged.newBuilder();
  private final List<Runnable> afterAcquired = new ArrayList<>();
  private int discards;
  private int unappliedRecords;
  private long mismatch;
  private long mismatchChangedAt;
  private long agreedAt;

  /** {@code agreed} runs whenever the catalogue is found, or has been made, to match the disk. */
  public Reconciler(
      Member member, Catalogue catalogue, Recorder recorder, TagReader tags, Runnable agreed) {
    this.tags = tags;
    discards = catalogue.leases.discards;
    this.member = member;
    this.catalogue = catalogue;
    this.recorder = recorder;
    this.agreed = agreed;
    table = catalogue.objects;
  }

  /** Compares the digests, and asks for the inventory if their difference needs explaining. */
  public void check() {
    if (expected != null || unappliedRecords > 0) {
      return;
    }
    if (member.reconciled) {
      member.session.reportsLogged();
    }
    long now = recorder.loop().now();
    long difference = member.session.disk().getInventoryDigest() - table.digest(member.peer);
    if (difference != mismatch) {
      mismatch = difference;
      mismatchChangedAt = now;
    }
    if (difference == 0) {
      forgetDifferences();
    }
    if (discards != catalogue.leases.discards || anyExcuseHasLapsed()) {
      askForInventory();
    } else if (difference == excused) {
      // The disk has only what is excused beyond the catalogue, so other trimmed copies are gone.
      trimmed.retainAll(member.strays);
      noteSwept();
      agree();
    } else if (!member.reconciled
        || now - mismatchChangedAt
            >= SAME_MISMATCH_MILLIS + MILLIS_PER_OBJECT * table.count(member.peer)
        || now - agreedAt
            >= Math.max(
                ANY_MISMATCH_MILLIS, ANY_MISMATCH_MILLIS_PER_OBJECT * table.count(member.peer))) {
      askForInventory();
    }
  }

  /** What is set aside or unpacked, or was named only by a lost history, may have erased rows. */
  private void noteSwept() {
    if (member.session.disk().getOldLogs() > 0
        && catalogue.sweeps.serial() > 0
        && catalogue.leases.allDiscarded()) {
      member.session.order(StoreOrder.newBuilder().setDeleteOldLogs(true).build());
    }
    if (member.sweptAt < catalogue.sweeps.serial()
        && member.session.disk().getSetAside() == 0
        && member.session.disk().getShippedCopies() == 0
        && member.session.disk().getOldLogs() == 0
        && member.strays.longStream().noneMatch(catalogue.leases::isUndecided)) {
      member.sweptAt = catalogue.sweeps.serial();
    }
  }

  private boolean anyExcuseHasLapsed() {
    for (Map.Entry<Integer, Integer> lease : excusedLeases.entrySet()) {
      if (catalogue.leases.breadth(lease.getKey()) < lease.getValue()) {
        return true;
      }
    }
    return false;
  }

  public void inventory(Inventory inventory) {
    LongSet unseen = expected;
    if (unseen == null) {
      return;
    }
    expected = null;
    forgetDifferences();
    var change = CopiesChanged.newBuilder();
    var garbage = new LongArrayList();
    for (long id : inventory.getObjectsList()) {
      if (unseen.remove(id) || table.heldBy(id, member.peer)) {
        continue;
      }
      int lease = ObjectIds.lease(id);
      if (table.contains(id)) {
        change.addGained(id);
      } else if (catalogue.leases.excludes(id)) {
        garbage.add(id);
      } else {
        excused += ObjectIds.hash(id);
        excusedLeases.put(lease, catalogue.leases.breadth(lease));
        member.strays.add(id);
      }
    }
    excusedLeases.keySet().stream()
        .filter(catalogue.leases::isNewlyForeign)
        .forEach(change::addForeignLeases);
    deleteUnlessDoubted(garbage);
    unseen
        .longStream()
        .filter(id -> table.heldBy(id, member.peer))
        .sorted()
        .forEach(change::addMissing);
    if (change.getGainedCount() + change.getMissingCount() + change.getForeignLeasesCount() == 0) {
      agree();
    } else {
      log(change, this::agree);
    }
  }

  /** It waits for {@link #logAcquired}, or for any other record about this peer's copies. */
  public void acquired(long id, long repairBytes, Runnable applied) {
    acquired.setRepairBytes(acquired.getRepairBytes() + repairBytes);
    if (canAcquire(id)) {
      acquired.addGained(id);
    }
    unappliedRecords++;
    afterAcquired.add(applied);
  }

  public void logAcquired() {
    if (afterAcquired.isEmpty()) {
      return;
    }
    CopiesChanged.Builder change = acquired.clone();
    List<Runnable> actions = List.copyOf(afterAcquired);
    acquired.clear();
    afterAcquired.clear();
    unappliedRecords -= actions.size();
    log(change, () -> actions.forEach(Runnable::run));
  }

  public void damaged(long id, boolean failedSeal) {
    log(CopiesChanged.newBuilder().addDamaged(id).setFailedSeal(failedSeal), () -> {});
  }

  /** False while a new copy here could be confused with one that was trimmed. */
  boolean canAcquire(long id) {
    return !trimmed.contains(id);
  }

  /** False while an inventory is on its way, which might still list the trimmed copy. */
  boolean canTrim() {
    return expected == null;
  }

  /** Gives up this peer's copy, if the log agrees that the keepers have theirs. */
  void trim(long id, List<PeerRecord> keepers, Runnable applied) {
    var trim = TrimCopy.newBuilder().setObject(id).setPeer(member.name());
    keepers.forEach(keeper -> trim.addKeepers(keeper.name()));
    append(StoreRecord.newBuilder().setTrim(trim), deletion(id, applied));
  }

  /** Gives up a parity object, though this may be its only copy. */
  void dropParity(long id, Runnable applied) {
    log(CopiesChanged.newBuilder().addMissing(id), deletion(id, applied));
  }

  /** Marks the copy as trimmed, and returns what deletes it once the log has dropped it. */
  private Runnable deletion(long id, Runnable applied) {
    trimmed.add(id);
    return () -> {
      if (!table.heldBy(id, member.peer) && table.contains(id)) {
        order(LongList.of(id));
      }
      applied.run();
    };
  }

  /** Garbage may be an object's last copies, so another seat must first agree on the catalogue. */
  public void delete(LongList garbage) {
    if (!garbage.isEmpty()) {
      recorder.log().whenAgreed(() -> order(garbage));
    }
  }

  /** For garbage that a lost history may have committed. */
  public void deleteUnlessDoubted(LongList garbage) {
    tags.screen(member, garbage, this::delete, this::lookAgain);
  }

  void deleteSetAsideUnlessDoubted(long id) {
    tags.screen(member, LongList.of(id), this::deleteSetAside, () -> {});
  }

  public void deleteSetAside(LongList ids) {
    if (!ids.isEmpty()) {
      recorder.log().whenAgreed(() -> order(DeleteObjects.newBuilder().addAllSetAside(ids)));
    }
  }

  private void order(LongList objects) {
    order(DeleteObjects.newBuilder().addAllObjects(objects));
  }

  private void order(DeleteObjects.Builder delete) {
    member.session.order(StoreOrder.newBuilder().setDelete(delete).build());
  }

  public void lookAgain() {
    if (expected == null && unappliedRecords == 0) {
      askForInventory();
    }
  }

  private void askForInventory() {
    discards = catalogue.leases.discards;
    long[] listed = table.objectsOf(member.peer);
    // The copies of an object whose id had changed here would all pass for garbage.
    if (Arrays.stream(listed).map(ObjectIds::hash).sum() != table.digest(member.peer)) {
      throw new DamagedState("the table of objects");
    }
    expected = new LongOpenHashSet(listed);
    member.session.order(
        StoreOrder.newBuilder().setListInventory(ListInventory.getDefaultInstance()).build());
  }

  private void forgetDifferences() {
    trimmed.clear();
    excused = 0;
    excusedLeases.clear();
    member.strays.clear();
  }

  /** Takes the last leader's word, until a difference has lasted for as long as any may. */
  public void assumeAgreed() {
    agreedAt = recorder.loop().now();
    mismatchChangedAt = agreedAt;
    agreed.run();
  }

  private void agree() {
    member.session.diskAgreed();
    assumeAgreed();
  }

  private void log(CopiesChanged.Builder change, Runnable applied) {
    change.getHolderBuilder().setPeer(member.name()).setDisk(member.session.info().getDisk());
    append(StoreRecord.newBuilder().setCopies(change), applied);
  }

  private void append(StoreRecord.Builder record, Runnable applied) {
    logAcquired();
    unappliedRecords++;
    recorder.append(
        record,
        () -> {
          unappliedRecords--;
          applied.run();
        });
  }
}
