package org.deskfarm.transfer;

import static java.util.stream.Collectors.groupingBy;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.GatheredRuns;
import org.deskfarm.format.wire.ReadObject;
import org.deskfarm.format.wire.ReadObjects;
import org.deskfarm.format.wire.SectionRange;
import org.deskfarm.net.Buffers;
import org.deskfarm.net.BulkStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request to read, and closes the stream. The bytes go from the file to the stream
 * unexamined: every reader verifies them, and has the holder check a copy that fails.
 */
public final class PieceSender implements AutoCloseable {
  private static final int BATCH_BYTES = BulkStream.BODY_BYTES;

  /** Each read may cost a seek, and a second one has the system read ahead what nobody wants. */
  private static final int LONGEST_READ_BYTES = 2 << 20;

  private static final int MOST_PIECES_IN_A_BATCH = 4_096;

  private final LocalStore store;
  private final BulkStream stream;
  private final Runnable unreadable;
  private final ByteBuf memory = Buffers.SHARED.directBuffer(BATCH_BYTES);

  private final Lengths lengths;

  /** Small pieces wait here, so that each doesn't cost a packet of its own. */
  private final ByteBuffer batch = memory.nioBuffer(0, BATCH_BYTES).slice();

  /** Whether some of the present object is on its way, so that it can't be called absent. */
  private boolean begun;

  private PieceSender(LocalStore store, BulkStream stream) {
    this.store = store;
    this.stream = stream;
    lengths = new Lengths(stream);
    unreadable = () -> stream.abandon("its copy can't be read");
  }

  /** The same sections of each run, for a {@link RunReader}. */
  public static void send(LocalStore store, BulkStream stream, long[] runs, int[] sections)
      throws IOException, InterruptedException {
    try (var sender = new PieceSender(store, stream);
        LocalStore.Runs held = store.readRuns(sender.unreadable)) {
      for (long run : runs) {
        sender.begin();
        try {
          sender.sendSections(run, held.open(run), sections);
        } catch (IOException e) {
          sender.failed(run, e);
        }
        sender.end();
      }
      sender.finish();
    }
  }

  /** The pieces that this peer has gathered of a range, for {@link RunReader#copy}. */
  static void sendGathered(LocalStore store, BulkStream stream, List<Extent> pieces)
      throws IOException {
    Map<String, List<Extent>> byFile = pieces.stream().collect(groupingBy(Extent::getFile));
    var runs = GatheredRuns.newBuilder();
    for (List<Extent> inFile : byFile.values()) {
      inFile.sort(Comparator.comparingLong(Extent::getPosition));
      inFile.forEach(piece -> runs.addObjects(piece.getObject()).addDigests(piece.getDigest()));
    }
    stream.sendMessageAhead(runs.build().toByteArray());
    try (var sender = new PieceSender(store, stream)) {
      for (var inFile : byFile.entrySet()) {
        sender.sendFrom(Path.of(inFile.getKey()), inFile.getValue());
      }
      sender.finish();
    }
  }

  private void sendFrom(Path path, List<Extent> pieces) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      for (Extent piece : pieces) {
        begin();
        sendRegion(piece.getObject(), file, piece.getPosition(), piece.getLength());
      }
    } catch (NoSuchFileException deleted) {
      pieces.forEach(_ -> lengths.add(Lengths.ABSENT));
    }
  }

  static void send(LocalStore store, BulkStream stream, ReadObjects request)
      throws IOException, InterruptedException {
    try (var sender = new PieceSender(store, stream)) {
      for (ReadObject object : request.getObjectsList()) {
        long id = object.getObject();
        sender.begin();
        try {
          sender.sendRanges(id, object.getRangesList());
        } catch (IOException e) {
          sender.failed(id, e);
        }
        sender.end();
      }
      sender.finish();
    }
  }

  @Override
  public void close() {
    memory.release();
  }

  private void begin() throws IOException {
    begun = false;
    if (lengths.pending() >= MOST_PIECES_IN_A_BATCH) {
      flush();
    }
  }

  private void failed(long id, IOException failure) throws IOException, InterruptedException {
    if (failure instanceof BulkStream.Broken) {
      throw failure;
    }
    store.check(id);
    if (begun) {
      throw failure;
    }
  }

  private void end() {
    if (!begun) {
      lengths.add(Lengths.ABSENT);
    }
  }

  /** A home's ranges mostly lie side by side, and then they take one read. */
  private void sendSections(long id, LocalStore.@Nullable OpenRun run, int[] sections)
      throws IOException {
    if (run == null || !run.has(sections)) {
      return;
    }
    ObjectIndex index = run.index();
    for (int first = 0, end; first < sections.length; first = end) {
      end = first + 1;
      while (end < sections.length && sections[end] == sections[end - 1] + 1) {
        end++;
      }
      long start = index.position(sections[first]);
      long length = index.position(sections[end - 1] + 1) - start;
      makeRoom(length);
      for (int each = first; each < end; each++) {
        lengths.add(end == first + 1 ? length : index.length(sections[each], 1));
      }
      sendBytes(id, run.file(), start, length);
    }
  }

  private void sendRanges(long id, List<SectionRange> ranges) throws IOException {
    Path path = store.findAny(id);
    if (path == null) {
      return;
    }
    try (var _ = store.use(id, unreadable);
        FileChannel file = FileChannel.open(path)) {
      ObjectIndex index = ObjectIndex.read(id, ByteSource.of(file), file.size());
      if (ranges.isEmpty()) {
        sendRegion(id, file, 0, file.size());
      } else if (ranges.stream().allMatch(range -> exists(range, index))) {
        for (SectionRange range : ranges) {
          int first = range.getFirst();
          sendRegion(id, file, index.position(first), index.length(first, range.getCount()));
        }
      }
    }
  }

  private static boolean exists(SectionRange range, ObjectIndex index) {
    return range.getFirst() >= 0
        && range.getCount() > 0
        && range.getCount() <= index.sections() - range.getFirst();
  }

  private void sendRegion(long id, FileChannel file, long position, long length)
      throws IOException {
    makeRoom(length);
    lengths.add(length);
    sendBytes(id, file, position, length);
  }

  private void makeRoom(long length) throws IOException {
    if (length > batch.remaining() && batch.position() > 0) {
      flush();
    }
  }

  private void sendBytes(long id, FileChannel file, long position, long length) throws IOException {
    begun = true;
    if (length > BATCH_BYTES) {
      lengths.sendAhead();
      sendInLongReads(id, file, position, length);
    } else {
      read(id, file, position, batch.limit(batch.position() + (int) length));
      batch.limit(BATCH_BYTES);
    }
  }

  private void sendInLongReads(long id, FileChannel file, long position, long length)
      throws IOException {
    int size = (int) Math.min(length, LONGEST_READ_BYTES);
    ByteBuf room = Buffers.SHARED.directBuffer(size);
    try {
      ByteBuffer block = room.nioBuffer(0, size).slice();
      for (long sent = 0; sent < length; sent += size) {
        read(id, file, position + sent, block.clear().limit((int) Math.min(size, length - sent)));
        stream.send(block.flip());
      }
    } finally {
      room.release();
    }
  }

  private static void read(long id, FileChannel file, long position, ByteBuffer into)
      throws IOException {
    for (int start = into.position(); into.hasRemaining(); ) {
      if (file.read(into, position + into.position() - start) < 0) {
        throw new DamagedObjectException(id, "it is cut short");
      }
    }
  }

  private void flush() throws IOException {
    lengths.sendAhead();
    stream.send(batch.flip());
    batch.clear();
  }

  private void finish() throws IOException {
    lengths.sendAhead();
    stream.finish(batch.flip());
  }
}
