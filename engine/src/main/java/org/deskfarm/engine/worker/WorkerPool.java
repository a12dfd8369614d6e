package org.deskfarm.engine.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.format.wire.Task;
import org.jspecify.annotations.Nullable;

/** Decides which worker a task runs in, and when a worker is let go. */
final class WorkerPool {
  /** A worker and what it has been used for. Guarded by the pool. */
  static final class Member {
    final WorkerProcess process;
    private final Set<List<String>> unpackedCode = new HashSet<>();

    /** Null in a spare, which has seen nobody's code or keys. */
    private @Nullable Tenant tenant;

    /** It runs one task at a time. */
    private boolean exclusive;

    /** It serves direct queries, whose tasks have no job. */
    private boolean direct;

    private boolean retired;
    private int tasks;
    private long lastUsedNanos = System.nanoTime();
    private volatile boolean wasShared;

    private Member(WorkerProcess process) {
      this.process = process;
    }

    /**
     * Whether two tasks have run in it at once since it was last idle, so that its death can't be
     * laid on one.
     */
    boolean wasShared() {
      return wasShared;
    }
  }

  /** A worker keeps the files that it unpacked, so it is replaced after this many sets. */
  private static final int MAX_UNPACKED = 32;

  /** A spare's heap suits jobs whose memory cap is at most this. */
  private static final long SPARE_TASK_BYTES = 2L << 30;

  /**
   * They are small, and are counted apart, so that they and jobs' workers don't evict each other.
   */
  private static final int MOST_IDLE_DIRECT = 8;

  private final Launcher launcher;
  private final Path folder;
  private final int slots;
  private final Duration idleLimit;
  private final List<Member> members = new ArrayList<>();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name("workers").factory());

  /** The workers that may have copies of stored files, alive or not, each with its one job. */
  private final Map<Member, Long> withCopies = new ConcurrentHashMap<>();

  private boolean sweepScheduled;
  private boolean closed;

  WorkerPool(Launcher launcher, Path folder, int slots, Duration idleLimit) {
    this.launcher = launcher;
    this.folder = folder;
    this.slots = slots;
    this.idleLimit = idleLimit;
  }

  /** A worker for the task; if {@code alone}, one that runs nothing else meanwhile. */
  synchronized Member acquire(Task task, boolean alone) throws IOException {
    Member member = find(task, alone);
    member.wasShared = member.tasks > 0;
    member.tasks++;
    member.unpackedCode.add(Tenant.code(task));
    if (Tenant.shipsCopies(task)) {
      withCopies.put(member, task.getJob());
    }
    member.retired |= member.unpackedCode.size() >= MAX_UNPACKED;
    return member;
  }

  /** A worker that is not {@code reusable} ends as soon as its other tasks have. */
  synchronized void release(Member member, boolean reusable) {
    member.tasks--;
    member.retired |= !reusable;
    member.lastUsedNanos = System.nanoTime();
    sweep();
  }

  /** Starts the worker that the task will need, unless it can follow a task that is running. */
  synchronized void warm(Task task, boolean alone) throws IOException {
    Tenant tenant = Tenant.of(task, launcher);
    long busy =
        members.stream()
            .filter(member -> member.exclusive && member.tasks > 0 && tenant.equals(member.tenant))
            .count();
    if (!alone || busy < slots) {
      find(task, alone).lastUsedNanos = System.nanoTime();
    }
    sweep();
  }

  /** Starts a spare, unless there is a worker of any kind, or a worker must know its owner. */
  synchronized void warm() throws IOException {
    if (members.stream().allMatch(member -> member.direct) && !launcher.keepsApart()) {
      start("", slots, SPARE_TASK_BYTES);
    }
    for (Member member : members) {
      if (member.tenant == null) {
        member.lastUsedNanos = System.nanoTime();
      }
    }
    sweep();
  }

  /** Has the workers that keep a job's copies of stored files end with their tasks. */
  void forget(long job) {
    if (withCopies.containsValue(job)) {
      Thread.startVirtualThread(() -> retire(job));
    }
  }

  private synchronized void retire(long job) {
    withCopies.forEach((member, its) -> member.retired |= its == job);
    sweep();
  }

  /** It waits for no lock, since a peer's loop asks. */
  int withCopies() {
    withCopies.keySet().removeIf(member -> member.process.isCleanedUp());
    return withCopies.size();
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** Kills every worker, and returns them. */
  synchronized List<WorkerProcess> close() {
    closed = true;
    timer.shutdownNow();
    List<WorkerProcess> processes = members.stream().map(member -> member.process).toList();
    processes.forEach(WorkerProcess::kill);
    members.clear();
    return processes;
  }

  private Member find(Task task, boolean alone) throws IOException {
    members.removeIf(member -> !member.process.isAlive());
    Tenant tenant = Tenant.of(task, launcher);
    Member spare = null;
    for (Member member : members) {
      if (tenant.equals(member.tenant)
          && !member.retired
          && member.exclusive == alone
          && (!alone || member.tasks == 0)) {
        return member;
      } else if (member.tenant == null && tenant.memoryBytes() <= SPARE_TASK_BYTES) {
        spare = member;
      }
    }
    Member member =
        spare != null ? spare : start(tenant.owner(), alone ? 1 : slots, tenant.memoryBytes());
    member.tenant = tenant;
    member.exclusive = alone;
    member.direct = task.getJob() < 0;
    return member;
  }

  private Member start(String owner, int tasks, long taskBytes) throws IOException {
    if (closed) {
      throw new IOException("the peer is stopping");
    }
    Set<String> owners = new HashSet<>(Set.of(owner));
    for (Member other : members) {
      owners.add(other.tenant == null ? owner : other.tenant.owner());
    }
    launcher.removeEmptyPartsExcept(owners);
    Member member =
        new Member(
            WorkerProcess.start(
                launcher.forOwner(owner), launcher.partOf(folder, owner), tasks, taskBytes));
    members.add(member);
    return member;
  }

  /** Ends idle workers that are retired, have waited long, or are too many: oldest first. */
  private void sweep() {
    long now = System.nanoTime();
    List<Member> idle = new ArrayList<>(members);
    idle.removeIf(member -> member.tasks > 0);
    idle.sort(Comparator.comparingLong(member -> now - member.lastUsedNanos));
    int kept = 0;
    int keptDirect = 0;
    for (Member member : idle) {
      boolean expired = now - member.lastUsedNanos >= idleLimit.toNanos();
      boolean tooMany = member.direct ? keptDirect == MOST_IDLE_DIRECT : kept - keptDirect > slots;
      if (member.retired || expired || !member.process.isAlive() || tooMany) {
        member.process.kill();
        members.remove(member);
      } else {
        kept++;
        keptDirect += member.direct ? 1 : 0;
      }
    }
    if (kept > 0 && !sweepScheduled) {
      sweepScheduled = true;
      var _ = timer.schedule(this::sweepOnTimer, idleLimit.toMillis() / 8, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized void sweepOnTimer() {
    sweepScheduled = false;
    sweep();
  }
}
