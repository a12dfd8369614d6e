package org.deskfarm.engine.job;

import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** The output of a job that may have threads. They write whole lines, one after another. */
final class SharedOutput extends PartOutput {
  private final Turn turn = new Turn();

  SharedOutput(Workload workload, TaskContext context) {
    super(workload, context);
  }

  @Override
  protected void beforeWriting() {
    turn.take();
  }

  @Override
  protected void afterLine() {
    turn.giveBack();
    super.afterLine();
  }

  @Override
  TaskOutput.Builder finish() {
    turn.takeForGood();
    return super.finish();
  }
}
