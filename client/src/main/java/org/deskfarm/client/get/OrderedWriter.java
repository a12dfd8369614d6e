package org.deskfarm.client.get;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;
import org.deskfarm.client.Crew;
import org.deskfarm.format.BulkOutputStream;

/**
 * Fetches pieces ahead, and writes them in order. Once it is closed, however the work ended, it
 * never touches the stream again: that is its owner's, who may empty it and start afresh.
 */
final class OrderedWriter implements AutoCloseable {
  interface Fetch {
    Piece fetch() throws IOException, InterruptedException;
  }

  interface Piece {
    void writeTo(OutputStream out) throws IOException, InterruptedException;
  }

  private final Crew crew;
  private final Gate gate;
  private final OutputStream out;
  private CountDownLatch previous = new CountDownLatch(0);

  OrderedWriter(OutputStream stream, int budget) {
    crew = Crew.ofTransfer(budget);
    gate = new Gate(stream);
    out = new BufferedOutputStream(gate);
  }

  void add(long cost, Fetch fetch) throws IOException, InterruptedException {
    CountDownLatch turn = previous;
    var written = new CountDownLatch(1);
    crew.start(
        cost,
        () -> {
          Piece piece = fetch.fetch();
          turn.await();
          piece.writeTo(out);
          out.flush();
          written.countDown();
        });
    previous = written;
  }

  void finish() throws IOException, InterruptedException {
    crew.finish();
  }

  /** Waits for a write that is under way, which is interrupted first. */
  @Override
  public void close() {
    gate.open = false;
    crew.close();
    gate.awaitIdle();
  }

  private static final class Gate extends BulkOutputStream {
    private final OutputStream stream;
    private volatile boolean open = true;

    Gate(OutputStream stream) {
      this.stream = stream;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
      requireOpen();
      stream.write(bytes, offset, length);
    }

    @Override
    public synchronized void flush() throws IOException {
      requireOpen();
      stream.flush();
    }

    synchronized void awaitIdle() {}

    private void requireOpen() throws IOException {
      if (!open) {
        throw new IOException("the read has ended");
      }
    }
  }
}
