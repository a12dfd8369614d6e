package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.RedundancyPolicy;

/**
 * Keeps the disks within the policy's limit, but for the copies that guard against a loss. The last
 * of that room is for what is about to be read. Jobs' code is left out: its own copies fill its
 * share, so any room that was kept for it would be the data's.
 */
final class DiskLimit {
  /** In copies' worth: what covered rescues and moves leave, and the most that results reserve. */
  private static final double RESERVE = 0.2;

  /** For the results that are in no parity group, whose size isn't known. */
  private static final double LEAST_RESERVE = 0.05;

  /** More copies than an exodus of three quarters of the PCs makes of a result. */
  private static final int RESCUES_PER_RESULT = 3;

  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Demands demands;
  private final PendingRepairs underway;

  DiskLimit(Catalogue catalogue, Members members, Demands demands, PendingRepairs underway) {
    this.catalogue = catalogue;
    this.members = members;
    this.demands = demands;
    this.underway = underway;
    table = catalogue.objects;
  }

  /** What is left for copies of this object that could be done without. It may be negative. */
  private static long room(ObjectTable table, long id, double limit) {
    return RedundancyPolicy.usualLimit(limit, limitedBytes(table), table.size(id))
        - (table.storedBytes() - table.storedCodeBytes());
  }

  /**
   * Whether a spare copy of this object should go. A lowered limit starts sooner, as it has little
   * room for rescues.
   */
  static boolean wantsBack(Catalogue catalogue, long id, Demand demand) {
    ObjectTable table = catalogue.objects;
    return (lowered(catalogue) && demand != Demand.RESULT)
        ? room(table, id, catalogue.holdings.diskLimit()) < RESERVE * limitedBytes(table) / 2
        : room(table, id, RedundancyPolicy.DISK_LIMIT) < 0;
  }

  private static long limitedBytes(ObjectTable table) {
    return table.dataBytes() - table.codeBytes();
  }

  static boolean lowered(Catalogue catalogue) {
    return catalogue.holdings.diskLimit() < RedundancyPolicy.DISK_LIMIT;
  }

  /** {@code replacing}: a present holder will give its copy up at once. */
  boolean allowsCopy(long id, Need need, Demand demand, boolean replacing) {
    // A lower limit thins the layout instead of leaving it half built. Nor does it hold back the
    // few results that are read by day.
    boolean forMorning = need == Need.THIN_COVER && demand == Demand.RESULT;
    double limit =
        need.repair() && !forMorning ? catalogue.holdings.diskLimit() : RedundancyPolicy.DISK_LIMIT;
    if (need == Need.COVERED_LAST_COPY && copiesWithOneMore(id) > limit - RESERVE) {
      // The room that map output leaves unused would be gone when its job ends.
      return false;
    }
    if (need == Need.MOVE && !replacing && lowered(catalogue) && !groupMayMove(id)) {
      return false;
    }
    // A full list of holders drops the one that has been away longest, or one that is draining.
    boolean vital = need.urgent() || need == Need.LOST_COPY || need == Need.SECOND_SITE;
    if (table.copies(id) == ObjectTable.MAX_HOLDERS
        && !(vital && table.anyHolder(id, holder -> holder.away || !holder.stays()))) {
      return false;
    }
    if (vital && need != Need.THIN_COVER) {
      // The limit charges for the copies of absent peers, whose disks may be gone.
      return true;
    }
    if (table.kind(id) == ObjectPurpose.CODE) {
      return true;
    }
    double data = (double) limitedBytes(table);
    double room = (double) room(table, id, limit) - underway.bytes();
    long growth = borrows(id, need) ? 0 : table.size(id);
    if (need == Need.COVERED_LAST_COPY || need == Need.MOVE) {
      return room - growth >= RESERVE * data;
    }
    boolean first = demand == Demand.RESULT || demand.ofRunningJob() || need.protection();
    double forResults = (double) RESCUES_PER_RESULT * demands.resultBytes();
    return room >= growth
        && (first || room > Math.clamp(forResults, LEAST_RESERVE * data, RESERVE * data));
  }

  /**
   * The old copy's PC is seldom there to trim it, so a group moves only as many as it has room for.
   */
  private boolean groupMayMove(long id) {
    ParityGroup group = table.group(id);
    if (group == null) {
      return true;
    }
    boolean noneMoving =
        group
            .all()
            .allMatch(
                each ->
                    !underway.busy(each)
                        && table.copies(each) <= catalogue.holdings.wantedCopies(each));
    return noneMoving || copiesWithOneMore(id) <= catalogue.holdings.diskLimit();
  }

  /** A copy that only evens out the floors makes another one surplus, if that one is here. */
  private boolean borrows(long id, Need need) {
    return need == Need.EXTRA_COPY
        && table.copies(id) >= Math.max(COPIES + 1, catalogue.holdings.wantedCopies(id))
        && !table.anyHolder(id, holder -> !members.counts(holder));
  }

  /** What this chunk's group would take on disk with another copy of it, over one copy of each. */
  private double copiesWithOneMore(long id) {
    ParityGroup group = requireNonNull(table.group(id));
    long bytes = table.size(id);
    for (int block = 0; block < group.blocks(); block++) {
      long each = group.id(block);
      int copies = table.copies(each) + (underway.busy(each) ? 1 : 0);
      bytes += table.size(each) * Math.max(copies, catalogue.holdings.wantedCopies(each));
    }
    return (double) bytes / group.data().map(table::size).sum();
  }
}
