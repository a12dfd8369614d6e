package org.deskfarm.engine.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.output.TextOnly;
import org.deskfarm.engine.process.FailedStarts;
import org.deskfarm.engine.process.ProcessFamily;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * One script from its start to its verdict. Each of its three pipes has a thread, so none can fill
 * while another is waited for; the calling thread watches.
 */
final class ScriptRun {
  private static final long WATCH_MILLIS = 100;
  private static final int WATCHES_PER_SEARCH = 5;

  /** How many looks in a row must find an ended script's leftovers idle before the task fails. */
  private static final int IDLE_LOOKS = 50;

  /** A script that flushes each line would wake us for each, so its lines are left to gather. */
  private static final int TRICKLE_BYTES = 2048;

  private static final long TRICKLE_PAUSE_NANOS = 250_000;

  /**
   * For what the script left behind to pass on its last counters, or to end after its output. What
   * a filter such as tee passes on later is lost.
   */
  private static final Duration LAST_WORDS = Duration.ofSeconds(2);

  private final String subject;
  private final ProcessFamily family;
  private final Process process;
  private final StreamingSettings settings;
  private final long memoryBytes;
  private final TaskContext context;

  private final Pumps pumps = new Pumps();
  private final CountDownLatch outputHeld = new CountDownLatch(1);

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
  long run(ScriptInput input, Scripts.Feed feed, LineSplitter output, LineSplitter errors)
      throws IOException, InterruptedException {
    try {

      Thread reader = pumps.start(() -> drain(family.output(), output, true));
      Thread errorReader = pumps.start(() -> drain(family.errors(), errors, false));
      // A script that had all its input could exit before its output is safe from the JDK.
      outputHeld.await();
      Thread feeder = pumps.start(() -> input.feed(feed));
      for (long watches = 1; !process.waitFor(WATCH_MILLIS, MILLISECONDS); watches++) {
        watch();
        if (watches % WATCHES_PER_SEARCH == 0) {
          FailedStarts.ofThisThread().watchForks(family);
        }
        if (input.hasMoved()) {
          context.alive();
        }
      }
      var status = new ScriptExit(process.exitValue());
      boolean failed = status.isFailure(settings);
      if (!failed) {
        awaitEndOfOutput(reader).judge(subject, LAST_WORDS, this::watch, context::doubt);
        errorReader.join(LAST_WORDS);
      }
      FailedStarts.ofThisThread().noteKills();
      family.kill();
      input.scriptEnded();
      errorReader.join();
      pumps.check();
      checkMemory();
      if (failed) {
        throw status.failure(subject, "");
      }
      reader.join();
      feeder.join();
      pumps.check();
      if (input.wasLeftUnread() && input.mayHaveEndedAtControlZ()) {
        throw new TaskException(
            Blame.HOST,
            subject
                + " stopped reading an input that has the byte 0x1A (Ctrl-Z), which ends text on"
                + " Windows. Have it read in binary mode, or remove that byte.");
      }
      if (input.wasLeftUnread()) {
        throw new TaskException(
            Blame.PROGRAM,
            "%s exited without reading all its input. If it means to, pass -D %s=false."
                .formatted(subject, StreamingSettings.UNREAD_INPUT_FAILS));
      }
      return input.lines();
    } finally {
      family.kill();
      input.scriptEnded();
      pumps.stop();
    }
  }

  private void watch() {
    pumps.check();
    if (context.cancelled()) {
      throw new TaskException(Blame.NOBODY, "The task was cancelled.");
    }
    checkMemory();
  }

  private void checkMemory() {
    if (family.holdsMoreThan(memoryBytes)) {
      throw TaskException.outOfMemory(subject, memoryBytes);
    }
  }

  /**
   * What a script left in the background may still be writing its output, as in {@code tee
   * >(sort)}, or may only be holding the pipe open. It is waited for while it writes or computes.
   * After that, nobody can tell whether the output is whole.
   */
  private Leftovers awaitEndOfOutput(Thread reader) throws InterruptedException {
    var leftovers = new Leftovers(family, settings);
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
      leftovers.lookAgain();
      Duration computedNow = family.processorTime();
      boolean idle = !handlingOutput && !sawOutput && computedNow.equals(computed);
      idleLooks = idle ? idleLooks + 1 : 0;
      computed = computedNow;
      sawOutput = false;
    }
    return leftovers;
  }

  private void drain(InputStream pipe, LineSplitter lines, boolean isOutput) throws IOException {
    byte[] buffer = new byte[LineWriter.BUFFER_BYTES];
    var text = new TextOnly(subject, lines);
    // Where the pipe is the JDK's, that closes it under this lock when the script exits, and would
    // lose what the script's own children have yet to write.
    synchronized (pipe) {
      if (isOutput) {
        outputHeld.countDown();
      }
      for (int read = pipe.read(buffer); read >= 0; read = pipe.read(buffer)) {
        if (isOutput) {
          handlingOutput = true;
          text.write(buffer, 0, read);
          sawOutput = true;
          handlingOutput = false;
        } else {
          lines.write(buffer, 0, read);
        }
        context.alive();
        if (read < TRICKLE_BYTES) {
          LockSupport.parkNanos(TRICKLE_PAUSE_NANOS);
        }
      }
    }
    lines.finish();
  }
}
