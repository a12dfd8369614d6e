package org.deskfarm.cli.jobs;

import java.util.List;
import org.deskfarm.cli.text.ProgressLine;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Jobs;
import org.deskfarm.format.wire.JobStatus;

/** Tells the user how a job is doing while a command waits for it. */
public final class JobWatch implements Jobs.Watcher, AutoCloseable {
  private final Terminal terminal;
  private final ProgressLine line;
  private List<String> awaitedPeers = List.of();
  private boolean stalled;
  private boolean outOfTouch;
  private boolean late;
  private boolean warned;
  private boolean stepwise;

  public JobWatch(Terminal terminal) {
    this.terminal = terminal;
    this.line = new ProgressLine(terminal);
  }

  @Override
  public void running(JobStatus job) {
    if (outOfTouch) {
      terminal.message("job " + job.getJob() + ": the coordinator answers again");
      outOfTouch = false;
    }
    List<String> absent = job.getStall().getAbsentPeersList();
    if (job.hasStall() && !(stalled && absent.equals(awaitedPeers))) {
      terminal.message("job " + job.getJob() + " is " + JobText.stall(job.getStall()));
    } else if (stalled && !job.hasStall()) {
      terminal.message("job " + job.getJob() + " is moving again");
    }
    if (job.getLate() && !late) {
      terminal.message("job " + job.getJob() + " is set to miss its deadline; it goes on");
      late = true;
    }
    if (!job.getWarning().isEmpty() && !warned) {
      terminal.message("job " + job.getJob() + ": " + job.getWarning());
      warned = true;
    }
    if (job.getQuery().getStepwise() && !stepwise) {
      terminal.message("job " + job.getJob() + ": " + JobText.STEPWISE);
    }
    stepwise = job.getQuery().getStepwise();
    stalled = job.hasStall();
    awaitedPeers = absent;
    line.update(() -> JobText.progress(job));
  }

  @Override
  public void outOfTouch(String cause) {
    if (!outOfTouch) {
      terminal.message("still waiting: " + cause);
      outOfTouch = true;
    }
  }

  @Override
  public void close() {
    line.close();
  }
}
