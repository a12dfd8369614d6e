package org.deskfarm.core.jobs.state;

import java.util.stream.IntStream;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.format.wire.LeftFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.format.wire.WrittenFile;

/** About how much of a seat's memory a job takes besides its frozen input and its history. */
public final class JobWeight {
  /**
   * For the leader's index of where pending splits are, which gives way to the winners' lists of
   * splits and their hashes as the maps finish.
   */
  private static final int SPLIT = 36;

  /** An incremental job has a hash for each split from its start, as have its snapshots. */
  private static final int KEPT_SPLIT = 12;

  private static final int KEPT_FILE = 40;

  /** Parsed, and as the leader lists its runs. */
  private static final int WINNER = 800;

  /** A folder, and its file's name. */
  private static final int PARTITION = 350;

  private static final int USUAL_WINNER_BYTES = 120;

  /** A job that leaves its maps to the scheduler seldom has more. */
  private static final int USUAL_MOST_MAPS = 10_000;

  private static final long ORDERS_BYTES = 64_000_000;

  private JobWeight() {}

  /** From its admission on. */
  public static long waiting(SubmitJob spec, JobInput splits) {
    long kept = splits.exactCount() * KEPT_SPLIT + (long) splits.files().count() * KEPT_FILE;
    return Footprint.ofMessage(spec.getSerializedSize()) + (spec.hasIncremental() ? kept : 0);
  }

  /** What it is expected to add from its first task to its commit. */
  public static long work(SubmitJob spec, JobInput splits, int slots) {
    long count = splits.exactCount();
    long asked = spec.getMaps() > 0 ? spec.getMaps() : USUAL_MOST_MAPS;
    long maps = spec.getMapPerSplit() ? count : Math.min(count, asked);
    long tasks = maps + spec.getReducers();
    long columns = spec.getOutputColumnsList().stream().mapToLong(name -> name.length() + 2).sum();
    // A slot has one order in hand and one ahead.
    long orders =
        Math.min(Math.min(tasks, 2L * slots), mostOrdersOnTheWay(spec))
            * spec.getProgram().getSerializedSize();
    return Footprint.ofWork(
        Math.max(count, splits.files().chunks()) * SPLIT
            + winners(spec, tasks * (WINNER + Footprint.ofMessage(USUAL_WINNER_BYTES)))
            + Footprint.ofFiles(spec.getReducers() == 0 ? maps : spec.getReducers(), columns)
            + (spec.hasIncremental() ? Footprint.ofMessage(keptPaths(splits.files())) : 0)
            + orders);
  }

  /** All that a job takes once it has begun, with its frozen input. */
  public static long whole(LoggedJob job, int slots) {
    return Footprint.ofJob(job.splits.files())
        + waiting(job.spec, job.splits)
        + Math.max(work(job.spec, job.splits, slots), done(job));
  }

  /** Each order carries the program, and is in the leader's memory until its peer has it. */
  public static long mostOrdersOnTheWay(SubmitJob spec) {
    return Math.ceilDiv(ORDERS_BYTES, Math.max(1, spec.getProgram().getSerializedSize()));
  }

  /** What its finished tasks have added in fact. */
  public static long done(LoggedJob job) {
    return Footprint.ofWork(winners(job.spec, job.winners.weight()));
  }

  /** With the files that it has named, which are there beside it at the commit. */
  static long of(Winner winner) {
    long weight = WINNER + Footprint.ofMessage(winner.getSerializedSize());
    for (LeftFile file : winner.getOutput().getFilesList()) {
      weight += Footprint.ofFiles(1, 0) + Footprint.ofName(file.getName().length());
    }
    for (WrittenFile file : winner.getOutput().getWrittenList()) {
      weight += Footprint.ofFiles(1, file.getSerializedSize()) + PARTITION;
    }
    return weight;
  }

  /** The commit copies them into the kept state. */
  private static long winners(SubmitJob spec, long bytes) {
    return spec.hasIncremental() ? 2 * bytes : bytes;
  }

  private static long keptPaths(FileList files) {
    return IntStream.range(0, files.count())
        .mapToLong(i -> KEPT_FILE + files.path(i).length())
        .sum();
  }
}
