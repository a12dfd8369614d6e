package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InterruptibleOutputTest {
  @Test
  void anInterruptEndsAWriteIntoAStalledSocket() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var near = new Socket(server.getInetAddress(), server.getLocalPort());
        var far = server.accept()) {
      OutputStream out = new InterruptibleOutput(near.getOutputStream());
      var endless =
          new FutureTask<Void>(
              () -> {
                while (true) {
                  out.write(new byte[1 << 20]);
                }
              });
      Thread writer = Thread.ofPlatform().daemon().start(endless);
      assertThat(far.getInputStream().read()).isZero();

      writer.interrupt();

      assertThatThrownBy(() -> endless.get(60, TimeUnit.SECONDS))
          .hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void aPipesReaderMayRunAheadOfTheWrites() throws Exception {
    try (var far = new PipedInputStream();
        var near = new PipedOutputStream(far);
        var out = new InterruptibleOutput(near)) {
      out.write('a');
      assertThat(far.read()).isEqualTo('a');
      var next = new FutureTask<Integer>(far::read);
      Thread.ofPlatform().daemon().start(next);
      Thread.sleep(200);

      out.write('b');
      out.flush();

      assertThat(next.get()).isEqualTo((int) 'b');
    }
  }

  @Test
  void aWriteThatIgnoresItIsWaitedFor() throws IOException {
    var written = new ByteArrayOutputStream();
    Thread caller = Thread.currentThread();
    var slow =
        new FilterOutputStream(written) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            caller.interrupt();
            long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(100);
            while (System.nanoTime() - end < 0) {
              Thread.onSpinWait();
            }
            written.write(bytes, offset, length);
          }
        };

    try (var out = new InterruptibleOutput(slow)) {
      out.write('x');
    } catch (InterruptedIOException _) {
      // Unless the write had ended before the caller ran again.
    }

    assertThat(Thread.interrupted()).isTrue();
    assertThat(written.size()).isOne();
  }
}
