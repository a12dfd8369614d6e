package org.deskfarm.engine.isolation;

import java.io.IOException;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.shipped.OwnCopies;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Task;

/**
 * Gives each of a worker's Java tasks a fresh copy of all that its code can {@link Reach}.
 * journal/isolating-tasks.md has the alternatives and their costs.
 */
public final class Isolator {
  /** The jars of one folder of shipped files. */
  private record Loaded(JobCode code, Loaders loaders) {}

  private final Path workingFolder;
  private final Map<Path, Loaded> loaded = new HashMap<>();
  private boolean adoptsOrphans;
  private volatile boolean spent;

  public Isolator(Path workingFolder) {
    this.workingFolder = workingFolder;
  }

  /** Calls {@code body} on this thread. A task that is not self-contained must be the only one. */
  public <T> T run(Task task, Inventory shipped, TaskContext context, Function<ClassLoader, T> body)
      throws IOException {
    JavaProgram program = task.getProgram().getJava();
    Loaded job = load(task, shipped.folder());
    if (!program.getSelfContained()) {
      return runAlone(job, shipped, context, body);
    } else if (program.getStateless()) {
      return body.apply(job.loaders().shared());
    }
    JobLoader loader = job.loaders().borrow();
    try {
      return body.apply(loader);
    } finally {
      job.loaders().giveBack(loader);
    }
  }

  /** Whether a task has left something in this process that another could notice. */
  public boolean isSpent() {
    return spent;
  }

  private <T> T runAlone(
      Loaded job, Inventory shipped, TaskContext context, Function<ClassLoader, T> body)
      throws IOException {
    spent = true;
    // The JDK would keep a zip open by its URL, which is the same for every task.
    URLConnection.setDefaultUseCaches("jar", false);
    if (!adoptsOrphans) {
      Platform.CURRENT.adoptOrphans();
      adoptsOrphans = true;
    }
    OwnCopies copies = OwnCopies.provide(shipped, workingFolder, context);
    ProcessState before = new ProcessState();
    JobLoader loader = job.loaders().borrow();
    Thread.currentThread().setContextClassLoader(loader);
    try (copies) {
      return body.apply(loader);
    } finally {
      spent = !(before.isUnchanged() && clearUp(job, loader));
    }
  }

  /** Returns whether that leaves nothing of the task. */
  private boolean clearUp(Loaded job, JobLoader loader) {
    try {
      if (job.code().reachOf(loader.defined()).exceeds(Reach.WORKER)) {
        return false;
      }
      job.loaders().giveBack(loader);
      Folders.empty(workingFolder);
      return Files.isDirectory(workingFolder);
    } catch (IOException stillInUse) {
      return false;
    }
  }

  private synchronized Loaded load(Task task, Path shipped) throws IOException {
    Loaded known = loaded.get(shipped);
    if (known == null) {
      List<Path> jars = new ArrayList<>();
      for (ShippedFile file : task.getShippedList()) {
        if (jars.isEmpty() || file.getName().endsWith(".jar")) {
          jars.add(shipped.resolve(file.getName()));
        }
      }
      JobCode code = new JobCode(jars);
      known = new Loaded(code, new Loaders(code));
      loaded.put(shipped, known);
    }
    return known;
  }
}
