package org.deskfarm.engine.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.job.JavaTasks;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.engine.stream.StreamingTasks;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Finds a task's code, and runs it as Java or as scripts. Serves one {@link Tenant}. */
final class TaskRunner {
  private final Path workingFolder;
  private final UnpackedCode code;

  /** Tasks that run at once have a loader each, so they never race on a static field. */
  private final Deque<JobLoader> idleLoaders = new ConcurrentLinkedDeque<>();

  private boolean workingFolderFilled;

  TaskRunner(Path workingFolder) {
    this.workingFolder = workingFolder;
    code = new UnpackedCode(workingFolder);
  }

  TaskOutput run(Workload workload, TaskContext context, LogTail log)
      throws IOException, InterruptedException {
    Path shipped = code.folder(workload, context);
    return workload.getTask().getProgram().hasJava()
        ? runJava(workload, shipped, context)
        : StreamingTasks.run(workload, shipped, context, log);
  }

  private TaskOutput runJava(Workload workload, Path shipped, TaskContext context)
      throws IOException {
    fillWorkingFolder(shipped);
    JobLoader loader = idleLoaders.poll();
    if (loader == null) {
      loader = JobLoader.over(shipped, workload.getTask().getShippedList());
    }
    Thread.currentThread().setContextClassLoader(loader);
    boolean finished = false;
    try {
      TaskOutput output = JavaTasks.run(workload, loader, context);
      finished = true;
      return output;
    } finally {
      Thread.currentThread().setContextClassLoader(null);
      // What half a task left in a static field must not reach the next task's answer.
      if (finished || !loader.mayHoldState()) {
        idleLoaders.push(loader);
      } else {
        loader.close();
      }
    }
  }

  private synchronized void fillWorkingFolder(Path shipped) throws IOException {
    if (!workingFolderFilled) {
      ShippedFiles.provide(shipped, workingFolder);
      workingFolderFilled = true;
    }
  }
}
