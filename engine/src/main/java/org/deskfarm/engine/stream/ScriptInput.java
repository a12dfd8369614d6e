package org.deskfarm.engine.stream;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.stream.IntStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.process.InputPipe;
import org.deskfarm.format.BulkOutputStream;

/**
 * Feeds a script, and tells whether it read everything. The last byte is held back until the pipe
 * is empty, so a script that stops early can't have taken it into a buffer with an earlier line.
 * The verdict thus depends on neither the size of the pipe or a buffer, nor on a race.
 */
final class ScriptInput extends BulkOutputStream {
  private static final byte CONTROL_Z = 0x1A;
  private static final long SHORTEST_PAUSE_NANOS = 100_000;
  private static final long LONGEST_PAUSE_NANOS = 20_000_000;

  private final InputPipe pipe;
  private final OutputStream out;
  private final Tolerance tolerance;
  private final LineWriter lines;

  // The feeding thread alone uses these, until it has ended.
  private boolean ending;
  private boolean controlZ;

  private volatile boolean unread;

  // Guarded by this.
  private boolean scriptEnded;
  private int lastUnread;

  ScriptInput(InputPipe pipe, Process script, Tolerance tolerance, TaskContext context) {
    this.pipe = pipe;
    this.out = pipe.into(script);
    this.tolerance = tolerance;
    this.lines = new LineWriter(this, context);
  }

  /** If the feed fails, the pipe stays open: the script must not take half its input for all. */
  void feed(Scripts.Feed feed) throws IOException {
    try {
      feed.writeTo(lines);
      ending = true;
      lines.flush();
    } catch (StoppedReading _) {
      // The rest would go nowhere.
    }
    try {
      out.close();
    } catch (IOException scriptHasGone) {
      // Every byte was flushed, or counted as unread.
    }
  }

  /** Called when nothing is left that could read. A feed that is waiting then goes on. */
  synchronized void scriptEnded() throws IOException {
    if (!scriptEnded) {
      scriptEnded = true;
      if (pipe.unread() > 0) {
        unread = true;
      }
      pipe.close();
    }
  }

  /** Whether what lies in the pipe has changed since the last call. */
  synchronized boolean hasMoved() throws IOException {
    int before = lastUnread;
    lastUnread = scriptEnded ? before : pipe.unread();
    return lastUnread != before;
  }

  /** Known once both the script and the feed have ended. */
  boolean wasLeftUnread() {
    return unread && mustBeRead();
  }

  private boolean mustBeRead() {
    return controlZ || !tolerance.covers(lines());
  }

  /** Whether the input had a byte that the script may have taken for its end, through no fault. */
  boolean mayHaveEndedAtControlZ() {
    return controlZ;
  }

  long lines() {
    return lines.lines();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (pipe.mayEndAtControlZ() && !controlZ) {
      controlZ = IntStream.range(offset, offset + length).anyMatch(at -> bytes[at] == CONTROL_Z);
    }
    if (ending && mustBeRead() && length > 0) {
      send(bytes, offset, length - 1);
      long start = System.nanoTime();
      while (!sendIfAllIsRead(bytes, offset + length - 1)) {
        pause(System.nanoTime() - start);
      }
    } else {
      send(bytes, offset, length);
    }
  }

  private synchronized boolean sendIfAllIsRead(byte[] bytes, int last) throws IOException {
    if (!scriptEnded && pipe.unread() > 0) {
      return false;
    }
    send(bytes, last, 1);
    return true;
  }

  private void send(byte[] bytes, int offset, int length) throws StoppedReading {
    try {
      if (!unread) {
        out.write(bytes, offset, length);
        out.flush();
      }
    } catch (IOException _) {
      unread = true;
    }
    // Where it is allowed, the rest is still read: it is counted, and checked for damage.
    if (wasLeftUnread()) {
      throw new StoppedReading();
    }
  }

  /** No event says that a pipe is empty. Looking this often adds at most a sixteenth to a wait. */
  private static void pause(long waitedNanos) throws InterruptedIOException {
    long nanos = Math.clamp(waitedNanos / 16, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
    try {
      Thread.sleep(Duration.ofNanos(nanos));
    } catch (InterruptedException _) {
      throw new InterruptedIOException("interrupted");
    }
  }

  private static final class StoppedReading extends IOException {
    private static final long serialVersionUID = 1;
  }
}
