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

  /** Until the link has proved quick, so that progress shows even on a slow one. */
  private static final int MOST_AWAITED_BYTES = 128 << 10;

  private record Awaited(int run, Extent.Builder piece) {}

  private record Whole(int run, List<Extent.Builder> pieces) {}

  private final BulkStream stream;
  private final Lengths lengths;
  private final ScratchFiles files;
  private final Places places;
  private final int[] sections;
  private final LongConsumer progress;
  private final RunReader.Arrivals arrivals;
  private final ByteBuf memory = Buffers.SHARED.directBuffer(BATCH_BYTES);
  private final ByteBuffer batch = memory.nioBuffer(0, BATCH_BYTES).slice();

  /** For each section, the pieces that are in the batch, with their positions there. */
  private final List<List<Extent.Builder>> unwritten = new ArrayList<>();

  /** The last of those, whose bytes have yet to be taken from the stream. */
  private final List<Awaited> awaited = new ArrayList<>();

  private int awaitedBytes;
  private boolean slow = true;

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
    lengths = new Lengths(stream);
    this.files = files;
    this.places = places;
    this.sections = sections;
    this.progress = progress;
    this.arrivals = arrivals;
    while (unwritten.size() < sections.length) {
      unwritten.add(new ArrayList<>());
    }
  }

  void receive(long[] runs) throws IOException {
    try {
      for (int run = 0; run < runs.length; run++) {
        receiveRun(run, runs[run]);
      }
      takeAwaited();
    } catch (BulkStream.Broken | DamagedObjectException e) {
      // The runs that came whole and sound before this still count.
      if (!awaited.isEmpty()) {
        int firstRun = awaited.getFirst().run;
        long firstLacking = awaited.getFirst().piece.getPosition();
        unwritten.forEach(pieces -> pieces.removeIf(piece -> piece.getPosition() >= firstLacking));
        untold.removeIf(whole -> whole.run >= firstRun);
      }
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
      if (lengths.pending() == 0 || (slow && awaitedBytes >= MOST_AWAITED_BYTES)) {
        takeAwaited();
        if (System.nanoTime() - flushedAt > LONGEST_BATCH_NANOS) {
          flush();
        }
      }
      long length = lengths.take();
      if (length < 0) {
        return;
      }
      if (length > batch.remaining() - awaitedBytes) {
        takeAwaited();
        flush();
      }
      int section = sections[place];
      var piece = Extent.newBuilder().setObject(id).setSection(section).setLength(length);
      if (length > BATCH_BYTES) {
        Path file = places.place(section, length);
        Bytes bytes = Bytes.of(stream, length).checkedBy(verifierOf(piece)).countedBy(progress);
        piece.setFile(file.toString()).setPosition(files.append(file, length, bytes));
      } else {
        awaited.add(new Awaited(run, piece.setPosition(batch.position() + awaitedBytes)));
        awaitedBytes += (int) length;
        unwritten.get(place).add(piece);
      }
      pieces.add(piece);
    }
    untold.add(new Whole(run, pieces));
  }

  private void takeAwaited() throws IOException {
    long began = System.nanoTime();
    stream.receive(batch.slice(batch.position(), awaitedBytes));
    slow = awaitedBytes == 0 ? slow : System.nanoTime() - began > LONGEST_BATCH_NANOS;
    progress.accept(awaitedBytes);
    batch.position(batch.position() + awaitedBytes);
    awaitedBytes = 0;
    int sound = 0;
    try {
      for (Awaited each : awaited) {
        Extent.Builder piece = each.piece;
        ObjectVerifier verifier = verifierOf(piece);
        verifier.update(batch.slice((int) piece.getPosition(), (int) piece.getLength()));
        verifier.finish();
        sound++;
      }
    } finally {
      awaited.subList(0, sound).clear();
    }
  }

  private static ObjectVerifier verifierOf(Extent.Builder piece) {
    return ObjectVerifier.ofSections(piece.getObject(), piece.getSection(), 1);
  }

  private void flush() throws IOException {
    for (int place = 0; place < sections.length; place++) {
      if (!unwritten.get(place).isEmpty()) {
        write(sections[place], unwritten.get(place));
        unwritten.get(place).clear();
      }
    }
    batch.clear();
    for (Whole whole : untold) {
      arrivals.arrived(whole.run, whole.pieces);
    }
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
