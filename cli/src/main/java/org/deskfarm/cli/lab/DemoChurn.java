package org.deskfarm.cli.lab;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Jobs;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.lab.local.LocalCluster;

/**
 * Harms two peers while it watches a job, for good. It goes by the job's progress and not by the
 * clock, so that the blows land during the job on a fast machine and on a slow one.
 */
final class DemoChurn implements Jobs.Watcher, AutoCloseable {
  private final Terminal terminal;
  private final JobWatch watch;
  private final LocalCluster cluster;
  private final int leader;
  private final List<String> events = new ArrayList<>();

  DemoChurn(Terminal terminal, LocalCluster cluster, String leader) {
    this.terminal = terminal;
    this.watch = new JobWatch(terminal);
    this.cluster = cluster;
    this.leader = Integer.parseInt(leader);
  }

  @Override
  public void running(JobStatus job) throws IOException, InterruptedException {
    watch.running(job);
    if (events.isEmpty() && job.getRunningAttempts() > 0) {
      // The leader goes first, so that a quick job can't end between the two.
      cluster.peer(leader).crash();
      note("peer " + leader + " (the leader) killed", job);
      int sleeper = (leader + 1) % cluster.size();
      cluster.peer(sleeper).sleep();
      note("peer " + sleeper + " frozen", job);
    }
  }

  private void note(String event, JobStatus job) {
    events.add(event + " at " + Units.percent(job.getProgress()));
    terminal.message("  " + events.getLast());
  }

  String summary() {
    return events.isEmpty() ? "none: the job was over first" : String.join("; ", events);
  }

  @Override
  public void outOfTouch(String cause) {
    watch.outOfTouch(cause);
  }

  @Override
  public void close() {
    watch.close();
  }
}
