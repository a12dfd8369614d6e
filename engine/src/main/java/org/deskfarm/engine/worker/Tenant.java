package org.deskfarm.engine.worker;

import java.util.List;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Task;

/**
 * Tasks of equal tenants may share a worker. Java jobs must agree on everything that they could
 * have kept in a static field: files, class and parameters. Scripts have processes of their own, so
 * all of one user's Streaming jobs share.
 */
record Tenant(String user, long memoryBytes, Program program, List<String> code) {
  static Tenant of(Task task) {
    Program program = task.getProgram();
    return program.hasJava()
        ? new Tenant(task.getUser(), program.getMemoryBytes(), program, code(task))
        : new Tenant(
            task.getUser(), program.getMemoryBytes(), Program.getDefaultInstance(), List.of());
  }

  /** Equal for tasks whose shipped files unpack to the same folder. */
  static List<String> code(Task task) {
    return task.getShippedList().stream()
        .map(file -> String.join(file.getArchive() ? "/" : ":", file.getDigest(), file.getName()))
        .toList();
  }
}
