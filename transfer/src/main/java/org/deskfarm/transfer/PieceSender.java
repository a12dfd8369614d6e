package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectIndex;
import org.deskfarm.format.wire.ReadObject;
import org.deskfarm.format.wire.ReadObjects;
import org.deskfarm.format.wire.SectionRange;
import org.deskfarm.net.BulkStream;

/**
 * Answers a request to read. The bytes go from the file to the stream unexamined: every reader
 * verifies them, and has the holder check a copy that fails.
 */
final class PieceSender {
  private static final int BATCH_BYTES = 64 << 10;

  private final LocalStore store;
  private final ReadObjects request;
  private final BulkStream stream;

  /** Lengths and small pieces wait here, so that each doesn't cost a packet of its own. */
  private final ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);

  PieceSender(LocalStore store, ReadObjects request, BulkStream stream) {
    this.store = store;
    this.request = request;
    this.stream = stream;
  }

  void sendAll() throws IOException, InterruptedException {
    for (ReadObject object : request.getObjectsList()) {
      if (!send(object.getObject(), object.getRangesList())) {
        sendLength(Holders.ABSENT);
      }
    }
    flush();
  }

  private boolean send(long id, List<SectionRange> ranges)
      throws IOException, InterruptedException {
    Path path = store.find(id);
    if (path == null) {
      return false;
    }
    boolean begun = false;
    try (var _ = store.use(id, () -> stream.abandon("its copy can't be read"));
        FileChannel file = FileChannel.open(path)) {
      ObjectIndex index = ObjectIndex.read(id, ByteSource.of(file), file.size());
      if (!ranges.stream().allMatch(range -> exists(range, index))) {
        return false;
      }
      begun = true;
      if (ranges.isEmpty()) {
        sendRegion(id, file, 0, file.size());
      }
      for (SectionRange range : ranges) {
        int first = range.getFirst();
        sendRegion(id, file, index.position(first), index.length(first, range.getCount()));
      }
      return true;
    } catch (BulkStream.Broken e) {
      throw e;
    } catch (IOException e) {
      store.check(id);
      if (begun) {
        throw e;
      }
      return false;
    }
  }

  private static boolean exists(SectionRange range, ObjectIndex index) {
    return range.getFirst() >= 0
        && range.getCount() > 0
        && range.getCount() <= index.sections() - range.getFirst();
  }

  private void sendRegion(long id, FileChannel file, long position, long length)
      throws IOException {
    sendLength(length);
    if (length <= batch.remaining()) {
      ByteSource.of(file).readFully(id, position, batch.array(), batch.position(), (int) length);
      batch.position(batch.position() + (int) length);
    } else {
      flush();
      stream.send(file, position, length);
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
