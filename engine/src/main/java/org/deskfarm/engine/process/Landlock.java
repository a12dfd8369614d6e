package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNullElse;
import static org.deskfarm.engine.process.CLibrary.CLOSE;
import static org.deskfarm.engine.process.CLibrary.PRCTL;
import static org.deskfarm.engine.process.CLibrary.SYSCALL;
import static org.deskfarm.engine.process.CLibrary.call;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Linux's Landlock, which needs no root rights and no second account. It binds the thread that asks
 * for it and all that this starts, for good. A bound process can't open the memory of one that
 * isn't, nor signal it from Linux 6.12 on.
 */
final class Landlock {
  // These numbers are the same on x86-64 and AArch64.
  private static final long CREATE_RULESET = 444;
  private static final long ADD_RULE = 445;
  private static final long RESTRICT_SELF = 446;
  private static final long ASK_VERSION = 1;
  private static final long RULE_PATH_BENEATH = 1;
  private static final long RULE_NET_PORT = 2;
  private static final long PR_SET_NO_NEW_PRIVS = 38;

  private static final long EXECUTE = 1;
  private static final long WRITE_FILE = 1 << 1;
  private static final long READ_FILE = 1 << 2;
  private static final long READ_FOLDER = 1 << 3;
  private static final long MOVE = 1 << 13;
  private static final long TRUNCATE = 1 << 14;
  private static final long FILE_RIGHTS = EXECUTE | WRITE_FILE | READ_FILE | TRUNCATE;
  private static final long ALL_RIGHTS = (TRUNCATE << 1) - 1;
  private static final long RESOLVE_UNIX = 1 << 16;
  private static final long CONNECT_TCP = 1 << 1;
  private static final long SCOPE_ABSTRACT_SOCKET = 1;
  private static final long SCOPE_SIGNAL = 1 << 1;

  /** Linux 6.2. Earlier versions let any file of the account be truncated. */
  private static final int LEAST_VERSION = 3;

  private static final int VERSION_WITH_NETWORK = 4;
  private static final int VERSION_WITH_SCOPES = 6;
  private static final int VERSION_WITH_SOCKET_FILES = 9;

  /** R's parallel package reaches its own processes on one of a thousand ports from here on. */
  private static final long R_CLUSTER_PORTS = 11_000;

  private static final Path ROOT = Path.of("/");

  /** Files there may be written to, as /dev/null is, but none made. */
  private static final List<Path> DEVICES = List.of(Path.of("/dev"), Path.of("/proc"));

  private final Arena arena;
  private final int ruleset;

  /** The paths that get less than all rights, and the folders above them. */
  private final Map<Path, Long> limited = new HashMap<>();

  private final Set<Path> above = new HashSet<>();

  private Landlock(Arena arena, long fileRights, long networkRights, long scopes) {
    this.arena = arena;
    // An older kernel accepts this longer structure as long as its tail is zero.
    MemorySegment handled = arena.allocateFrom(JAVA_LONG, fileRights, networkRights, scopes);
    ruleset = call(SYSCALL, CREATE_RULESET, handled.address(), handled.byteSize());
  }

  static boolean isAvailable() {
    return version() >= LEAST_VERSION;
  }

  private static int version() {
    return call(SYSCALL, CREATE_RULESET, 0, 0, ASK_VERSION);
  }

  /**
   * Never call this in a process that has secrets: threads that this one starts are bound too, and
   * through them a bound child could open the memory of the whole process.
   *
   * @param readOnly files and folders outside the enclosure that must not be changed
   * @param hidden files outside it that must not be opened
   * @param ownMemory /dev/shm is this process's {@link OwnSharedMemory own}; otherwise it is closed
   */
  static void bindThisThread(
      Platform.Enclosure enclosure, List<Path> readOnly, List<Path> hidden, boolean ownMemory)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long scopes = version() >= VERSION_WITH_SCOPES ? SCOPE_SIGNAL : 0;
      new Landlock(arena, ALL_RIGHTS, 0, scopes).bind(enclosure, readOnly, hidden, ownMemory);
    }
  }

  /**
   * From Linux 6.7 on, it makes no TCP connection either, and from 7.1 on none to a Unix socket but
   * those of its own processes.
   */
  static void readOnlyFrom(List<Path> places) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long network = version() >= VERSION_WITH_NETWORK ? CONNECT_TCP : 0;
      long sockets = version() >= VERSION_WITH_SOCKET_FILES ? RESOLVE_UNIX : 0;
      long scopes = version() >= VERSION_WITH_SCOPES ? SCOPE_ABSTRACT_SOCKET : 0;
      // Moving a file to another folder is denied wherever it isn't allowed.
      var rules = new Landlock(arena, READ_FILE | MOVE | sockets, network, scopes);
      places.forEach(place -> rules.allow(place, READ_FILE | MOVE));
      if (network != 0) {
        LongStream.range(R_CLUSTER_PORTS, R_CLUSTER_PORTS + 1_000).forEach(rules::allowPort);
      }
      rules.enforce();
    }
  }

  private void bind(
      Platform.Enclosure enclosure, List<Path> readOnly, List<Path> hidden, boolean ownMemory)
      throws IOException {
    for (Path folder : enclosure.writable()) {
      allow(folder, ALL_RIGHTS);
    }
    for (Path folder : enclosure.readable()) {
      allow(folder, READ_FILE);
      entries(folder).stream().filter(Files::isSymbolicLink).forEach(to -> allow(to, READ_FILE));
    }
    Mounts mounts = Mounts.ofThisProcess();
    for (Path path : readOnly) {
      if (Files.exists(path)) {
        limit(path.toRealPath(), READ_FILE | EXECUTE);
      }
      if (OwnSharedMemory.isInside(path)) {
        allow(path, READ_FILE | EXECUTE);
      }
    }
    for (Path place : placesOf(enclosure)) {
      mounts.namesOf(place).forEach(name -> limit(name, 0));
    }
    for (Path place : Stream.concat(Stream.of(OwnSharedMemory.FOLDER), hidden.stream()).toList()) {
      if (Files.exists(place)) {
        mounts.namesOf(place.toRealPath()).forEach(name -> limit(name, 0));
      }
    }
    if (ownMemory) {
      allow(OwnSharedMemory.FOLDER, ALL_RIGHTS);
    }
    allow(ROOT, READ_FOLDER);
    allowAround(ROOT, READ_FILE | EXECUTE);
    DEVICES.forEach(folder -> allowAround(folder, FILE_RIGHTS));
    enforce();
  }

  private void enforce() throws IOException {
    if (call(PRCTL, PR_SET_NO_NEW_PRIVS, 1) < 0 || call(SYSCALL, RESTRICT_SELF, ruleset) < 0) {
      throw new IOException("the kernel refused to confine it");
    }
    call(CLOSE, ruleset);
  }

  /** Where the closed folder's files really are: parts of it may be links to another disk. */
  private static List<Path> placesOf(Platform.Enclosure enclosure) throws IOException {
    Path closed = enclosure.closed();
    List<Path> places = new ArrayList<>(List.of(closed.toRealPath()));
    for (Path entry : entries(closed)) {
      List<Path> parts = new ArrayList<>(List.of(entry));
      // What jobs and the peer's tasks make and remove is not looked into.
      if (enclosure.writable().stream().noneMatch(folder -> folder.startsWith(entry))) {
        parts.addAll(entries(entry));
      }
      for (Path part : parts) {
        if (Files.isSymbolicLink(part) && Files.exists(part)) {
          places.add(part.toRealPath());
        }
      }
    }
    return places;
  }

  private static List<Path> entries(Path folder) {
    return Stream.of(requireNonNullElse(folder.toFile().list(), new String[0]))
        .map(folder::resolve)
        .toList();
  }

  private void limit(Path path, long rights) {
    limited.put(path, rights);
    for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
      above.add(parent);
    }
  }

  /** Landlock can only allow, so a path is limited by allowing all that is beside the way to it. */
  private void allowAround(Path path, long inherited) {
    long rights = inherited & limited.getOrDefault(path, ALL_RIGHTS);
    if (rights == 0) {
      return;
    }
    if (!above.contains(path)) {
      allow(path, rights);
      return;
    }
    for (Path entry : entries(path)) {
      if (!Files.isSymbolicLink(entry)) {
        allowAround(entry, rights);
      }
    }
  }

  private void allowPort(long port) {
    MemorySegment rule = arena.allocateFrom(JAVA_LONG, CONNECT_TCP, port);
    call(SYSCALL, ADD_RULE, ruleset, RULE_NET_PORT, rule.address());
  }

  /** What can't be opened here is simply not allowed. */
  private void allow(Path path, long rights) {
    int file = CLibrary.openPath(path);
    if (file >= 0) {
      MemorySegment rule = arena.allocate(Long.BYTES + Integer.BYTES, Long.BYTES);
      rule.set(JAVA_LONG, 0, Files.isDirectory(path) ? rights : rights & FILE_RIGHTS);
      rule.set(JAVA_INT, Long.BYTES, file);
      call(SYSCALL, ADD_RULE, ruleset, RULE_PATH_BENEATH, rule.address());
      call(CLOSE, file);
    }
  }
}
