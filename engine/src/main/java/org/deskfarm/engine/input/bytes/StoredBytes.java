package org.deskfarm.engine.input.bytes;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.Enclosures;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.object.SeekableSection;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** The parts of a stored file that a split has. Only the frames that are asked for are decoded. */
public final class StoredBytes implements FileBytes {
  /** Each keeps a few megabytes. */
  private static final int MOST_OPEN_CHUNKS = 12;

  private final ExtentFiles files = new ExtentFiles();
  private final Split split;
  private final Map<Long, Extent> extents;
  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private final LinkedHashMap<Chunk, SeekableSection> bodies = new LinkedHashMap<>(8, 0.75f, true);

  public StoredBytes(Split split, Map<Long, Extent> extents) {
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
    // They are opened again as they are needed, so nobody has to close this.
    try (files) {
      return readAcross(position, length);
    }
  }

  private byte[] readAcross(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      var found = chunks.floorEntry(position + done);
      long start = found == null ? -1 : position + done - found.getKey();
      if (found == null || start >= found.getValue().getLength()) {
        throw new TaskException(Blame.INPUT, split.getPath() + " points outside its row groups");
      }
      Chunk chunk = found.getValue();
      int count = (int) Math.min(length - done, chunk.getLength() - start);
      try {
        done += body(chunk).read(Enclosures.startOfText(chunk) + (int) start, bytes, done, count);
      } catch (DamagedObjectException e) {
        throw TaskException.damaged(e.object(), split.getPath() + ": " + e.getMessage(), e);
      }
    }
    return bytes;
  }

  @Override
  public boolean isSameFile(FileBytes other) {
    return other instanceof StoredBytes stored
        && !chunks.isEmpty()
        && chunks.lastEntry().equals(stored.chunks.lastEntry());
  }

  @Override
  public synchronized void forget() {
    bodies.clear();
  }

  private SeekableSection body(Chunk chunk) throws IOException {
    long id = chunk.getObject().getId();
    Extent extent = extents.get(id);
    if (extent == null) {
      throw new TaskException(Blame.NOBODY, "The task wasn't given object " + ObjectIds.name(id));
    }
    SeekableSection body = bodies.get(chunk);
    if (body == null) {
      var whole = files.openChunk(extent, ChunkKeys.of(chunk, split.getKey()), Cut.BODY_SECTION);
      body = new SeekableSection(id, Enclosures.text(chunk, split.getKey(), whole));
      bodies.put(chunk, body);
    }
    if (bodies.size() > MOST_OPEN_CHUNKS) {
      bodies.pollFirstEntry();
    }
    return body;
  }
}
