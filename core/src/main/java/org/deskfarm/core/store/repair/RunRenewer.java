package org.deskfarm.core.store.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.repair.Repairer.Outcome;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Renews small runs on their floor's depots. A storm needs a thousand such copies a second, and a
 * busy leader's order, report and record take five times as long as a copy. So each is ordered as
 * soon as it is due, and the depots rank and pace their own queues (journal/renewing-ahead.md).
 */
final class RunRenewer {
  /** A few seconds' work. Last copies may double it. */
  private static final long MOST_QUEUED_BYTES = 200_000_000;

  /** Each copy counts for so much more, for its sync. */
  static final long SYNC_BYTES = 500_000;

  private static final int DEPOTS_COMPARED = 2;

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final Placer placer;
  private final Recipients recipients;
  private final RepairShares shares;
  private final PendingRepairs underway;
  private final RepairTrace trace;
  private int turn;

  RunRenewer(
      Loop loop,
      ObjectTable table,
      Members members,
      Locator locator,
      Placer placer,
      Recipients recipients,
      RepairShares shares,
      PendingRepairs underway,
      RepairTrace trace) {
    this.loop = loop;
    this.table = table;
    this.members = members;
    this.locator = locator;
    this.placer = placer;
    this.recipients = recipients;
    this.shares = shares;
    this.underway = underway;
    this.trace = trace;
  }

  /** That is not possible for other objects, nor for a run that no depot suits. */
  Outcome renew(long id, Need need) {
    if ((need != Need.LAST_MAP_OUTPUT && need != Need.RENEWAL)
        || table.kind(id) != ObjectPurpose.MAP_OUTPUT
        || Placer.isLargeRun(table, id)) {
      return Outcome.NOT_POSSIBLE;
    }
    List<Member> sources = sources(id, need);
    Member depot = sources.isEmpty() ? null : depotFor(id, need, sources);
    if (depot == null) {
      return Outcome.NOT_POSSIBLE;
    } else if (depot.renewingBytes >= (need.urgent() ? 2 : 1) * MOST_QUEUED_BYTES) {
      return Outcome.MUST_WAIT;
    }
    order(id, need, depot, sources);
    return Outcome.STARTED;
  }

  /** For a run that has lost another holder since its copy was ordered. */
  void hurry(long id, Need need) {
    RepairTask ordered = underway.renewalOf(id);
    if (ordered == null || !table.contains(id)) {
      return;
    }
    List<Member> sources = sources(id, need);
    if (!sources.isEmpty() && sources.size() < ordered.copiesLeft) {
      underway.forget(ordered);
      order(id, need, ordered.target, sources);
    }
  }

  private void order(long id, Need need, Member depot, List<Member> sources) {
    var task = new RepairTask(table, locator, id, depot, sources);
    double millis = sources.size() == 1 ? 1 : shares.renewalMillis(depot, table.size(id));
    task.order(millis);
    underway.started(task, true, (long) millis);
    trace.ordered(task, need);
  }

  /** The holders that answer. The one with least to send comes first. */
  private List<Member> sources(long id, Need need) {
    List<Member> sources = new ArrayList<>();
    for (PeerRecord peer : table.holders(id)) {
      Member holder = member(peer, need);
      if (holder != null && !holder.session.quiet(loop.now())) {
        sources.add(holder);
      }
    }
    sources.sort(
        Comparator.comparing((Member holder) -> holder.onLeadersMachine)
            .thenComparingLong(holder -> holder.sendingBytes));
    return sources;
  }

  /**
   * A new leader needs seconds to learn what the depots have copied since the last one fell. Only a
   * last copy is worth making twice meanwhile.
   */
  private @Nullable Member member(PeerRecord peer, Need need) {
    return need.urgent() ? members.of(peer) : members.reconciled(peer);
  }

  /** Of the next few that suit, the one with the shortest queue. */
  private @Nullable Member depotFor(long id, Need need, List<Member> sources) {
    String floor = sources.getFirst().floor();
    List<PeerRecord> depots = placer.depots.on(floor);
    Predicate<PeerRecord> apart =
        apartFrom(table.holders(id), placer.depots.countsAsOneSwitch(floor) ? List.of() : sources);
    Member best = null;
    for (int looks = 0, found = 0; looks < depots.size() && found < DEPOTS_COMPARED; looks++) {
      turn = (turn + 1) % depots.size();
      Member depot = member(depots.get(turn), need);
      if (depot != null && apart.test(depot.peer) && mayTake(depot, id, need)) {
        found++;
        best = best == null || depot.renewingBytes < best.renewingBytes ? depot : best;
      }
    }
    return best;
  }

  private boolean mayTake(Member depot, long id, Need need) {
    return !depot.onLeadersMachine
        && placer.couldTake(depot, table.size(id) + depot.renewingBytes)
        && recipients.mayTake(depot, id, need);
  }

  /** On no holder's machine, and not on one switch with all of those that answer. */
  private static Predicate<PeerRecord> apartFrom(List<PeerRecord> holders, List<Member> answering) {
    return depot -> {
      for (PeerRecord holder : holders) {
        if (holder.placeKeys().machine() == depot.placeKeys().machine()) {
          return false;
        }
      }
      for (Member holder : answering) {
        if (holder.peer.placeKeys().networkSwitch() != depot.placeKeys().networkSwitch()) {
          return true;
        }
      }
      return answering.isEmpty();
    };
  }
}
