package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.deskfarm.engine.process.CLibrary.call;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A /dev/shm that only one process and its children see, and that goes when they do. The C library
 * keeps semaphores there, without which Python has no pool of processes. Landlock can't tell one
 * job's from another's, so this takes namespaces, which some systems deny to ordinary accounts.
 */
public final class OwnSharedMemory {
  static final Path FOLDER = Path.of("/dev/shm");

  /** A process with threads can't enter a user namespace, so the JVM must start in one. */
  private static final List<String> UNSHARE =
      List.of(
          "unshare",
          "--map-current-user",
          "--keep-caps",
          "--mount",
          "--propagation=slave",
          "--ipc");

  private static final long READ_ONLY = 1;
  private static final long NO_SETUID_NOR_DEVICES = 2 | 4;
  private static final long NO_PROGRAMS = 8;
  private static final long REMOUNT = 32;
  private static final long BIND = 4096;
  private static final int CAPABILITY_VERSION = 0x20080522;
  private static final int CAPABILITY_WORDS = 6;

  private OwnSharedMemory() {}

  public static boolean isAvailable() {
    var trial = new ProcessBuilder(inNamespaces(List.of("true"))).redirectErrorStream(true);
    try {
      return Files.isDirectory(FOLDER)
          && trial.redirectOutput(Redirect.DISCARD).start().onExit().join().exitValue() == 0;
    } catch (IOException noUnshare) {
      return false;
    }
  }

  /** A command that becomes the given one, which may then {@link #mount}. */
  static List<String> inNamespaces(List<String> command) {
    return Stream.concat(UNSHARE.stream(), command.stream()).toList();
  }

  /**
   * Covers /dev/shm, but for the enclosure's readable folders, and gives up the right to do more.
   *
   * @return false if that would hide files that are needed
   */
  static boolean mount(Platform.Enclosure enclosure, List<Path> needed) throws IOException {
    List<Path> places = new ArrayList<>(needed);
    places.add(enclosure.closed());
    places.addAll(enclosure.writable());
    try (Arena arena = Arena.ofConfined()) {
      boolean free = true;
      for (Path place : places) {
        free &= !isInside(place);
      }
      if (free) {
        cover(arena, enclosure.readable());
      }
      long header = arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION, 0).address();
      if (call(CLibrary.CAPSET, header, arena.allocate(JAVA_INT, CAPABILITY_WORDS).address()) < 0) {
        throw new IOException("its rights in its namespace could not be given up");
      }
      return free;
    }
  }

  private static void cover(Arena arena, List<Path> readable) throws IOException {
    Map<Path, Integer> kept = new LinkedHashMap<>();
    for (Path folder : readable) {
      if (isInside(folder)) {
        kept.put(folder.toRealPath(), CLibrary.openPath(folder));
      }
    }
    mount(arena, source(), FOLDER, NO_SETUID_NOR_DEVICES);
    for (Map.Entry<Path, Integer> folder : kept.entrySet()) {
      Path place = Files.createDirectories(folder.getKey());
      mount(arena, "/proc/self/fd/" + folder.getValue(), place, BIND);
      mount(arena, "none", place, REMOUNT | BIND | READ_ONLY | NO_SETUID_NOR_DEVICES | NO_PROGRAMS);
    }
  }

  /** Whether /dev/shm, and with it the System V segments, are this very process's own. */
  static boolean isMounted() {
    return Mounts.atStart().hasTmpfsCalled(source());
  }

  private static String source() {
    return "deskfarm-" + ProcessHandle.current().pid();
  }

  static boolean isInside(Path path) throws IOException {
    return Files.exists(path)
        && Files.exists(FOLDER)
        && path.toRealPath().startsWith(FOLDER.toRealPath());
  }

  private static void mount(Arena arena, String source, Path place, long flags) throws IOException {
    long from = arena.allocateFrom(source).address();
    long onto = arena.allocateFrom(place.toString()).address();
    if (call(CLibrary.MOUNT, from, onto, arena.allocateFrom("tmpfs").address(), flags) < 0) {
      throw new IOException("nothing could be mounted on " + place);
    }
  }
}
