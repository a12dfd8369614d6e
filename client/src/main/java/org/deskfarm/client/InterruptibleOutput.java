package org.deskfarm.client;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Writes on a virtual thread, where an interrupt ends a write that a socket is blocked in, by
 * closing the socket. A platform thread would stay in it. No call returns before its write has.
 */
final class InterruptibleOutput extends OutputStream {
  private final OutputStream stream;

  InterruptibleOutput(OutputStream stream) {
    this.stream = stream;
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    perform(() -> stream.write(bytes, offset, length));
  }

  @Override
  public void flush() throws IOException {
    perform(stream::flush);
  }

  private static void perform(Crew.Task step) throws IOException {
    var failure = new AtomicReference<@Nullable Throwable>();
    // Closing passes an interrupt on, and waits all the same.
    try (var thread = Executors.newVirtualThreadPerTaskExecutor()) {
      thread.execute(
          () -> {
            try {
              step.run();
            } catch (Throwable e) {
              failure.set(e);
            }
          });
    }
    Crew.rethrow(failure.get());
  }
}
