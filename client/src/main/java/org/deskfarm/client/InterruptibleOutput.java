package org.deskfarm.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.Pipe;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.BulkOutputStream;

/**
 * Writes on a virtual thread, where an interrupt ends a write that a socket is blocked in, by
 * closing the socket. A platform thread would stay in it. No call returns before its write has.
 */
final class InterruptibleOutput extends BulkOutputStream {
  private static final int LINGER_SECONDS = 2;

  private final OutputStream stream;

  /** One for all writes: a {@code PipedInputStream} fails once its last writer has ended. */
  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          1,
          1,
          LINGER_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofVirtual().factory());

  InterruptibleOutput(OutputStream stream) {
    this.stream = stream;
  }

  /** Something that writes to a stream, from any thread. */
  interface Writer {
    void writeTo(OutputStream out) throws IOException, InterruptedException;
  }

  static void deliver(Writer writer, OutputStream stream) throws IOException, InterruptedException {
    if (anotherThreadMayWrite(stream)) {
      try (var out = new InterruptibleOutput(stream)) {
        writer.writeTo(out);
      }
      return;
    }
    Pipe pipe = Pipe.open();
    try (var crew = new Crew(1);
        var in = Channels.newInputStream(pipe.source());
        var out = Channels.newOutputStream(pipe.sink())) {
      crew.start(
          1,
          () -> {
            try (out) {
              writer.writeTo(out);
            }
          });
      in.transferTo(stream);
      stream.flush();
      crew.finish();
    } catch (ClosedByInterruptException e) {
      var _ = Thread.interrupted();
      throw new InterruptedException();
    }
  }

  /**
   * A stream may wrap one that takes any lock that the caller holds, unless it is a socket's own. A
   * virtual caller's locks can't be listed, and it needs no help.
   */
  private static boolean anotherThreadMayWrite(OutputStream stream) {
    Thread caller = Thread.currentThread();
    return stream.getClass().getEnclosingClass() == Socket.class
        || (!caller.isVirtual()
            && ManagementFactory.getThreadMXBean()
                    .getThreadInfo(new long[] {caller.threadId()}, true, false)[0]
                    .getLockedMonitors()
                    .length
                == 0);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    perform(() -> stream.write(bytes, offset, length));
  }

  @Override
  public void flush() throws IOException {
    perform(stream::flush);
  }

  /** Leaves the stream open, and the thread a moment in which a pipe's owner can close that. */
  @Override
  public void close() {
    thread.allowCoreThreadTimeOut(true);
  }

  private void perform(Crew.Task step) throws IOException {
    try {
      thread
          .submit(
              () -> {
                step.run();
                return step;
              })
          .get();
    } catch (ExecutionException e) {
      Crew.rethrow(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      // This passes the interrupt on, and waits all the same.
      thread.close();
      throw new InterruptedIOException("interrupted");
    }
  }
}
