package org.deskfarm.peer.tasks;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.deskfarm.core.node.Sensors;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.node.Work;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ReadGathered;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.Task;
import org.deskfarm.net.PooledThread;

/** Carries out the leader's orders about jobs, each attempt on a thread of its own. */
public final class TaskHost implements Work {
  private static final Duration RECENT = Duration.ofMinutes(2);

  private final Tools tools;
  private final PcSensors sensors;
  private final Map<Long, PooledThread> attempts = new HashMap<>();
  private final Map<Long, JobSpace> jobs = new ConcurrentHashMap<>();

  /** Deletes whatever an earlier process left in the scratch space. */
  public TaskHost(Tools tools, PcSensors sensors) {
    this.sensors = sensors;
    tools.workers().onUsage(sensors::used);
    tools.storage().countUnpackedCopiesWith(tools.workers()::withCopies);
    this.tools = tools;
    // Each attempt changes the folder. If the last was recent, its job is probably still running.
    long idleMillis = System.currentTimeMillis() - tools.scratch().toFile().lastModified();
    // Before any worker starts: a confined one is let into this very folder, not a later namesake.
    Folders.delete(tools.scratch());
    if (idleMillis < RECENT.toMillis()) {
      tools.workers().warm();
    }
  }

  @Override
  public void start(StartAttempt order, TaskSlots.Ticket ticket) {
    Task task = order.getTask();
    ticket.waiting(tools.workers().mostlyWaits(task.getJob()));
    var attempt = new AttemptRun(ticket.withBoundaries(order), ticket, space(task.getJob()), tools);
    attempts.put(task.getAttempt(), PooledThread.start(attempt));
  }

  @Override
  public void stop(long attempt) {
    PooledThread thread = attempts.remove(attempt);
    if (thread != null) {
      thread.interrupt();
    }
  }

  @Override
  public void gather(Gather order) {
    space(order.getJob()).gather(order);
  }

  /** What this peer has of a range. Any thread may ask. */
  public List<Extent> gathered(ReadGathered request) {
    JobSpace space = jobs.get(request.getJob());
    return space == null ? List.of() : space.gathered(request.getRange());
  }

  @Override
  public void listed(RunListing news) {
    space(news.getJob()).gathering(news.getBand()).heard(news);
  }

  @Override
  public void keep(ListPages pages) {
    tools.transfers().chooser().lists.keep(pages);
  }

  @Override
  public void forget(long job) {
    tools.transfers().chooser().forget(job);
    tools.workers().forget(job);
    JobSpace space = jobs.remove(job);
    if (space != null) {
      space.close();
    }
  }

  @Override
  public Sensors sensors() {
    return sensors;
  }

  private JobSpace space(long job) {
    return jobs.computeIfAbsent(job, _ -> new JobSpace(job, tools));
  }
}
