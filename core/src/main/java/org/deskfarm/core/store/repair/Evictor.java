package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.deskfarm.core.store.placement.Headroom;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Separation;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;

/**
 * Restores a disk's {@link Headroom}, by giving up its extra copies and then its parity. Under a
 * lowered limit the trash gives up its parity anyway.
 */
final class Evictor {
  private static final int PEERS_PER_TICK = 4;
  private static final int OBJECTS_PER_PEER = 256;
  private static final long LONG_REST_MILLIS = 500;

  /** The first report after a deletion was ordered may have been sent before the order came. */
  private static final int REPORTS_AWAITED = 2;

  /** The search of a large disk is paid for with a rest, however much it finds. */
  private static final int SEARCHED_PER_MILLI = 10;

  private enum Sacrifice {
    EXTRA_COPIES,
    PARITY,
    /** A disk that kept these might have no room for another chunk's second machine. */
    THIRD_MACHINES
  }

  private final ObjectTable table;
  private final Members members;
  private final Headroom headroom;
  private final PendingRepairs underway;
  private final Trimmer trimmer;
  private final GroupChecks groupChecks;
  private final Function<Member, Reconciler> reconcilers;
  private long restsUntil = Long.MIN_VALUE;

  Evictor(
      ObjectTable table,
      Members members,
      Headroom headroom,
      PendingRepairs underway,
      Trimmer trimmer,
      GroupChecks groupChecks,
      Function<Member, Reconciler> reconcilers) {
    this.table = table;
    this.members = members;
    this.headroom = headroom;
    this.underway = underway;
    this.trimmer = trimmer;
    this.groupChecks = groupChecks;
    this.reconcilers = reconcilers;
  }

  void tick(long now) {
    if (now < restsUntil) {
      return;
    }
    List<Member> full =
        members.everyReconciled().stream()
            .filter(member -> headroom.shortfall(member) > 0)
            .toList();
    restsUntil = full.isEmpty() ? now + members.reviewGapMillis() : now;
    full.stream()
        .filter(this::isKnown)
        .sorted(Comparator.comparingLong(member -> member.evictedAt))
        .limit(PEERS_PER_TICK)
        .takeWhile(_ -> restsUntil < now + LONG_REST_MILLIS)
        .forEach(member -> evict(member, now));
  }

  /** Whether its free space reflects what it was last told to give up. */
  private boolean isKnown(Member member) {
    return member.evicting == 0
        && member.reportsSinceEviction >= REPORTS_AWAITED
        && reconcilers.apply(member).canTrim();
  }

  private void evict(Member member, long now) {
    member.evictedAt = now;
    member.reportsSinceEviction = 0;
    long shortfall = headroom.shortfall(member);
    long[] held = table.objectsOf(member.peer);
    int searched = 0;
    Map<ParityGroup, Boolean> needless = new HashMap<>();
    for (Sacrifice turn : Sacrifice.values()) {
      boolean parity = turn == Sacrifice.PARITY;
      for (long id : held) {
        if (shortfall <= 0 || member.evicting == OBJECTS_PER_PEER) {
          return;
        }
        restsUntil += ++searched % SEARCHED_PER_MILLI == 0 ? 1 : 0;
        if (parity != (table.kind(id) == ObjectPurpose.PARITY)
            || (!parity && table.copies(id) <= COPIES)
            || underway.busy(id)) {
          continue;
        }
        List<PeerRecord> keepers =
            table.holders(id).stream()
                .filter(peer -> peer.stays() && !peer.equals(member.peer))
                .toList();
        if (!parity
            && suffice(keepers)
            && !Separation.isLastElsewhere(keepers, member.peer)
            && (turn == Sacrifice.THIRD_MACHINES || !Separation.needs(keepers, member.peer))
            && !isOnlyOneOffSite(member, keepers)) {
          shortfall -= table.size(id);
          trimmer.trim(member, id, keepers, begin(member, id));
        } else if (parity
            && needless.computeIfAbsent(
                requireNonNull(table.group(id)),
                group -> groupChecks.haveRoom(group) && needsNoParity(group))) {
          shortfall -= table.size(id);
          groupChecks.check(
              requireNonNull(table.group(id)), dropIfSound(member, id, begin(member, id)));
        }
      }
    }
  }

  /** Gives up a parity object that only the trash keeps. Returns false if that must wait. */
  boolean thinTrash(long id) {
    ParityGroup group = requireNonNull(table.group(id));
    List<Member> holders = members.reconciled(table.holders(id));
    if (holders.isEmpty() || !needsNoParity(group)) {
      return true;
    }
    if (!groupChecks.haveRoom(group) || !groupChecks.haveTime(group)) {
      return false;
    }
    groupChecks.check(group, dropIfSound(holders.getFirst(), id, underway.rest(id)));
    return true;
  }

  private Consumer<Boolean> dropIfSound(Member member, long id, Runnable done) {
    ParityGroup group = requireNonNull(table.group(id));
    return sound -> {
      if (sound
          && needsNoParity(group)
          && member.reconciled
          && reconcilers.apply(member).canTrim()) {
        reconcilers.apply(member).dropParity(id, done);
      } else {
        done.run();
      }
    };
  }

  /** Whether these copies are enough for the promise, and leave nothing to rescue. */
  private boolean suffice(List<PeerRecord> keepers) {
    return keepers.size() >= COPIES && members.reconciled(keepers).size() > 1;
  }

  private boolean isOnlyOneOffSite(Member holder, List<PeerRecord> others) {
    return members.inOneOfSeveralSites(others)
        && !members.zones.same(holder.floor(), others.getFirst().floor());
  }

  /** Parity stays while it is what keeps a chunk safe, or in reach. */
  private boolean needsNoParity(ParityGroup group) {
    return group
        .data()
        .allMatch(
            id ->
                table.holds(id) == 0
                    || (table.copies(id) >= COPIES && table.anyHolder(id, members::counts)));
  }

  /** Returns what to run once the eviction is in the log. */
  private Runnable begin(Member member, long id) {
    Runnable rested = underway.rest(id);
    member.evicting++;
    return () -> {
      member.evicting--;
      member.reportsSinceEviction = 0;
      rested.run();
    };
  }
}
