package org.deskfarm.peer.tasks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.engine.process.Folders;
import org.jspecify.annotations.Nullable;

/**
 * Files in memory for gathered pieces. In the scratch space the system would write them to the disk
 * within half a minute, although they can be fetched again and are read only once. Linux alone has
 * such files; elsewhere every piece goes to the scratch space.
 */
public final class PieceMemory {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** Containers may share /dev/shm, and a process id means something only in its own namespace. */
  static final String PREFIX = "deskfarm-pieces-" + processNamespace() + "-";

  private static final Pattern OWNER = Pattern.compile(PREFIX + "(\\d{1,18})-\\d+");

  /** All of this process's files are under one folder, which a confined worker can be shown. */
  public static final Path OWN_FOLDER =
      SHARED_MEMORY.resolve(
          PREFIX + ProcessHandle.current().pid() + "-" + (new SecureRandom().nextLong() >>> 1));

  /** The system is asked what it can spare after this many bytes. */
  private static final long STEP_BYTES = 16 << 20;

  private static final long LEAST_FREE_BYTES = 256 << 20;

  private final Path root;
  private final long mostBytes;
  private final BooleanSupplier systemHasRoom;

  // Guarded by this, as are the folders.
  private long usedBytes;
  private long sinceAskedBytes = STEP_BYTES;
  private boolean room;

  PieceMemory(Path root, long mostBytes, BooleanSupplier systemHasRoom) {
    this.root = root;
    this.mostBytes = mostBytes;
    this.systemHasRoom = systemHasRoom;
  }

  /** Up to half of what tasks are allowed, and a quarter of the PC's memory. */
  public static PieceMemory ofThisPc(long taskAllowanceBytes) {
    freeAbandoned();
    long installed =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new PieceMemory(
        OWN_FOLDER,
        Math.min(taskAllowanceBytes / 2, installed / 4),
        () ->
            hasOwnFolder()
                && SHARED_MEMORY.toFile().getUsableSpace() > LEAST_FREE_BYTES
                && availableBytes() > installed / 4);
  }

  private static Object processNamespace() {
    try {
      return Files.getAttribute(Path.of("/proc/self/ns/pid"), "unix:ino");
    } catch (IOException | UnsupportedOperationException notLinux) {
      return 0;
    }
  }

  /** Its name is public, so if it was cleared away, another account may have made one. */
  private static boolean hasOwnFolder() {
    var _ = OWN_FOLDER.toFile().mkdir();
    return isOurs(OWN_FOLDER);
  }

  /** Deletes the files of peers that have ended, which outlast a process that is killed. */
  public static void freeAbandoned() {
    freeAbandoned(SHARED_MEMORY, 0);
  }

  /** For a process that is about to exit. */
  public static void freeOwn() {
    freeAbandoned(SHARED_MEMORY, ProcessHandle.current().pid());
  }

  static void freeAbandoned(Path root, long exiting) {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(root, PREFIX + "*")) {
      for (Path folder : folders) {
        Matcher name = OWNER.matcher(folder.getFileName().toString());
        if (name.matches() && isOurs(folder)) {
          long process = Long.parseLong(name.group(1));
          if (process == exiting || hasEnded(process)) {
            Folders.delete(folder);
          }
        }
      }
    } catch (IOException | DirectoryIteratorException noSharedMemory) {
      // Then nothing was put there.
    }
  }

  /** Anyone can make a folder here, and could swap what is in it for a link as it is deleted. */
  private static boolean isOurs(Path folder) {
    try {
      return Files.getOwner(folder, NOFOLLOW_LINKS)
          .getName()
          .equals(System.getProperty("user.name"));
    } catch (IOException gone) {
      return false;
    }
  }

  /** The JDK takes a process that nobody has reaped yet for a live one. */
  private static boolean hasEnded(long process) {
    try {
      return Files.readString(Path.of("/proc/" + process + "/status"), ISO_8859_1)
          .contains("\nState:\tZ");
    } catch (IOException e) {
      return ProcessHandle.of(process).isEmpty();
    }
  }

  private static long availableBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/meminfo")).stream()
          .filter(line -> line.startsWith("MemAvailable:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException notLinux) {
      return 0;
    }
  }

  /** Takes no lock, since it is called on the loop. */
  Folder newFolder() {
    return new Folder();
  }

  private boolean admits(long bytes) {
    if (usedBytes + bytes > mostBytes) {
      return false;
    }
    sinceAskedBytes += bytes;
    if (sinceAskedBytes >= STEP_BYTES) {
      sinceAskedBytes = 0;
      room = systemHasRoom.getAsBoolean() && bytes < root.toFile().getUsableSpace() / 2;
    }
    return room;
  }

  private static final class Entry {
    final Path file;
    long bytes;

    Entry(Path file) {
      this.file = file;
    }
  }

  /** Numbered files, in a folder that is made when the first is needed. */
  final class Folder {
    private final Map<Integer, Entry> entries = new HashMap<>();
    private @Nullable Path path;
    private boolean asked;
    private volatile boolean givenUp;

    /** Whether more may still be put here. */
    boolean isInUse() {
      return !givenUp;
    }

    /** A write has failed, perhaps here. What has been written stays. */
    void giveUp() {
      givenUp = true;
    }

    /** The file to append this many bytes to, or null if there is no room for them. */
    @Nullable Path take(int number, long bytes) {
      synchronized (PieceMemory.this) {
        if (!asked) {
          asked = true;
          // The last answer may be from another night.
          sinceAskedBytes = STEP_BYTES;
        }
        if (givenUp || !admits(bytes)) {
          return null;
        }
        Entry entry = entries.get(number);
        if (entry == null) {
          try {
            if (path == null) {
              path = Files.createTempDirectory(root, PREFIX + ProcessHandle.current().pid() + "-");
            }
          } catch (IOException e) {
            room = false;
            return null;
          }
          entry = new Entry(path.resolve(Integer.toString(number)));
          entries.put(number, entry);
        }
        entry.bytes += bytes;
        usedBytes += bytes;
        return entry.file;
      }
    }

    /** Returns the file, if there is one, for the caller to delete. */
    @Nullable Path giveBack(int number) {
      synchronized (PieceMemory.this) {
        Entry entry = entries.remove(number);
        if (entry == null) {
          return null;
        }
        usedBytes -= entry.bytes;
        return entry.file;
      }
    }

    /** Nothing may be taken meanwhile, or afterwards. */
    void delete() {
      Path made;
      synchronized (PieceMemory.this) {
        entries.values().forEach(entry -> usedBytes -= entry.bytes);
        entries.clear();
        made = path;
      }
      if (made != null) {
        Folders.delete(made);
      }
    }
  }
}
