package org.deskfarm.client.put;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.deskfarm.engine.input.bytes.FileBytes;

/** One file of a put. */
public interface SourceFile {
  /** Relative to the put's name; empty if the put is of this file alone. */
  String name();

  /** 0 for a stream. */
  long size();

  /** Differs whenever the content may. */
  String stamp();

  InputStream open() throws IOException;

  /** Refuses bytes that may be a mix of two versions. */
  void requireUnchanged(long bytesRead) throws IOException;

  /**
   * Reads it again, and refuses unless that gives this {@link SummedStream#sum}. A write through a
   * memory map need change none of a file's times.
   */
  void requireSum(long sum) throws IOException;

  /** One that can be read again, and from any position. */
  interface Rereadable extends SourceFile {
    /** Where it is, for messages. */
    String origin();

    FileBytes bytes();

    /** As {@link #stamp}, but the same on every PC that has the file. */
    String version();

    /** Whether its content may change while its {@link #version} stays. */
    default boolean mayChangeUnseen() {
      return false;
    }

    /** When it was last written, in nanoseconds; or 0 if a move wouldn't keep that. */
    default long writtenNanos() {
      return 0;
    }

    Rereadable named(String name);

    /** Whether opening it takes a round trip, so that many are best opened at once. */
    default boolean isDistant() {
      return false;
    }
  }

  /** A file on disk, as it was when the put began. */
  record Regular(String name, Path path, long size, String times, long inode)
      implements Rereadable {
    static Regular of(String name, Path path) throws IOException {
      // A modification time can be set back; the time of the last change to the inode can't.
      // Under sshfs these don't repeat, so a sync compares every file each time.
      boolean unix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
      Map<String, Object> attributes =
          Files.readAttributes(
              path,
              unix ? "unix:size,lastModifiedTime,ctime,ino" : "size,lastModifiedTime,creationTime");
      long size = (Long) attributes.getOrDefault("size", 0L);
      String times =
          Stream.of("lastModifiedTime", unix ? "ctime" : "creationTime")
              .map(time -> (FileTime) requireNonNull(attributes.get(time)))
              .map(time -> Long.toString(time.to(TimeUnit.NANOSECONDS)))
              .collect(joining(" "));
      return new Regular(name, path, size, times, (Long) attributes.getOrDefault("ino", 0L));
    }

    /** Two files may agree in size and times, as those unpacked from one archive often do. */
    @Override
    public String stamp() {
      return path.toAbsolutePath().normalize() + "\0" + size + " " + times;
    }

    @Override
    public String version() {
      return inode + " " + size + " " + times;
    }

    /** SFTP and FAT keep no time of change, and give the modification time, in seconds, for it. */
    @Override
    public boolean mayChangeUnseen() {
      return writtenNanos() % 1_000_000_000 == 0 && times.endsWith(" " + writtenNanos());
    }

    @Override
    public long writtenNanos() {
      return Long.parseLong(times.substring(0, times.indexOf(' ')));
    }

    @Override
    public String origin() {
      return path.toString();
    }

    @Override
    public Regular named(String other) {
      return new Regular(other, path, size, times, inode);
    }

    @Override
    public InputStream open() throws IOException {
      return Files.newInputStream(path);
    }

    @Override
    public FileBytes bytes() {
      return FileBytes.of(path, 0, size);
    }

    @Override
    public void requireUnchanged(long bytesRead) throws IOException {
      if (bytesRead != size || !stamp().equals(of(name, path).stamp())) {
        throw changed();
      }
    }

    @Override
    public void requireSum(long sum) throws IOException {
      if (SummedStream.sumOf(path, size) != sum) {
        throw changed();
      }
    }

    private IOException changed() {
      return new IOException(path + " changed while it was being read, and was not stored");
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
