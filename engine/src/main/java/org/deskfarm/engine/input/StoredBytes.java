package org.deskfarm.engine.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** The parts of a stored file that a split has. A chunk is decoded whole, and kept for a while. */
final class StoredBytes implements FileBytes {
  /** Two chunks of the usual size, and a footer. */
  private static final int KEPT_BYTES = 50_000_000;

  /** So little from a chunk's start is read without the rest. */
  private static final int PEEK_BYTES = 1024;

  private final Split split;
  private final Map<Long, Extent> extents;
  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private final LinkedHashMap<Chunk, byte[]> decoded = new LinkedHashMap<>(8, 0.75f, true);

  StoredBytes(Split split, Map<Long, Extent> extents) {
    this.split = split;
    this.extents = extents;
    Splits.read(split).forEach(chunk -> chunks.put(chunk.getOffset(), chunk));
  }

  @Override
  public long size() {
    return chunks.isEmpty() ? 0 : chunks.lastKey() + chunks.lastEntry().getValue().getLength();
  }

  @Override
  public synchronized byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      var found = chunks.floorEntry(position + done);
      long start = found == null ? -1 : position + done - found.getKey();
      if (found == null || start >= found.getValue().getLength()) {
        throw new TaskException(Blame.INPUT, split.getPath() + " points outside its row groups");
      }
      Chunk chunk = found.getValue();
      int count = (int) Math.min(length - done, chunk.getLength() - start);
      byte[] body = start + count <= PEEK_BYTES ? decode(chunk, (int) start + count) : whole(chunk);
      System.arraycopy(body, (int) start, bytes, done, count);
      done += count;
    }
    return bytes;
  }

  @Override
  public synchronized void forget() {
    decoded.clear();
  }

  private byte[] whole(Chunk chunk) throws IOException {
    byte[] body = decoded.get(chunk);
    if (body == null) {
      while (!decoded.isEmpty() && keptBytes() + chunk.getLength() > KEPT_BYTES) {
        decoded.pollFirstEntry();
      }
      body = decode(chunk, chunk.getLength());
      decoded.put(chunk, body);
    }
    return body;
  }

  private long keptBytes() {
    return decoded.keySet().stream().mapToLong(Chunk::getLength).sum();
  }

  private byte[] decode(Chunk chunk, int length) throws IOException {
    long id = chunk.getObject().getId();
    Extent extent = extents.get(id);
    if (extent == null) {
      throw new TaskException(Blame.NOBODY, "The task wasn't given object " + ObjectIds.name(id));
    }
    try (var files = new ExtentFiles()) {
      InputStream body =
          files.open(extent, split.getKey().toByteArray(), Cut.BODY_SECTION).asStream();
      body.skipNBytes(chunk.getBodyStart());
      byte[] bytes = new byte[length];
      if (body.readNBytes(bytes, 0, length) < length) {
        throw new DamagedObjectException(id, "it is shorter than its chunk");
      }
      return bytes;
    } catch (DamagedObjectException e) {
      throw TaskException.damaged(e.object(), split.getPath() + ": " + e.getMessage(), e);
    }
  }
}
