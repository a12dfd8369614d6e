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

/**
 * One worker's. Python with numpy and pyarrow takes longer to start than most tasks, so each is
 * kept.
 */
public final class Interpreters {
  /** A task, given an interpreter that has loaded its function. */
  public interface Borrower {
    TaskOutput run(Interpreter python) throws IOException;
  }

  /** A task has one core. */
  private static final List<String> THREAD_COUNTS =
      List.of("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "POLARS_MAX_THREADS");

  private final Path folder;
  private final Deque<Interpreter> idle = new ConcurrentLinkedDeque<>();

  public Interpreters(Path folder) {
    this.folder = folder;
  }

  /** The function is the task's first shipped file. */
  public TaskOutput lend(
      Task task, Interpreter.Code code, TaskContext context, OutputStream log, Borrower borrower)
      throws IOException {
    Interpreter python = take(task.getProgram(), context);
    boolean reusable = false;
    try {
      python.begin(task.getShipped(0).getDigest(), code, context, log);
      TaskOutput output = borrower.run(python);
      python.end();
      // Windows has no fork, so there the task ran in the interpreter itself.
      reusable = !Platform.WINDOWS;
      return output;
    } finally {
      if (reusable) {
        idle.push(python);
      } else {
        python.close();
      }
    }
  }

  private Interpreter take(Program program, TaskContext context) throws IOException {
    String wanted =
        new Executables(folder, String.valueOf(System.getenv("PATH")))
            .firstInstalled(program.getPythonsList());
    for (Interpreter kept; (kept = idle.poll()) != null; kept.close()) {
      if (kept.isAlive() && kept.program.equals(wanted)) {
        return kept;
      }
    }
    Path own = ShortNames.newFolder(folder, "");
    Path script = own.resolve(".interpreter");
    try (InputStream source = Interpreters.class.getResourceAsStream("interpreter.py")) {
      Files.copy(requireNonNull(source), script);
    }
    var builder = new ProcessBuilder(wanted, script.toString()).directory(own.toFile());
    Map<String, String> environment = builder.environment();
    StandardEnvironment.apply(environment, own, own);
    THREAD_COUNTS.forEach(name -> environment.put(name, "1"));
    try {
      return new Interpreter(builder, program.getMemoryBytes(), context);
    } catch (IOException e) {
      throw new TaskException(Blame.HOST, wanted + " could not be started: " + e.getMessage(), e);
    }
  }
}
