package org.deskfarm.engine.worker;

import java.util.List;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Task;

/**
 * Tasks of equal tenants may use the same worker, whatever their code and parameters.
 *
 * @param owner a user; or one job, if its Java code can reach the JDK's caches, if workers are
 *     confined and its code can reach files, or if it ships a copy of stored files, which a busy
 *     worker would keep after they are purged. Python functions have workers of their own
 */
record Tenant(String owner, long memoryBytes) {
  static Tenant of(Task task, Launcher launcher) {
    boolean byJob =
        needsOwnWorker(task)
            || (launcher.keepsApart() && !isSelfContained(task))
            || shipsCopies(task);
    String kind = callsFunction(task) ? "functions" : "";
    return new Tenant(
        kind + (byJob ? task.getJob() : "") + ":" + task.getUser(),
        task.getProgram().getMemoryBytes());
  }

  static boolean shipsCopies(Task task) {
    return task.getShippedList().stream().anyMatch(file -> file.getCopiedFromCount() > 0);
  }

  /** Whether it can reach no file and start no program. */
  static boolean isSelfContained(Task task) {
    return task.getProgram().getJava().getSelfContained()
        || (task.getProgram().hasStage() && !callsFunction(task));
  }

  static boolean callsFunction(Task task) {
    return task.getProgram().getPythonsCount() > 0 && (task.hasReduce() || task.getReducers() == 0);
  }

  /** Whether the task's code could notice or disturb another task in the same process. */
  static boolean needsOwnWorker(Task task) {
    return task.getProgram().hasJava() && !task.getProgram().getJava().getSelfContained();
  }

  /**
   * The shipped files that must lie on the disk. Of a query's, that is a function's environment.
   */
  static List<ShippedFile> unpacked(Task task) {
    return task.getShippedList().stream()
        .filter(file -> !task.getProgram().hasStage() || (file.getArchive() && callsFunction(task)))
        .toList();
  }

  /** Equal for tasks whose shipped files unpack to the same folder. */
  static List<String> code(Task task) {
    return unpacked(task).stream()
        .map(file -> String.join(file.getArchive() ? "/" : ":", file.getDigest(), file.getName()))
        .toList();
  }
}
