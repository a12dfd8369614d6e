package org.deskfarm.engine.stream;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Runs one task of a Streaming job. */
public final class StreamingTasks {
  private StreamingTasks() {}

  public static TaskOutput run(Workload workload, Path shipped, TaskContext context, LogTail log)
      throws IOException {
    throw new UnsupportedOperationException("Streaming tasks");
  }
}
