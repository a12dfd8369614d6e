package org.deskfarm.engine.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.engine.process.ProcessTree;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * One script from its start to its verdict. Each of its three pipes has a thread, so none can fill
 * while another is waited for; the calling thread watches.
 */
final class ScriptRun {
  private static final long WATCH_MILLIS = 100;

  /** How many looks in a row must find an ended script's leftovers idle before the task fails. */
  private static final int IDLE_LOOKS = 50;

  /** A shell's status for "command not found". */
  private static final int NOT_FOUND = 127;

  private static final int KILLED_BY_SIGNAL = 128;

  private final String subject;
  private final ProcessFamily family;
  private final Process process;
  private final StreamingSettings settings;
  private final long memoryBytes;
  private final TaskContext context;
  private final Pumps pumps = new Pumps();
  private final CountDownLatch outputHeld = new CountDownLatch(1);
  private volatile boolean inputUnread;

  /** Set as output arrives, and for as long as it is being dealt with. */
  private volatile boolean handlingOutput;

  private volatile boolean sawOutput;

  ScriptRun(
      String subject,
      ProcessFamily family,
      StreamingSettings settings,
      long memoryBytes,
      TaskContext context) {
    this.subject = subject;
    this.family = family;
    this.process = family.head();
    this.settings = settings;
    this.memoryBytes = memoryBytes;
    this.context = context;
  }

  /** Returns how many lines were fed. */
  long run(Scripts.Feed feed, LineSplitter output, LineSplitter errors)
      throws InterruptedException {
    LineWriter input = new LineWriter(new Input(), context);
    try {
      Thread reader = pumps.start(() -> drain(process.getInputStream(), output, true));
      Thread errorReader = pumps.start(() -> drain(process.getErrorStream(), errors, false));
      // A script that had all its input could exit before its output is safe from the JDK.
      outputHeld.await();
      Thread feeder = pumps.start(() -> feed(feed, input));
      while (!process.waitFor(WATCH_MILLIS, MILLISECONDS)) {
        watch();
      }
      boolean failed = process.exitValue() != 0 && settings.badExitFails;
      if (!failed) {
        awaitEndOfOutput(reader);
      }
      family.kill();
      errorReader.join();
      pumps.check();
      if (failed) {
        throw badExit(process.exitValue());
      }
      reader.join();
      feeder.join();
      pumps.check();
      if (inputUnread) {
        throw new TaskException(
            Blame.PROGRAM,
            "%s exited without reading all its input. If it means to, pass -D %s=false."
                .formatted(subject, StreamingSettings.UNREAD_INPUT_FAILS));
      }
      return input.lines();
    } finally {
      family.kill();
      pumps.stop();
    }
  }

  private void watch() {
    pumps.check();
    if (context.cancelled()) {
      throw new TaskException(Blame.NOBODY, "The task was cancelled.");
    }
    if (family.holdsMoreThan(memoryBytes)) {
      throw new TaskException(
          Blame.PROGRAM,
          "%s ran out of memory. Its cap is %d MB; --memory raises it."
              .formatted(subject, memoryBytes / 1_000_000));
    }
  }

  /**
   * What a script left in the background may still be writing its output, as in {@code tee
   * >(sort)}, or may only be holding the pipe open. It is waited for while it writes or computes.
   * After that, nobody can tell whether the output is whole.
   */
  private void awaitEndOfOutput(Thread reader) throws InterruptedException {
    Duration computed = Duration.ZERO;
    int idleLooks = 0;
    while (!reader.join(Duration.ofMillis(WATCH_MILLIS))) {
      if (idleLooks == IDLE_LOOKS) {
        throw new TaskException(
            Blame.PROGRAM,
            subject
                + " exited, but left an idle process that may still write to its output. Have it"
                + " wait for that process, or send that one's output to /dev/null.");
      }
      watch();
      Duration computedNow = family.processorTime();
      boolean idle = !handlingOutput && !sawOutput && computedNow.equals(computed);
      idleLooks = idle ? idleLooks + 1 : 0;
      computed = computedNow;
      sawOutput = false;
    }
  }

  private TaskException badExit(int status) throws InterruptedException {
    ProcessTree.allowForDeparture(status);
    String message = subject + " exited with status " + status;
    if (status == NOT_FOUND) {
      return new TaskException(Blame.HOST, message + ": a program that it calls is missing here.");
    }
    boolean signalled = status > KILLED_BY_SIGNAL && status < KILLED_BY_SIGNAL + 32;
    return new TaskException(
        Blame.PROGRAM,
        message + (signalled ? " (signal " + (status - KILLED_BY_SIGNAL) + ")." : "."));
  }

  private void drain(InputStream pipe, LineSplitter lines, boolean isOutput) throws IOException {
    byte[] buffer = new byte[LineWriter.BUFFER_BYTES];
    // When the script exits, the JDK closes the pipe under this lock, and would lose what the
    // script's own children have yet to write.
    synchronized (pipe) {
      if (isOutput) {
        outputHeld.countDown();
      }
      for (int read = pipe.read(buffer); read >= 0; read = pipe.read(buffer)) {
        if (isOutput) {
          handlingOutput = true;
          lines.write(buffer, 0, read);
          sawOutput = true;
          handlingOutput = false;
        } else {
          lines.write(buffer, 0, read);
        }
        context.alive();
      }
    }
    lines.finish();
  }

  /** If the feed fails, the pipe stays open: the script must not take half its input for all. */
  private void feed(Scripts.Feed feed, LineWriter input) throws IOException {
    try {
      feed.writeTo(input);
      input.flush();
    } catch (StoppedReading e) {
      inputUnread = true;
    }
    try {
      process.getOutputStream().close();
    } catch (IOException scriptHasGone) {
      // Every byte was flushed, or counted as unread.
    }
  }

  private static final class StoppedReading extends IOException {
    private static final long serialVersionUID = 1;
  }

  /**
   * The script's standard input. Whether a write that the pipe could hold fails depends on how soon
   * the script exits, so it never counts: a verdict must not depend on a race.
   */
  private final class Input extends OutputStream {
    private long offered;
    private boolean broken;

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      offered += length;
      try {
        if (!broken) {
          process.getOutputStream().write(bytes, offset, length);
          process.getOutputStream().flush();
        }
      } catch (IOException e) {
        broken = true;
      }
      // Where it is allowed, the rest is still read: it is counted, and checked for damage.
      if (broken && offered > LineWriter.BUFFER_BYTES && settings.unreadInputFails) {
        throw new StoppedReading();
      }
    }
  }
}
