package org.deskfarm.lab.office;

import java.time.Duration;
import java.util.List;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TimePassed;
import org.deskfarm.lab.local.Trace;

/**
 * An office to be modelled, and what is asked of it. docs/office-model.md has the assumptions.
 *
 * @param trace more comings and goings, timed from the start of the first job
 * @param dataBytes the history, before compression
 * @param chunks how many modelled chunks stand for the history, at most
 */
public record Scenario(
    Hardware hardware,
    Routine routine,
    Trace trace,
    Policy policy,
    long dataBytes,
    int chunks,
    Job job,
    int nights,
    long seed,
    OfficePolicy rules) {
  /** With the default policy. */
  public Scenario(
      Hardware hardware,
      Routine routine,
      Trace trace,
      Policy policy,
      long dataBytes,
      int chunks,
      Job job,
      int nights,
      long seed) {
    this(hardware, routine, trace, policy, dataBytes, chunks, job, nights, seed, OfficePolicy.NONE);
  }

  /** Who takes a PC away, and when. */
  public enum Routine {
    /** Mostly the same 30% leave at 17:00. */
    SAME,
    /** A fresh 30% leave at 17:00 each day. */
    ANY,
    /** As {@link #SAME}, and three quarters of the PCs are in use through the working day. */
    BUSY,
    /** As {@link #BUSY}, but 54% are off at night, and the sites empty an hour apart. */
    COMPANY,
    /** Nobody ever leaves, as on a benchmark's bed. */
    CALM
  }

  /** How the data is kept. */
  public enum Policy {
    DESKFARM,
    /** The product's placement and repair of three copies, with no parity and no moves. */
    COPIES,
    /** Three copies, made up 630 s after a holder leaves, and trimmed when it returns. */
    HDFS,
    /** Three copies present, made up at once. Those that return are kept. */
    CARBONITE
  }

  /** How ready the PCs are when the job comes. */
  public enum Start {
    /** They have no worker. */
    COLD,
    /** Each has a spare worker, as it does just after a put. */
    SPARE,
    /** The same job has just run, once. */
    WARM
  }

  /**
   * The nightly job.
   *
   * @param readBytes how much of the newest claims it reads
   * @param maps how many it asks for, or 0; likewise {@code reducers}
   * @param incremental whether it keeps its work, and maps only each day's new claims
   * @param leaderKills how far into a job at full size its leader is killed
   */
  public record Job(
      long readBytes,
      double cpuSecondsPerGigabyte,
      Start start,
      int maps,
      int reducers,
      boolean incremental,
      boolean pure,
      List<Duration> leaderKills) {
    public Job(
        long readBytes,
        double cpuSecondsPerGigabyte,
        Start start,
        int maps,
        int reducers,
        boolean incremental,
        boolean pure) {
      this(readBytes, cpuSecondsPerGigabyte, start, maps, reducers, incremental, pure, List.of());
    }

    public Job(
        long readBytes,
        double cpuSecondsPerGigabyte,
        Start start,
        int maps,
        int reducers,
        boolean incremental) {
      this(readBytes, cpuSecondsPerGigabyte, start, maps, reducers, incremental, true);
    }

    public Job(long readBytes, double cpuSecondsPerGigabyte, Start start, int maps, int reducers) {
      this(readBytes, cpuSecondsPerGigabyte, start, maps, reducers, false);
    }
  }

  /** Measured on generated claims. */
  static final double COMPRESSION = 4.2;

  static final long REAL_CHUNK_BYTES = (long) (ChunkCutter.DEFAULT_CHUNK_SIZE / COMPRESSION);

  /** A write that would fill a whole parity group is modelled with enough chunks to do so. */
  private static final int FEWEST_CHUNKS = 32;

  public Scenario withNights(int count) {
    return new Scenario(
        hardware, routine, trace, policy, dataBytes, chunks, job, count, seed, rules);
  }

  /** With fewer PCs, each of which has as much of the data and of the links. */
  Scenario shrunkTo(int peers) {
    double share = (double) peers / hardware.peers();
    var smallJob =
        new Job(
            (long) Math.ceil(share * job.readBytes),
            job.cpuSecondsPerGigabyte,
            job.start,
            (int) Math.ceil(share * job.maps),
            (int) Math.ceil(share * job.reducers),
            job.incremental,
            job.pure,
            job.leaderKills);
    return new Scenario(
        hardware.shrunkTo(peers),
        routine,
        trace,
        policy,
        (long) Math.ceil(share * dataBytes),
        (int) Math.ceil(share * chunks),
        smallJob,
        nights,
        seed,
        rules);
  }

  /** An office that wakes PCs is taken to have done so for a night, before its history is put. */
  public static StoreRecord.Builder wakingSeen() {
    return StoreRecord.newBuilder().setTimePassed(TimePassed.newBuilder().setWakingSeen(true));
  }

  /** Whether it has habits for the store to learn. A trace is timed from the first job. */
  public boolean learns() {
    return routine != Routine.CALM && trace.steps().isEmpty();
  }

  /** Three copies of the compressed history must fit on the disks. */
  public boolean fits() {
    return 3.0 * storedHistoryBytes() < hardware.roomBytes();
  }

  /** The nightly recipe keeps a week's outputs, and the trash has three more. */
  int outputsKept() {
    return routine == Routine.COMPANY ? 7 : 1;
  }

  /**
   * How many of those a company has when a night begins, with the trash. Others start with none.
   */
  public int earlierOutputs() {
    return routine == Routine.COMPANY ? outputsKept() + 2 : 0;
  }

  long storedHistoryBytes() {
    return (long) (dataBytes / COMPRESSION);
  }

  /** 50 GB before compression, for a history of 60 TB. */
  long storedDailyBytes() {
    return storedHistoryBytes() / 1_200;
  }

  /** The stored size of a modelled chunk of the history. */
  long chunkBytes() {
    return Math.max(REAL_CHUNK_BYTES, storedHistoryBytes() / chunks);
  }

  /** How many modelled chunks a write of this stored size is cut into. */
  int chunksIn(long bytes) {
    long real = Math.max(1, Math.ceilDiv(bytes, REAL_CHUNK_BYTES));
    return (int) Math.max(bytes / chunkBytes(), Math.min(real, FEWEST_CHUNKS));
  }

  long chunkBytesIn(long bytes) {
    return Math.max(1, bytes / chunksIn(bytes));
  }
}
