package org.deskfarm.engine.job;

import java.io.IOException;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Output;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.table.UnspelledText;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** A task's part of the job's output. */
sealed class PartOutput extends Output permits SharedOutput {
  private final PartWriter part;
  private final TaskContext context;

  /** The job's code lies between a failure and the task's end, and might swallow it. */
  private @Nullable RuntimeException failure;

  PartOutput(Workload workload, TaskContext context) {
    part = new PartWriter(workload);
    this.context = context;
    holdNumbers(true);
  }

  static PartOutput of(Workload workload, TaskContext context) {
    return mayHaveThreads(workload)
        ? new SharedOutput(workload, context)
        : new PartOutput(workload, context);
  }

  static boolean mayHaveThreads(Workload workload) {
    return !workload.getTask().getProgram().getJava().getSelfContained();
  }

  /** A line has been begun that will never be ended. */
  @Override
  protected void refused(BadRecordException cause) {
    failure = new TaskException(Blame.INPUT, "The job's output: " + cause.getMessage(), cause);
  }

  /** A slow task may take longer than its time-out to fill the buffer. */
  @Override
  protected void afterLine() {
    context.alive();
  }

  @Override
  protected void deliver(byte[] bytes, int offset, int length) {
    try {
      if (failure == null) {
        part.write(bytes, offset, length);
        holdNumbers(part.takesUnspelled());
        context.alive();
        return;
      }
    } catch (IOException e) {
      failure = TaskException.of(e);
    } catch (RuntimeException e) {
      failure = e;
    }
    throw failure;
  }

  @Override
  protected boolean deliverUnspelled(
      byte[] text, int length, long[] numbers, int[] places, int count) {
    try {
      if (failure == null) {
        context.alive();
        return part.write(new UnspelledText(text, length, numbers, places, count, DIGITS_BITS));
      }
    } catch (RuntimeException e) {
      failure = e;
    }
    throw failure;
  }

  TaskOutput.Builder finish() {
    flush();
    try {
      return part.withMisfits(TaskOutput.newBuilder().addAllChunks(part.finish()))
          .setWholeLines(part.wholeLines())
          .setLinesDigest(part.linesDigest())
          .setOutputRecords(lines());
    } catch (IOException e) {
      throw TaskException.of(e);
    }
  }
}
