package org.deskfarm.engine.stream;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Alias;
import org.deskfarm.engine.process.FailedStarts;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.process.Hermetic;
import org.deskfarm.engine.process.InputPipe;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.engine.process.ScriptStarter;
import org.deskfarm.engine.process.ShortNames;
import org.deskfarm.engine.shipped.Inventory;
import org.deskfarm.engine.shipped.OwnCopies;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.Workload;

/**
 * Runs one task's commands, each as a filter from lines to lines. What Hadoop gives to a task, each
 * process gets here: new folders, and its own copies of the shipped files.
 */
final class Scripts {
  /** Writes all of a script's input. */
  interface Feed {
    void writeTo(LineWriter input) throws IOException;
  }

  static final String COMBINER = "The combiner";

  private static final int MAX_LINE_BYTES = 128 << 20;

  private final Task task;
  private final StreamingSettings settings;
  private final TaskContext context;
  private final LogTail log;
  private final Inventory shipped;
  private final Path scratch;
  private final boolean hermetic;
  final FileKeeper keeper;

  Scripts(
      Workload workload,
      StreamingSettings settings,
      Inventory shipped,
      TaskContext context,
      LogTail log) {
    task = workload.getTask();
    hermetic = workload.getHermetic();
    this.settings = settings;
    this.context = context;
    this.log = log;
    this.shipped = shipped;
    keeper = new FileKeeper(workload, shipped.folder(), context);
    scratch = Path.of(workload.getScratch()).toAbsolutePath().normalize();
  }

  /**
   * Runs a command to its end; an empty one passes its input on. The feed and the receiver may be
   * called on other threads, but never after this returns.
   *
   * @param subject how messages begin, as in "The reducer"
   * @return how many lines were fed
   */
  long run(
      String subject,
      List<String> command,
      Map<String, String> variables,
      Feed feed,
      Tolerance tolerance,
      LineSplitter.Receiver receiver)
      throws IOException {
    LineSplitter output = new LineSplitter(refusingLongLines(subject, receiver), maxLineBytes());
    if (command.isEmpty()) {
      LineWriter input = new LineWriter(output, context);
      feed.writeTo(input);
      input.flush();
      return input.lines();
    }
    Path folder = ShortNames.newFolder(scratch, "");
    try (ScriptStarter starter =
            hermetic ? new Hermetic(List.of(scratch, shipped.folder())) : ScriptStarter.PLAIN;
        Alias alias = starter.shortName(folder)) {
      Path workingFolder = Files.createDirectory(folder.resolve("work"));
      Path temporaryFolder = Files.createDirectory(alias.path().resolve("tmp"));
      long fed;
      try (var _ = OwnCopies.provide(shipped, workingFolder, context)) {
        ProcessBuilder builder = describe(command, variables, workingFolder, temporaryFolder);
        fed = runProcess(subject, starter, builder, folder, feed, tolerance, output);
        starter.denials().requireNone();
        // For each process, so that a task of many files has no more doubts than a task of one.
        FailedStarts.ofThisThread().take().forEach(context::doubt);
      }
      if (!subject.equals(COMBINER)) {
        keeper.takeFrom(workingFolder);
      }
      return fed;
    } finally {
      Folders.delete(folder);
    }
  }

  private long runProcess(
      String subject,
      ScriptStarter starter,
      ProcessBuilder builder,
      Path folder,
      Feed feed,
      Tolerance tolerance,
      LineSplitter output)
      throws IOException {
    long memoryBytes = task.getProgram().getMemoryBytes();
    var errors = new LineSplitter(new StandardError(context, log), LogTail.CAPACITY);
    // No script starts for an attempt that was cancelled while its folder was made.
    context.alive();
    try (InputPipe pipe = Platform.CURRENT.pipeInto(builder);
        ProcessFamily family = start(subject, starter, builder, folder)) {
      context.start();
      Tolerance ignorable = settings.unreadInputFails ? tolerance : Tolerance.ANY;
      var input = new ScriptInput(pipe, family.head(), ignorable, context);
      return new ScriptRun(subject, family, settings, memoryBytes, context)
          .run(input, feed, output, errors);
    } catch (InterruptedException e) {
      throw new TaskException(Blame.NOBODY, "The task was cancelled.", e);
    }
  }

  /** A line is held a few times over on its way into the sort. */
  private int maxLineBytes() {
    return (int) Math.min(MAX_LINE_BYTES, context.memoryBytes() / 4);
  }

  private static LineSplitter.Receiver refusingLongLines(
      String subject, LineSplitter.Receiver receiver) {
    return new LineSplitter.Receiver() {
      @Override
      public void line(byte[] bytes, int start, int end) throws IOException {
        receiver.line(bytes, start, end);
      }

      @Override
      public void tooLong(int limit) {
        throw new TaskException(
            Blame.PROGRAM,
            "%s wrote a line of over %d MB. The limit is an eighth of --memory, up to %d MB."
                .formatted(subject, limit / 1_000_000, MAX_LINE_BYTES / 1_000_000));
      }
    };
  }

  private ProcessBuilder describe(
      List<String> command, Map<String, String> variables, Path workingFolder, Path temporaryFolder)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder().directory(workingFolder.toFile());
    Map<String, String> environment = builder.environment();
    ScriptEnvironment.fill(environment, task, settings.given, workingFolder, temporaryFolder);
    environment.putAll(variables);
    ZoneAndLocale.check(environment, workingFolder, context);
    String path = environment.getOrDefault("PATH", environment.getOrDefault("Path", ""));
    return builder.command(new Executables(workingFolder, path).resolve(command));
  }

  private static ProcessFamily start(
      String subject, ScriptStarter starter, ProcessBuilder builder, Path folder) {
    try {
      return starter.start(builder, folder);
    } catch (IOException e) {
      throw new TaskException(Blame.HOST, subject + " could not be started: " + e.getMessage(), e);
    }
  }
}
