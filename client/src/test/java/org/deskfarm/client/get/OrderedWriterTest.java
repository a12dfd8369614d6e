package org.deskfarm.client.get;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OrderedWriterTest {
  private final CompletableFuture<Void> begun = new CompletableFuture<>();
  private final CompletableFuture<Void> mayGoOn = new CompletableFuture<>();

  @Test
  void nothingIsWrittenAfterAnInterruptedReadHasEnded() throws Exception {
    var stream = new ByteArrayOutputStream();
    var writing = new CompletableFuture<Thread>();
    try (var writer = new OrderedWriter(stream, 1000)) {
      writer.add(
          1,
          () ->
              out -> {
                writing.complete(Thread.currentThread());
                mayGoOn.join();
                out.write('x');
              });
      writing.join();
      Thread.currentThread().interrupt();
      assertThatThrownBy(writer::finish).isInstanceOf(InterruptedException.class);
    }

    mayGoOn.complete(null);
    writing.join().join();

    assertThat(stream.size()).isZero();
  }

  @Test
  void aLaterPiecesFailureWaitsForTheWriteThatIsUnderWay() throws Exception {
    var written = new ByteArrayOutputStream();
    var slow =
        new OutputStream() {
          @Override
          public void write(int oneByte) {
            written.write(oneByte);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            begun.complete(null);
            mayGoOn.completeOnTimeout(null, 300, TimeUnit.MILLISECONDS).join();
            written.write(bytes, offset, length);
          }
        };
    try (var writer = new OrderedWriter(slow, 1000)) {
      writer.add(1, () -> out -> out.write('x'));
      writer.add(
          1,
          () -> {
            begun.join();
            throw new IOException("its holders are away");
          });
      assertThatThrownBy(writer::finish).hasMessage("its holders are away");
    }

    assertThat(written.size()).isOne();
  }
}
