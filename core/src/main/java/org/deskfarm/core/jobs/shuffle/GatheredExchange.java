package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.MissedRuns;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.ShuffleRoles;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;

/** Maps store three copies of their runs, and each range's home gathers its pieces of them. */
final class GatheredExchange implements RunExchange {
  /** Bytes of runs for each byte of input, until a map has won. */
  private static final double USUAL_EXPANSION = 0.125;

  /** A leader that falls loses no more than this of its choices, and a quick job logs none. */
  private static final long ROLES_MILLIS = 500;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final Crew crew;
  private final DepotBooking depots;
  private final BaseWait baseWait;
  private final HomeTable homes;
  private final ReducerAssignment assignment;
  private final LostOutputs losses;
  private final LiveCopies liveCopies;
  private final StalledFetchDetector stalledFetches;
  private final BaseReach base;
  private final List<BandListing> listings = new ArrayList<>();
  private final Runnable stopWatching;
  private long rolesReviewedAt;

  GatheredExchange(
      LoggedJob job, SchedulerContext context, Bands bands, RangeSizes sizes, Crew crew) {
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.crew = crew;
    depots = context.store.bookDepots(job.id());
    depots.inherit(job.shuffle.roles.floors());
    rolesReviewedAt = context.now();
    baseWait = new BaseWait(job, context, bands.influx);
    homes = new HomeTable(job, context, sizes, this::gathers);
    assignment = new ReducerAssignment(job, context, bands, sizes, homes, baseWait::mayGather);
    losses = new LostOutputs(job, context.store, context.sessionManager::session, context.now());
    liveCopies = new LiveCopies(context.loop, job, context.store);
    stalledFetches = new StalledFetchDetector(job, context, this::doWithout, this::shun);
    base = new BaseReach(job, context, losses);
    openListings();
    stopWatching = context.store.watchCopies(this::copiesChanged);
  }

  private void copiesChanged(long object) {
    losses.copiesChanged(object);
    listings.forEach(listing -> listing.copiesChanged(object));
  }

  @Override
  public void laidOut() {
    homes.invalidate();
    homes.recount(false);
    openListings();
  }

  @Override
  public void bandMoved() {
    assignment.bandMoved();
  }

  @Override
  public void close() {
    stopWatching.run();
    liveCopies.close();
    depots.close();
  }

  @Override
  public void entered(Winner winner) {
    changed(winner.getTask());
    listings.forEach(listing -> listing.entered(winner));
    losses.entered(winner);
    liveCopies.entered(winner);
  }

  @Override
  public void ousted(Winner winner) {
    changed(winner.getTask());
    listings.forEach(listing -> listing.ousted(winner));
    losses.ousted(winner);
    liveCopies.ousted(winner);
  }

  @Override
  public List<String> placeFor(WorkerState writer) {
    List<String> floors =
        job.shuffle.floors().stream().map(zone -> bands.zones.floorFor(zone, writer)).toList();
    if (!listings.isEmpty()) {
      for (String floor : floors.isEmpty() ? List.of(writer.session.floor()) : floors) {
        depots.supply(writer.session, floor, expectedBytes(), listings.size());
      }
    }
    return floors;
  }

  @Override
  public Homes homes() {
    return assignment;
  }

  @Override
  public void reducing(Attempt reduce) {
    if (!job.shuffle.isMerge(reduce.task)) {
      assignment.handovers.reducing(reduce.worker, reduce.task.getRange());
      gathers(reduce.worker, reduce.task.getRange());
    }
  }

  @Override
  public ListPages read(ReadList request) {
    return listing(request.getName().getBand()).read(request);
  }

  @Override
  public void missed(String reader, MissedRuns runs) {
    int band = runs.getBand();
    Session session = context.sessionManager.session(reader);
    List<BandListing.Run> missed =
        listing(band)
            .missed(session == null ? null : context.worker(session), runs.getDigestsList());
    boolean trusted = crew.trusted(reader, context.now());
    missed.forEach(run -> losses.wanted(run.map, band, trusted, context.now()));
    if (runs.getDigestsCount() >= FetchPlanner.MOST_WANTED) {
      losses.allNeeded(band, context.now());
    }
    stalledFetches.wanted(reader, band, missed.stream().map(run -> run.object).toList());
  }

  @Override
  public void publish() {
    listings.forEach(BandListing::tick);
    if (context.now() - rolesReviewedAt >= Math.max(ROLES_MILLIS, context.workers().size() / 2)) {
      rolesReviewedAt = context.now();
      reviewRoles();
    }
  }

  private void reviewRoles() {
    if (!job.winners.mapsComplete()) {
      depots.refresh();
    }
    var changes =
        ShuffleRoles.newBuilder()
            .addAllFloors(depots.takeChanges())
            .addAllHomes(homes.takeChanges());
    if (changes.getFloorsCount() + changes.getHomesCount() > 0) {
      context.records.append(
          JobRecord.newBuilder().setJob(job.id()).setRoles(changes), true, _ -> {});
    }
  }

  @Override
  public void judged() {
    listings.forEach(BandListing::publishIfDue);
  }

  @Override
  public void joined(WorkerState worker) {
    homes.joined(worker);
  }

  @Override
  public void gathered(WorkerState worker, Gather gather) {
    homes.adopt(worker, gather.getRangesList());
  }

  @Override
  public void left(WorkerState worker, long slackMillis) {
    listings.forEach(listing -> listing.left(worker));
    if (homes.left(worker, slackMillis)) {
      losses.neededByOpenRanges(context.now());
    }
  }

  @Override
  public void holderLeft(Session peer) {
    depots.left(peer);
  }

  @Override
  public void advanced(Attempt attempt) {
    if (attempt.task.hasRange() && attempt.stage == Stage.FETCHING) {
      // It may have been ordered in an earlier session.
      reducing(attempt);
    }
    base.advanced(attempt);
  }

  @Override
  public void succeeded(Attempt attempt, AttemptDone done, Collection<Attempt> running) {
    if (attempt.task.hasRange()) {
      homes.reduced(attempt.task.getRange());
    }
    base.advanced(attempt);
    losses.stored(done.getStoredList());
    doWithout(stalledFetches.failingFloors(attempt, running));
  }

  @Override
  public void gaveUp(Attempt attempt) {
    base.gaveUp(attempt);
  }

  @Override
  public void review(boolean blind, long slackMillis) {
    long now = context.now();
    if (blind) {
      losses.restart(now);
    }
    losses.review(now, slackMillis);
    liveCopies.review();
    baseWait.review(now);
  }

  @Override
  public List<TaskName> lost(long asOf, int most) {
    return context.sessionManager.settled()
        ? losses.due(asOf, most)
        : losses.dueUnderNewLeader(asOf, most);
  }

  @Override
  public boolean stillLost(TaskName task, long attempt) {
    return losses.stillLost(task, attempt, context.now());
  }

  @Override
  public boolean isComingBack(long winner) {
    return losses.isComingBack(winner, context.now());
  }

  @Override
  public boolean recovered(long winner) {
    return losses.recovered(winner);
  }

  @Override
  public boolean partsInReach() {
    return losses.partsInReach(context.now());
  }

  @Override
  public boolean baseLost() {
    return base.lost();
  }

  @Override
  public boolean awaitsWokenPcs() {
    return baseWait.waits();
  }

  @Override
  public List<String> awaitedHolders() {
    List<String> holders = losses.awaitedHolders();
    return holders.isEmpty() ? base.awaitedHolders() : holders;
  }

  @Override
  public String summary() {
    return losses.summary();
  }

  @Override
  public Predicate<Attempt> excused() {
    boolean anyLost = losses.anyNeeded();
    return each ->
        each.task.hasRange()
            && each.stage == Stage.FETCHING
            && (anyLost
                || !job.winners.mapsComplete(job.shuffle.bandOf(each.task.getRange()).getNumber()));
  }

  @Override
  public List<Attempt> stalled(Collection<Attempt> running, Predicate<Attempt> excused) {
    return stalledFetches.review(running, excused);
  }

  private double expectedBytes() {
    double mapped = job.winners.mapped();
    return mapped > 0
        ? job.history.shuffleBytes() / mapped
        : USUAL_EXPANSION * job.history.inputBytes();
  }

  private void changed(TaskName task) {
    if (task.hasRange()) {
      homes.invalidate();
    }
  }

  private void openListings() {
    if (job.shuffle.laidOut() && job.spec.getReducers() > 0) {
      job.shuffle
          .bands()
          .forEach(band -> listings.add(new BandListing(job, context, band, depots, this::reads)));
    }
  }

  private BandListing listing(int band) {
    if (band < 0 || band >= listings.size()) {
      throw new Refused(Refusal.Reason.NOT_FOUND, "the job has no band " + band);
    }
    return listings.get(band);
  }

  private void gathers(WorkerState reader, int range) {
    listing(job.shuffle.bandOf(range).getNumber()).addReader(reader);
  }

  private boolean reads(WorkerState worker) {
    return homes.isHome(worker)
        || worker.attempts.stream().anyMatch(each -> each.job == job.id() && each.task.hasRange());
  }

  /** These PCs answer, but pass no data. */
  private void doWithout(List<Session> failing) {
    if (!failing.isEmpty()) {
      losses.doubt(failing, context.now());
      shun(failing);
    }
  }

  private void shun(List<Session> peers) {
    crew.distrust(
        peers.stream().map(Session::name).collect(Collectors.toSet()),
        context.now() + StalledFetchDetector.DOUBT_MILLIS);
  }
}
