package org.deskfarm.core.jobs.layout;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.query.StageSources;

/** How much input a job's next map should have, going by what its earlier maps did. */
public final class MapSizer {
  /** Bigger maps make fewer objects and bigger pieces; smaller ones lose less to a departure. */
  private static final long LEAST_USUAL_BYTES = 64_000_000;

  /** So many maps for each slot let computing, copying and gathering overlap. */
  private static final int WAVES = 6;

  /** A peer's first map, and the job's last ones, are this much smaller than usual. */
  private static final int TAPER = 8;

  /** But no smaller than this part of the input, since every reader is told of every run. */
  private static final int MOST_SMALL_MAPS = 10_000;

  /** The last few hundred are smaller still, or idle slots would wait for one long map. */
  private static final int LAST_MAPS = 200;

  /** What kept state lacks is mapped in a few hundred: their runs are read on many nights. */
  private static final int MOST_SMALL_NEW_MAPS = 150;

  /** Of the columns that a query reads. */
  private static final long STAGE_BYTES = 500_000_000;

  private static final double LEAST_SHARE_READ = 0.25;
  private static final long LEAST_STAGE_BYTES = 2_000_000;

  private static final int COLD_SLOWDOWN = 3;
  private static final double LONGEST_SECONDS = 45;

  /** By then a first map that will take far longer can be told. */
  private static final long TELLING_MILLIS = 15_000;

  /** A shorter map costs the peers and the reduces more than its slot could have stood idle. */
  private static final double SHORTEST_SECONDS = 0.3;

  /** The part of a task's memory that one run can fill. */
  private static final double RUN_SHARE = 0.35;

  /** A job this young, with this little for each slot, is expected to be gone in a moment. */
  private static final long PASSING_MILLIS = 5_000;

  private static final long PASSING_BYTES_PER_SLOT = 64_000_000;

  // Until a sample or a map shows otherwise.
  private static final double USUAL_EXPANSION = 0.25;
  static final double USUAL_BYTES_PER_SECOND = 200e6;

  private final LoggedJob job;
  private final long stageBytes;
  private final SchedulerContext context;
  private final Map<Session, Integer> finishedOn = new HashMap<>();
  private final ShareSizer shares = new ShareSizer();
  private double sampledExpansion = USUAL_EXPANSION;
  private final long startedAt;
  private boolean sampled;
  private boolean slow;
  private long inputBytes;
  private long emittedBytes;
  private long millis;
  private long warmBytes;
  private long warmMillis;

  public MapSizer(LoggedJob job, SchedulerContext context) {
    this.job = job;
    this.context = context;
    startedAt = context.now();
    stageBytes =
        (long)
            (STAGE_BYTES
                / Math.max(
                    LEAST_SHARE_READ, StageSources.shareRead(job.spec.getProgram().getStage())));
  }

  public static long usualBytes(long inputBytes, int slots) {
    return Math.max(LEAST_USUAL_BYTES, inputBytes / WAVES / Math.max(1, slots));
  }

  public boolean passing() {
    return context.now() - startedAt < PASSING_MILLIS
        && job.history.inputBytes() <= PASSING_BYTES_PER_SLOT * context.slots();
  }

  /** Whether it passes while another job fills the office, so no slot or link would idle. */
  public boolean crowded() {
    return context.officeFull && passing();
  }

  public void sampled(double expansion) {
    sampledExpansion = expansion;
    sampled = true;
  }

  public boolean expansionKnown() {
    return sampled || inputBytes > 0;
  }

  /** Of any task. */
  public void finishedOn(Session peer) {
    finishedOn.merge(peer, 1, Integer::sum);
  }

  public boolean warm(Session peer) {
    return finishedOn.containsKey(peer);
  }

  public void mapFinished(Session peer, long weight, TaskOutput output, long runMillis) {
    shares.finished(output.getInputRecords(), runMillis);
    inputBytes += weight;
    emittedBytes += output.getEmittedBytes();
    millis += runMillis;
    if (warm(peer)) {
      warmBytes += weight;
      warmMillis += runMillis;
    }
  }

  /**
   * Until a map has finished, maps are sized by bytes alone. Returns those that prove too slow for
   * that. They are to be given up, and their splits are then handed out one by one.
   */
  public Set<TaskName> overlong(Collection<Attempt> attempts) {
    if (millis > 0 || job.spec.getMaps() > 0) {
      return Set.of();
    }
    Set<TaskName> overlong = new HashSet<>();
    for (Attempt map : attempts) {
      long spent = context.now() - map.stageSince;
      if (map.stage == Stage.COMPUTING
          && map.replaces == 0
          && !map.task.getSample()
          && map.task.getSplitsCount() > 1
          && map.weight <= LEAST_USUAL_BYTES
          && spent >= TELLING_MILLIS
          && map.fraction < spent / (2_000 * LONGEST_SECONDS)) {
        overlong.add(map.task);
      }
    }
    slow |= !overlong.isEmpty();
    return overlong;
  }

  /** Bytes of shuffle for each byte of input. */
  public double expansion() {
    return job.spec.getReducers() == 0
        ? 0
        : inputBytes == 0 ? sampledExpansion : (double) emittedBytes / inputBytes;
  }

  /**
   * What one slot maps in a second. A peer's first map runs in a cold worker, and doesn't count.
   */
  public double bytesPerSecond() {
    return warmMillis == 0 ? USUAL_BYTES_PER_SECOND : 1000.0 * warmBytes / warmMillis;
  }

  /** A smaller map would be news to every reader, for little progress. */
  public long leastBytes(Backlog backlog) {
    return Math.min(
        backlog.totalWeight() / MOST_SMALL_MAPS, backlog.newWeight() / MOST_SMALL_NEW_MAPS);
  }

  /**
   * A query reads few of a table's columns, and each of its maps builds the broadcasts' hash tables
   * anew. So it gets as few whole waves as it can.
   */
  private long ofStage(Backlog backlog) {
    long each = backlog.totalWeight() / Math.max(1, context.slots());
    double most = (double) Math.max(Math.max(stageBytes, each / WAVES), leastBytes(backlog));
    most = millis > 0 ? Math.min(most, LONGEST_SECONDS * 1000 * inputBytes / millis) : most;
    return (long)
        Math.min(most, Math.max(LEAST_STAGE_BYTES, each / Math.max(1, Math.ceil(each / most))));
  }

  /** For a map that is wanted within so many seconds, as far as it can be made small. */
  public long promptBytes(Backlog backlog, double seconds) {
    double smallest = Math.max(LEAST_USUAL_BYTES, leastBytes(backlog) / TAPER);
    return (long) Math.max(smallest, seconds * bytesPerSecond() / 2);
  }

  /** For a map that keeps the bands in this mask. */
  public long bytes(Session peer, Backlog backlog, int mask) {
    double share = job.shuffle.share(mask);
    if (job.spec.getProgram().getShares() > 0) {
      return shares.next(backlog.size(), context.slots()) * backlog.meanWeight();
    } else if (job.spec.getMaps() > 0) {
      // Other maps read the same splits for the other bands, and they count too.
      long readings = Math.round((double) job.shuffle.bands().size() / Integer.bitCount(mask));
      return readings * backlog.totalWeight() / job.spec.getMaps();
    } else if (slow && millis == 0) {
      return 1;
    }
    if (job.spec.getProgram().hasStage()) {
      return ofStage(backlog);
    }
    // A map that keeps one floor's band has a twin on another floor, so only half the slots share.
    int slots = Math.max(1, share < 1 ? context.slots() / 2 : context.slots());
    double least = leastBytes(backlog);
    double usual = Math.max(least, (double) usualBytes(backlog.newWeight(), slots));
    double fits = RUN_SHARE * job.spec.getProgram().getMemoryBytes() / (expansion() * share);
    usual = fits > 0 ? Math.min(usual, fits) : usual;
    usual = millis > 0 ? Math.min(usual, LONGEST_SECONDS * 1000 * inputBytes / millis) : usual;
    double first = Math.max(usual / TAPER, (double) LEAST_USUAL_BYTES / COLD_SLOWDOWN);
    double grown = first * StrictMath.pow(COLD_SLOWDOWN, finishedOn.getOrDefault(peer, 0));
    double pending =
        Tasks.bands(job.shuffle.allBands()).mapToLong(backlog::pendingWeight).average().orElse(0);
    // Maps shrink as the backlog does, so that every slot has work until the end.
    double last = Math.max(usual / TAPER, pending / (3.0 * slots));
    last = millis > 0 ? Math.max(last, SHORTEST_SECONDS * 1000 * inputBytes / millis) : last;
    least = Math.min(least, pending / LAST_MAPS);
    // First maps of one size would all end together, and leave the links idle between their waves.
    least *= warm(peer) ? 1 : context.loop.random().nextDouble(1.0 / TAPER, 1);
    // Each map of a slice reads its whole chunk, from the same few holders.
    least = crowded() ? Math.max(least, ChunkCutter.DEFAULT_CHUNK_SIZE) : least;
    return (long) Math.min(usual, Math.max(least, Math.min(grown, last)));
  }
}
