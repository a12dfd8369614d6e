package org.deskfarm.format.object;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads any part of a chunk's body, and leaves most other frames on the disk. Only a frame's seal
 * vouches for its length, so a frame is passed over only where it is known to be a full one: after
 * the writer has given up looking for tables, or if the first shows that all have one small size.
 */
public final class SeekableSection {
  /** Those that a writer may cut at a line's end: a file's first, and three tries at a table. */
  private static final int UNEVEN_FRAMES = 4;

  private static final int KEPT_FRAMES = 16;

  private final long id;
  private final SectionReader ahead;

  /** By their offsets, readers that are at the frames of text. Tables have null. */
  private final NavigableMap<Integer, @Nullable SectionReader> frames = new TreeMap<>();

  private final Map<Integer, byte[]> tables = new HashMap<>();
  private final LinkedHashMap<Integer, byte[]> kept = new LinkedHashMap<>(16, 0.75f, true);
  private int passedBytes;
  private int textFrames;
  private boolean small;

  public SeekableSection(long id, SectionReader unread) {
    this.id = id;
    ahead = unread;
  }

  /** Reads at least one byte, and returns how many. */
  public int read(int position, byte[] into, int offset, int length) throws IOException {
    while (passedBytes <= position) {
      pass();
    }
    var frame = requireNonNull(frames.floorEntry(position));
    SectionReader reader = frame.getValue();
    byte[] bytes = (reader == null ? tables : kept).get(frame.getKey());
    if (bytes == null) {
      var own = new SectionReader(requireNonNull(reader));
      if (position == frame.getKey() && own.nextLength() <= length) {
        // No other read is likely to want any of it.
        return own.read(into, offset);
      }
      bytes = keep(frame.getKey(), own);
    }
    int start = position - frame.getKey();
    int count = Math.min(length, bytes.length - start);
    System.arraycopy(bytes, start, into, offset, count);
    return count;
  }

  private void pass() throws IOException {
    int length = ahead.nextLength();
    if (length < 0) {
      throw new DamagedObjectException(id, "it is shorter than its chunk");
    } else if (ahead.isAtText()) {
      frames.put(passedBytes, new SectionReader(ahead));
      boolean full =
          small
              ? length == ObjectWriter.SEEKABLE_FRAME_BYTES
              : ++textFrames > UNEVEN_FRAMES && length == ObjectWriter.FRAME_BYTES;
      if (!full || !ahead.skipFrame()) {
        var _ = keep(passedBytes, ahead);
      }
      small |= passedBytes == 0 && length == ObjectWriter.SEEKABLE_FRAME_BYTES;
    } else {
      textFrames = 0;
      frames.put(passedBytes, null);
      tables.put(passedBytes, next(ahead));
    }
    passedBytes += length;
  }

  private byte[] keep(int position, SectionReader reader) throws IOException {
    if (kept.size() == KEPT_FRAMES) {
      kept.pollFirstEntry();
    }
    byte[] bytes = next(reader);
    kept.put(position, bytes);
    return bytes;
  }

  private static byte[] next(SectionReader reader) throws IOException {
    byte[] bytes = new byte[reader.nextLength()];
    var _ = reader.read(bytes, 0);
    return bytes;
  }
}
