package org.deskfarm.engine.function;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ShortNames;
import org.deskfarm.engine.process.StandardEnvironment;
import org.deskfarm.engine.stream.Executables;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.jspecify.annotations.Nullable;

/**
 * One worker's. Importing packages takes longer than most tasks, so an interpreter is kept for its
 * job's next task. It serves no other job, which may be meant for newer packages.
 */
public final class Interpreters {
  /** A task, given an interpreter that has loaded its function. */
  public interface Borrower {
    TaskOutput run(Interpreter python) throws IOException;
  }

  /** A task has one core. */
  private static final List<String> THREAD_COUNTS =
      List.of("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "POLARS_MAX_THREADS");

  /** So many may wait for other jobs when a new one is started. */
  private static final int MOST_IDLE = 2;

  private final Path folder;

  /** The last to be used comes first. */
  private final Deque<Interpreter> idle = new ConcurrentLinkedDeque<>();

  public Interpreters(Path folder) {
    this.folder = folder;
  }

  /**
   * Runs a task in one of its job's.
   *
   * @param unpacked the folder of the job's packed environment, if it has one
   */
  public TaskOutput lend(
      Task task,
      Interpreter.Code code,
      @Nullable Path unpacked,
      TaskContext context,
      OutputStream log,
      Borrower borrower)
      throws IOException {
    Interpreter python = take(task, unpacked, context);
    boolean reusable = false;
    try {
      python.begin(code, context, log);
      TaskOutput output = borrower.run(python);
      python.end();
      // Windows has no fork, so there the task ran in the interpreter itself.
      reusable = !Platform.WINDOWS;
      return output;
    } catch (Interpreter.Raised raised) {
      throw raised.failure;
    } finally {
      if (reusable) {
        idle.push(python);
      } else {
        python.close();
      }
    }
  }

  private Interpreter take(Task task, @Nullable Path unpacked, TaskContext context)
      throws IOException {
    var owner = new Interpreter.Owner(task.getJob(), unpacked);
    for (Interpreter kept : List.copyOf(idle)) {
      if (kept.owner.equals(owner) && kept.isAlive() && idle.remove(kept)) {
        return kept;
      }
    }
    for (Interpreter oldest; idle.size() > MOST_IDLE && (oldest = idle.pollLast()) != null; ) {
      oldest.close();
    }
    return start(owner, task.getProgram(), context);
  }

  private Interpreter start(Interpreter.Owner owner, Program program, TaskContext context)
      throws IOException {
    var builder = new ProcessBuilder();
    Map<String, String> variables = builder.environment();
    Path unpacked = owner.environment();
    Path brought = unpacked == null ? null : PackedEnvironment.enter(unpacked, variables);
    String wanted =
        brought != null
            ? brought.toString()
            : new Executables(folder, String.valueOf(System.getenv("PATH")))
                .firstInstalled(program.getPythonsList());
    Path own = ShortNames.newFolder(folder, "");
    Files.createDirectory(own.resolve(Interpreter.WORK));
    Path script = own.resolve(".interpreter");
    try (InputStream source = Interpreters.class.getResourceAsStream("interpreter.py")) {
      Files.copy(requireNonNull(source), script);
    }
    builder.command(wanted, script.toString()).directory(own.toFile());
    if (program.getStage().getPublishes()) {
      builder.command().add("store");
    }
    StandardEnvironment.apply(variables, own, own);
    THREAD_COUNTS.forEach(name -> variables.put(name, "1"));
    try {
      return new Interpreter(owner, builder, program.getMemoryBytes(), context);
    } catch (IOException e) {
      throw new TaskException(Blame.HOST, wanted + " could not be started: " + e.getMessage(), e);
    }
  }
}
