package org.deskfarm.format.object;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import javax.crypto.SecretKey;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.jspecify.annotations.Nullable;

/** Opens readers on any number of extents, which share a few open files. One serves one task. */
public final class ExtentFiles implements Closeable {
  private static final int MOST_OPEN = 512;

  /** Linux cuts a request to fetch bytes short, at the disk's largest transfer. */
  public static final int MOST_CACHED_AT_ONCE = 1 << 20;

  private static final int MOST_READ_WHOLE = 32 << 10;

  /** The least recently used comes first. */
  private final LinkedHashMap<String, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);

  // The small extent that was read last, and its bytes.
  private @Nullable Extent lastSmall;
  private byte[] small = {};
  private int smallLength;

  /** A reader of one of the sections that the extent covers. It works until {@link #close}. */
  public SectionReader open(Extent extent, byte[] key, int section) {
    return open(extent, ObjectWriter.objectKey(key, extent.getObject()), section);
  }

  /** With the object's own key. */
  public SectionReader open(Extent extent, SecretKey key, int section) {
    ByteSource source =
        extent.getLength() <= MOST_READ_WHOLE
            ? (position, into, offset, length) -> readSmall(extent, position, into, offset, length)
            : (position, into, offset, length) -> read(extent, position, into, offset, length);
    return new SectionReader(
        key, extent.getObject(), section, source, extent.getPosition(), extent.getLength());
  }

  /** As {@link #open}, for a reader that may leave some of a chunk's columns on the disk. */
  public SectionReader openChunk(Extent extent, SecretKey key, int section) {
    var source =
        new ByteSource() {
          private boolean checked;
          private boolean cached;

          @Override
          public int read(long position, byte[] into, int offset, int length) throws IOException {
            return ExtentFiles.this.read(extent, position, into, offset, length);
          }

          @Override
          public void willRead(long position, long length) throws IOException {
            if (!checked) {
              cached = extent.getLength() <= MOST_READ_WHOLE || isCached(extent);
              checked = true;
            }
            if (!cached) {
              cache(extent, position, length);
            }
          }
        };
    return new SectionReader(
        key, extent.getObject(), section, source, extent.getPosition(), extent.getLength());
  }

  private synchronized int read(Extent extent, long position, byte[] into, int offset, int length)
      throws IOException {
    return ByteSource.of(file(extent)).read(position, into, offset, length);
  }

  /** One call of the system serves both a frame's header and the frame. */
  @SuppressWarnings("ReferenceEquality") // A reader keeps its extent.
  private synchronized int readSmall(
      Extent extent, long position, byte[] into, int offset, int length) throws IOException {
    if (extent != lastSmall) {
      lastSmall = null;
      small = small.length == 0 ? new byte[MOST_READ_WHOLE] : small;
      smallLength = read(extent, extent.getPosition(), small, 0, (int) extent.getLength());
      lastSmall = extent;
    }
    int from = Math.toIntExact(position - extent.getPosition());
    int count = Math.clamp(smallLength - from, 0, length);
    System.arraycopy(small, from, into, offset, count);
    return count;
  }

  /** Whether the system has all of it in memory. */
  public synchronized boolean isCached(Extent extent) throws IOException {
    FileChannel file = file(extent);
    try (Arena arena = Arena.ofConfined()) {
      return extent.getPosition() + extent.getLength() <= file.size()
          && file.map(MapMode.READ_ONLY, extent.getPosition(), extent.getLength(), arena)
              .isLoaded();
    }
  }

  /**
   * Has the system fetch just these bytes. A plain read of uncached bytes makes it read ahead, by
   * megabytes on some disks.
   */
  private synchronized void cache(Extent extent, long position, long length) throws IOException {
    FileChannel file = file(extent);
    long end = Math.min(position + length, file.size());
    for (long from = position; from < end; from += MOST_CACHED_AT_ONCE) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment bytes =
            file.map(MapMode.READ_ONLY, from, Math.min(MOST_CACHED_AT_ONCE, end - from), arena);
        if (!bytes.isLoaded()) {
          bytes.load();
        }
      } catch (InternalError unreadable) {
        throw new IOException("can't read " + extent.getFile(), unreadable);
      }
    }
  }

  private FileChannel file(Extent extent) throws IOException {
    FileChannel file = open.get(extent.getFile());
    if (file == null) {
      if (open.size() == MOST_OPEN) {
        open.pollFirstEntry().getValue().close();
      }
      try {
        file = FileChannel.open(Path.of(extent.getFile()));
      } catch (NoSuchFileException e) {
        throw new DamagedObjectException(extent.getObject(), "its file is gone");
      }
      open.put(extent.getFile(), file);
    }
    return file;
  }

  @Override
  public synchronized void close() throws IOException {
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().close();
    }
  }

  /** Tells a chunk's extent from the others of its task, which may be of the same object. */
  public static long idOf(Extent extent) {
    return idOf(extent.getObject(), extent.getSection());
  }

  public static long idOf(Chunk chunk) {
    return idOf(chunk.getObject().getId(), chunk.getOnlySection());
  }

  private static long idOf(long object, int section) {
    return section == 0 ? object : ObjectIds.hash(object) + section;
  }
}
