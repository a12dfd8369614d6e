package org.deskfarm.transfer;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.ReadObject;
import org.deskfarm.format.wire.ReadObjects;
import org.deskfarm.format.wire.SectionRange;
import org.deskfarm.net.Buffers;
import org.deskfarm.net.BulkStream;

/**
 * Answers a request to read, and closes the stream. The bytes go from the file to the stream
 * unexamined: every reader verifies them, and has the holder check a copy that fails.
 */
public final class PieceSender implements AutoCloseable {
  private static final int BATCH_BYTES = 256 << 10;

  private final LocalStore store;
  private final BulkStream stream;
  private final Runnable unreadable;
  private final ByteBuf memory = Buffers.SHARED.directBuffer(BATCH_BYTES);

  /** Lengths and small pieces wait here, so that each doesn't cost a packet of its own. */
  private final ByteBuffer batch = memory.nioBuffer(0, BATCH_BYTES).slice();

  /** Whether some of the present object is on its way, so that it can't be called absent. */
  private boolean begun;

  private PieceSender(LocalStore store, BulkStream stream) {
    this.store = store;
    this.stream = stream;
    unreadable = () -> stream.abandon("its copy can't be read");
  }

  /** The same sections of each run, for a {@link RunReader}. */
  public static void send(LocalStore store, BulkStream stream, long[] runs, int[] sections)
      throws IOException, InterruptedException {
    try (var sender = new PieceSender(store, stream)) {
      for (long run : runs) {
        sender.sendOrExcuse(run, () -> sender.sendSections(run, sections));
      }
      stream.finish(sender.batch.flip());
    }
  }

  static void send(LocalStore store, BulkStream stream, ReadObjects request)
      throws IOException, InterruptedException {
    try (var sender = new PieceSender(store, stream)) {
      for (ReadObject object : request.getObjectsList()) {
        long id = object.getObject();
        sender.sendOrExcuse(id, () -> sender.sendRanges(id, object.getRangesList()));
      }
      stream.finish(sender.batch.flip());
    }
  }

  @Override
  public void close() {
    memory.release();
  }

  private interface Sending {
    void run() throws IOException;
  }

  private void sendOrExcuse(long id, Sending sending) throws IOException, InterruptedException {
    begun = false;
    try {
      sending.run();
    } catch (BulkStream.Broken e) {
      throw e;
    } catch (IOException e) {
      store.check(id);
      if (begun) {
        throw e;
      }
    }
    if (!begun) {
      sendLength(Holders.ABSENT);
    }
  }

  private void sendSections(long id, int[] sections) throws IOException {
    try (LocalStore.OpenCopy run = store.openRun(id, unreadable)) {
      if (run != null && run.has(sections)) {
        for (int section : sections) {
          sendRegion(id, run.file(), run.index().position(section), run.index().length(section, 1));
        }
      }
    }
  }

  private void sendRanges(long id, List<SectionRange> ranges) throws IOException {
    Path path = store.find(id);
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
    begun = true;
    sendLength(length);
    if (length > BATCH_BYTES) {
      stream.sendAhead(batch.flip());
      batch.clear();
      stream.send(file, position, length);
      return;
    }
    for (long end = position + length; position < end; ) {
      if (!batch.hasRemaining()) {
        flush();
      }
      batch.limit((int) Math.min(BATCH_BYTES, batch.position() + end - position));
      int read = file.read(batch, position);
      batch.limit(BATCH_BYTES);
      if (read < 0) {
        throw new DamagedObjectException(id, "it is cut short");
      }
      position += read;
    }
  }

  private void sendLength(long length) throws IOException {
    if (batch.remaining() < Long.BYTES) {
      flush();
    }
    batch.putLong(length);
  }

  private void flush() throws IOException {
    stream.send(batch.flip());
    batch.clear();
  }
}
