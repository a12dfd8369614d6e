package org.deskfarm.engine.input.bytes;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.deskfarm.format.BulkInputStream;

/** A file that is read at any position, and by any thread. */
public interface FileBytes {
  long size();

  /** Exactly so many bytes, which must lie within the file. */
  byte[] read(long position, int length) throws IOException;

  /** Whether both are known to be of one stored file, though they may have other parts of it. */
  default boolean isSameFile(FileBytes other) {
    return false;
  }

  /** What is read from now on comes from the disk, and not from what was kept in memory. */
  default void forget() {}

  default InputStream asStream() {
    return new BulkInputStream() {
      private long position;

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = (int) Math.min(length, size() - position);
        if (count > 0) {
          System.arraycopy(FileBytes.this.read(position, count), 0, into, offset, count);
          position += count;
        }
        return count > 0 || length == 0 ? count : -1;
      }
    };
  }

  static FileBytes of(byte[] bytes) {
    return new FileBytes() {
      @Override
      public long size() {
        return bytes.length;
      }

      @Override
      public byte[] read(long position, int length) {
        return Arrays.copyOfRange(bytes, (int) position, (int) position + length);
      }
    };
  }

  /** A part of a local file. */
  static FileBytes of(Path file, long start, long size) {
    return new FileBytes() {
      @Override
      public long size() {
        return size;
      }

      @Override
      public byte[] read(long position, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
          return Channels.newInputStream(channel.position(start + position)).readNBytes(length);
        }
      }
    };
  }
}
