package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.engine.input.ParquetLayout;

/** One file of a put. */
sealed interface SourceFile {
  /** Relative to the put's name; empty if the put is of this file alone. */
  String name();

  /** 0 for a stream. */
  long size();

  /** Differs whenever the content may. */
  String stamp();

  InputStream open() throws IOException;

  /** See {@link ParquetLayout#cuts}. A stream's footer comes too late to cut it by. */
  default List<Long> parquetCuts(int chunkSize) throws IOException {
    return List.of();
  }

  /** Refuses bytes that may be a mix of two versions. */
  void requireUnchanged(long bytesRead) throws IOException;

  /**
   * Reads it again, and refuses unless that gives this {@link SummedStream#sum}. A write through a
   * memory map need change none of a file's times.
   */
  void requireSum(long sum) throws IOException;

  /** A file on disk, as it was when the put began. */
  record Regular(String name, Path path, long size, String stamp) implements SourceFile {
    static Regular of(String name, Path path) throws IOException {
      // A modification time can be set back; the time of the last change to the inode can't.
      boolean unix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
      Map<String, Object> attributes =
          Files.readAttributes(
              path, unix ? "unix:size,lastModifiedTime,ctime" : "size,lastModifiedTime");
      long size = (Long) attributes.getOrDefault("size", 0L);
      // Two files may agree in all of these, as those unpacked from one archive often do.
      String stamp = path.toAbsolutePath().normalize() + "\0" + new TreeMap<>(attributes);
      return new Regular(name, path, size, stamp);
    }

    @Override
    public InputStream open() throws IOException {
      return Files.newInputStream(path);
    }

    @Override
    public List<Long> parquetCuts(int chunkSize) throws IOException {
      return ParquetLayout.cuts(path, size, chunkSize);
    }

    @Override
    public void requireUnchanged(long bytesRead) throws IOException {
      if (bytesRead != size || !equals(of(name, path))) {
        throw changed();
      }
    }

    @Override
    public void requireSum(long sum) throws IOException {
      try (var again = new SummedStream(open())) {
        again.transferTo(OutputStream.nullOutputStream());
        if (again.sum() != sum) {
          throw changed();
        }
      }
    }

    private IOException changed() {
      return new IOException(path + " changed while it was being read; nothing was stored");
    }
  }

  /** A pipe, which can be read once. */
  record Piped(InputStream stream) implements SourceFile {
    @Override
    public String name() {
      return "";
    }

    @Override
    public long size() {
      return 0;
    }

    @Override
    public String stamp() {
      return "";
    }

    @Override
    public InputStream open() {
      return stream;
    }

    @Override
    public void requireUnchanged(long bytesRead) {}

    @Override
    public void requireSum(long sum) {}
  }
}
