package org.deskfarm.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.net.Buffers;
import org.deskfarm.net.BulkStream;

/**
 * Takes one answer of a {@link PieceSender}. Small pieces are checked as they arrive, and wait in
 * memory, so that each section's file gets one write for all of them.
 */
final class PieceReceiver implements AutoCloseable {
  /** Finds room for pieces. */
  interface Places {
    Path place(int section, long length) throws IOException;
  }

  private static final int BATCH_BYTES = 512 << 10;

  /** On a slow link, whoever watches the read must not wait for a whole batch to hear of it. */
  private static final long LONGEST_BATCH_NANOS = MILLISECONDS.toNanos(100);

  private record Whole(int run, List<Extent.Builder> pieces) {}

  private final BulkStream stream;
  private final ScratchFiles files;
  private final Places places;
  private final int[] sections;
  private final LongConsumer progress;
  private final RunReader.Arrivals arrivals;
  private final ByteBuf memory = Buffers.SHARED.directBuffer(BATCH_BYTES);
  private final ByteBuffer batch = memory.nioBuffer(0, BATCH_BYTES).slice();

  /** For each section, the pieces that are in the batch, with their positions there. */
  private final List<List<Extent.Builder>> unwritten = new ArrayList<>();

  private final List<Whole> untold = new ArrayList<>();
  private long flushedAt = System.nanoTime();

  PieceReceiver(
      BulkStream stream,
      ScratchFiles files,
      Places places,
      int[] sections,
      LongConsumer progress,
      RunReader.Arrivals arrivals) {
    this.stream = stream;
    this.files = files;
    this.places = places;
    this.sections = sections;
    this.progress = progress;
    this.arrivals = arrivals;
    while (unwritten.size() < sections.length) {
      unwritten.add(new ArrayList<>());
    }
  }

  /** The runs that came whole before the holder failed still count. */
  void receive(long[] runs) throws IOException {
    try {
      for (int run = 0; run < runs.length; run++) {
        receiveRun(run, runs[run]);
        if (System.nanoTime() - flushedAt > LONGEST_BATCH_NANOS) {
          flush();
        }
      }
    } catch (BulkStream.Broken | DamagedObjectException e) {
      flush();
      throw e;
    }
    flush();
  }

  @Override
  public void close() {
    memory.release();
  }

  private void receiveRun(int run, long id) throws IOException {
    List<Extent.Builder> pieces = new ArrayList<>(sections.length);
    for (int place = 0; place < sections.length; place++) {
      long length = Holders.receiveLength(stream);
      if (length < 0) {
        return;
      }
      if (length > batch.remaining()) {
        flush();
      }
      int section = sections[place];
      var piece = Extent.newBuilder().setObject(id).setSection(section).setLength(length);
      var verifier = ObjectVerifier.ofSections(id, section, 1);
      if (length > BATCH_BYTES) {
        Path file = places.place(section, length);
        Bytes bytes = Bytes.of(stream, length).checkedBy(verifier).countedBy(progress);
        piece.setFile(file.toString()).setPosition(files.append(file, length, bytes));
      } else {
        int start = batch.position();
        ByteBuffer body = batch.slice(start, (int) length);
        stream.receive(body);
        progress.accept(length);
        verifier.update(body.flip());
        verifier.finish();
        batch.position(start + (int) length);
        unwritten.get(place).add(piece.setPosition(start));
      }
      pieces.add(piece);
    }
    untold.add(new Whole(run, pieces));
  }

  private void flush() throws IOException {
    for (int place = 0; place < sections.length; place++) {
      if (!unwritten.get(place).isEmpty()) {
        write(sections[place], unwritten.get(place));
        unwritten.get(place).clear();
      }
    }
    batch.clear();
    untold.forEach(whole -> arrivals.arrived(whole.run, whole.pieces));
    untold.clear();
    flushedAt = System.nanoTime();
  }

  private void write(int section, List<Extent.Builder> pieces) throws IOException {
    List<ByteBuffer> parts = new ArrayList<>();
    long length = 0;
    int start = (int) pieces.getFirst().getPosition();
    int end = start;
    for (Extent.Builder piece : pieces) {
      if (piece.getPosition() != end) {
        parts.add(batch.slice(start, end - start));
        start = (int) piece.getPosition();
      }
      end = (int) (piece.getPosition() + piece.getLength());
      length += piece.getLength();
    }
    parts.add(batch.slice(start, end - start));
    Path file = places.place(section, length);
    long position = files.append(file, length, parts.toArray(ByteBuffer[]::new));
    for (Extent.Builder piece : pieces) {
      piece.setFile(file.toString()).setPosition(position);
      position += piece.getLength();
    }
  }
}
