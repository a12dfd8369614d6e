package org.deskfarm.core.jobs.shuffle;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Winners;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.MissedRuns;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.TaskName;

/**
 * One job's shuffle under one leader, as its scheduler sees it. The scheduler decides what runs
 * where. The exchange decides where outputs lie, how readers find them, and when one is lost.
 *
 * <p>The contract for retries:
 *
 * <ul>
 *   <li>Any number of attempts may run one task, at once or in turn, under any leaders. Each writes
 *       objects of its own, and reports only once every one has three synced copies.
 *   <li>The log alone says whose output counts, and the exchange hears of that as a {@link
 *       Winners.Listener}. It never deletes or starts anything.
 *   <li>A reduce waits until it has a piece of every winning run, and reports a digest of those
 *       that it read. {@link Winners} refuses it if they were others. So an exchange that is late
 *       or wrong costs time, and never the answer.
 *   <li>A finished task runs again only when {@link #lost} names it. That attempt is ordered only
 *       if the output is {@link #stillLost}, and is dropped once it has {@link #recovered}.
 *   <li>The log has the depots and the homes. The next leader opens another exchange from that and
 *       from what peers say as they join, while they go on writing and gathering.
 * </ul>
 */
public interface RunExchange extends Winners.Listener {
  /** What the exchange needs of the scheduler. */
  interface Crew {
    /** Whether the job takes this peer's word that it can't fetch something. */
    boolean trusted(String peer, long now);

    /** These peers are to lose their attempts, and get no others until then. */
    void distrust(Collection<String> peers, long until);
  }

  static RunExchange open(
      LoggedJob job, SchedulerContext context, Bands bands, RangeSizes sizes, Crew crew) {
    return new GatheredExchange(job, context, bands, sizes, crew);
  }

  /** The log has the job's ranges and bands. */
  void laidOut();

  /** The log has moved a band to another zone. */
  void bandMoved();

  /** The job is over. */
  void close();

  /**
   * By band, the floors on which a peer's maps are to store their runs. Call it before each order
   * of maps: it also sends the peer whatever else it needs to store them.
   */
  List<String> placeFor(WorkerState writer);

  /** Where the ranges are best reduced. */
  Homes homes();

  /** Call it before each order of a reduce: it sends the peer what it needs to find the runs. */
  void reducing(Attempt reduce);

  /** For a reader that no keeper of a list has answered. */
  ListPages read(ReadList request);

  void missed(String reader, MissedRuns runs);

  /** Tells readers what is due. Call it in every tick, after those of all jobs. */
  void publish();

  /** The same, once the log has judged an attempt, since every reduce waits for the last map. */
  void judged();

  void joined(WorkerState worker);

  /** A joining peer has these ranges' pieces from an earlier session. */
  void gathered(WorkerState worker, Gather gather);

  /** The job's pending maps have {@code slackMillis} to run. */
  void left(WorkerState worker, long slackMillis);

  /** Of any peer, whether or not it has slots. */
  void holderLeft(Session peer);

  /** The attempt has told of its progress. */
  void advanced(Attempt attempt);

  /** Its result is about to be logged. {@code running} are all the job's attempts. */
  void succeeded(Attempt attempt, AttemptDone done, Collection<Attempt> running);

  /** It could not fetch its input. */
  void gaveUp(Attempt attempt);

  /**
   * Looks again at which outputs are in reach. Call it in every tick.
   *
   * @param blind nobody can be blamed for the time since the last, as when the leader was paused
   * @param slackMillis how long the job's pending maps have yet to run
   */
  void review(boolean blind, long slackMillis);

  /** The first so many finished tasks that must run again, by what was known at {@code asOf}. */
  List<TaskName> lost(long asOf, int most);

  /** Whether this attempt is the task's winner, and its output is out of reach. */
  boolean stillLost(TaskName task, long attempt);

  /** Whether a holder of this winner's lost output is back, and will count in a moment. */
  boolean isComingBack(long winner);

  /** Whether this winner's output is in reach again, and no reader lacks it. */
  boolean recovered(long winner);

  /** Whether every part of the job's output can be read. One that can't is soon {@link #lost}. */
  boolean partsInReach();

  /** Whether the job must give up its kept base, and map everything. */
  boolean baseLost();

  /** Whether reduces and reruns wait for holders of the kept base that are being woken. */
  boolean awaitsWokenPcs();

  /** For people: some of the absent PCs whose copies the job is waiting for. */
  List<String> awaitedHolders();

  /** For the debug log. */
  String summary();

  /** The reduces that wait for input which no other attempt could get either. */
  Predicate<Attempt> excused();

  /** Those of the job's attempts whose transfers stand still, and that must make way for others. */
  List<Attempt> stalled(Collection<Attempt> running, Predicate<Attempt> excused);
}
