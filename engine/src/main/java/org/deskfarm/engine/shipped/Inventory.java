package org.deskfarm.engine.shipped;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.deskfarm.engine.TaskContext;

/**
 * What was written into a folder of shipped files. They lie there in the clear, where a virus
 * scanner, a clean-up, a bad disk or a task can change them.
 */
public final class Inventory {
  /** A check reads this much. Beyond it, it trusts a file whose size and times are unchanged. */
  private static final long BYTES_ALWAYS_READ = 16 << 20;

  /** A bad disk changes no time, so everything is read this often. */
  private static final Duration FULL_CHECK_INTERVAL = Duration.ofMinutes(10);

  private static final String MODIFIED = "lastModifiedTime";
  private static final String PYTHON_CACHE = "__pycache__";
  private static final FileTime LONG_AGO = FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));

  private sealed interface Content {}

  private record Bytes(long size, long checksum) implements Content {}

  private record Link(Path target) implements Content {}

  private final Path folder;
  private final Map<Path, Content> written = new LinkedHashMap<>();
  private final Map<Path, Map<String, Object>> stamps = new HashMap<>();
  private final Map<Path, Set<PosixFilePermission>> modes = new HashMap<>();
  private final Map<Path, FileTime> complete = new LinkedHashMap<>();

  private long lastFullCheckNanos = System.nanoTime();

  public Inventory(Path folder) throws IOException {
    this.folder = folder.toRealPath();
  }

  public Path folder() {
    return folder;
  }

  /** The checksum is a CRC-32C of the bytes as they were written, not as they were read back. */
  public void addFile(Path file, long size, long checksum) {
    written.put(file, new Bytes(size, checksum));
  }

  /** For a file that was not written here, and can only be taken as it is. */
  void addAsItIs(Path file) throws IOException {
    written.put(file, read(file));
  }

  void move(Path from, Path to) {
    written.put(to, requireNonNull(written.remove(from)));
  }

  /** Takes a file off the list, and says whether it was still as it was written. */
  boolean remove(Path file) {
    boolean intact = holds(file, requireNonNull(written.remove(file)), true);
    stamps.remove(file);
    return intact;
  }

  void addLink(Path link, Path target) {
    written.put(link, new Link(target));
  }

  /** The name of a file that is gone or differs, or that was written to since the last check. */
  public synchronized Optional<Path> changed(TaskContext context) {
    boolean full = System.nanoTime() - lastFullCheckNanos > FULL_CHECK_INTERVAL.toNanos();
    long budget = full ? Long.MAX_VALUE : BYTES_ALWAYS_READ;
    for (Map.Entry<Path, Content> entry : written.entrySet()) {
      context.alive();
      long size = entry.getValue() instanceof Bytes bytes ? bytes.size() : 0;
      boolean read = size <= budget;
      budget -= read ? size : 0;
      if (!holds(entry.getKey(), entry.getValue(), read)) {
        return Optional.of(folder.relativize(entry.getKey()));
      }
    }
    if (full) {
      lastFullCheckNanos = System.nanoTime();
    }
    return Optional.empty();
  }

  /** Gives a file a second name, and the mode that it had before any task could change it. */
  synchronized void link(Path file, Path name) throws IOException {
    Map<String, Object> before = stamp(file);
    var view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    if (view != null) {
      Set<PosixFilePermission> mode = view.readAttributes().permissions();
      Set<PosixFilePermission> first = modes.computeIfAbsent(file, _ -> mode);
      if (!first.equals(mode)) {
        view.setPermissions(first);
      }
    }
    Files.createLink(name, file);
    restamp(file, before);
  }

  synchronized void unlink(Path file, Path name) throws IOException {
    Map<String, Object> before = stamp(file);
    Files.delete(name);
    restamp(file, before);
  }

  /** A change of names moves a file's ctime, which would have the next check read all of it. */
  private void restamp(Path file, Map<String, Object> before) throws IOException {
    Map<String, Object> after = stamp(file);
    if (Stream.of(MODIFIED, "size")
        .allMatch(key -> Objects.equals(before.get(key), after.get(key)))) {
      stamps.replace(file, before, after);
    }
  }

  /** Makes a folder and those under it read-only, once all is written there. */
  void closeFolders(Path top) throws IOException {
    try (Stream<Path> paths = Files.walk(top)) {
      for (Path path : paths.filter(each -> Files.isDirectory(each, NOFOLLOW_LINKS)).toList()) {
        markComplete(path);
        path.toFile().setReadOnly();
      }
    }
  }

  /** Nothing more is to be made in this folder. Any change then shows, however coarse the clock. */
  public void markComplete(Path path) throws IOException {
    complete.put(path, Files.getLastModifiedTime(Files.setLastModifiedTime(path, LONG_AGO)));
  }

  /**
   * The name of a complete folder in which something has been made, even if that is gone again.
   * Modes bind neither root nor Windows.
   */
  public Optional<Path> writtenFolder() {
    return complete.keySet().stream()
        .filter(this::wasWrittenTo)
        .findFirst()
        .map(folder::relativize);
  }

  /** What Python compiles beside its sources changes no answer. */
  private boolean wasWrittenTo(Path path) {
    if (path.endsWith(PYTHON_CACHE)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      List<Path> added =
          entries
              .filter(each -> !written.containsKey(each) && !complete.containsKey(each))
              .toList();
      return added.isEmpty()
          ? !Files.getLastModifiedTime(path).equals(complete.get(path))
          : !added.equals(List.of(path.resolve(PYTHON_CACHE)));
    } catch (IOException | UncheckedIOException unreadable) {
      return true;
    }
  }

  private boolean holds(Path path, Content content, boolean read) {
    try {
      if (content instanceof Link(Path target)) {
        return Files.readSymbolicLink(path).equals(target);
      }
      Map<String, Object> stamp = stamp(path);
      Map<String, Object> earlier = stamps.get(path);
      if (earlier != null && !Objects.equals(earlier.get(MODIFIED), stamp.get(MODIFIED))) {
        return false;
      }
      boolean intact = (!read && stamp.equals(earlier)) || content.equals(read(path));
      if (intact) {
        stamps.put(path, stamp);
      }
      return intact;
    } catch (IOException goneOrLocked) {
      return false;
    }
  }

  /** Unix's ctime can't be set back, as the time of modification can. */
  private static Map<String, Object> stamp(Path file) throws IOException {
    boolean unix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
    return Files.readAttributes(
        file, (unix ? "unix:ctime,size," : "size,") + MODIFIED, NOFOLLOW_LINKS);
  }

  private static Bytes read(Path file) throws IOException {
    var checksum = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(file), checksum)) {
      return new Bytes(in.transferTo(OutputStream.nullOutputStream()), checksum.getValue());
    }
  }
}
