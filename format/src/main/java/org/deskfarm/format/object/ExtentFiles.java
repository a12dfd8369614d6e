package org.deskfarm.format.object;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import org.deskfarm.format.wire.Extent;

/** Opens readers on any number of extents, which share a few open files. One serves one task. */
public final class ExtentFiles implements Closeable {
  private static final int MOST_OPEN = 64;

  /** The least recently used comes first. */
  private final LinkedHashMap<String, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);

  /** A reader of one of the sections that the extent covers. It works until {@link #close}. */
  public SectionReader open(Extent extent, byte[] key, int section) {
    ByteSource source =
        (position, into, offset, length) -> read(extent, position, into, offset, length);
    return new SectionReader(
        extent.getObject(), key, section, source, extent.getPosition(), extent.getLength());
  }

  private synchronized int read(Extent extent, long position, byte[] into, int offset, int length)
      throws IOException {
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
    return ByteSource.of(file).read(position, into, offset, length);
  }

  @Override
  public synchronized void close() throws IOException {
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().close();
    }
  }
}
