package org.deskfarm.engine.process;

import static org.deskfarm.engine.process.LinuxPlatform.proc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts all that Linux can't drop: private and shared pages, and whatever the processes have made
 * in memory without mapping it. Files on a disk, and reservations that are untouched, cost nothing.
 * See journal/task-memory.md.
 */
final class LinuxMemoryMeter implements MemoryMeter {
  /** A mapping's first line in smaps, with its device, inode and name. */
  private static final Pattern MAPPING =
      Pattern.compile("\\S+-\\S+ \\S+ \\S+ (\\p{XDigit}+):(\\p{XDigit}+) (\\d+) *(.*)");

  /** Files are dated by a clock that moves only in ticks. */
  private static final long TICK_MILLIS = 10;

  private static final String SEGMENT = "/SYSV";

  /** A file by its device and inode, or a {@link #SEGMENT} by its id. */
  private record Holding(String device, long number) {}

  private final Supplier<List<ProcessHandle>> processes;
  private final LastingMemory lasting;
  private final boolean withAllLasting;
  private final long startMillis = System.currentTimeMillis() - TICK_MILLIS;

  /** Files and folders that count even when no process has them open. */
  private final Set<Path> places;

  /** By its id, whether one of the processes made a segment. */
  private Map<Long, Boolean> madeSegments = new HashMap<>();

  private List<ProcessHandle> lastSeen = List.of();

  LinuxMemoryMeter(
      Supplier<List<ProcessHandle>> processes,
      List<Path> folders,
      LastingMemory lasting,
      boolean withAllLasting) {
    this.processes = processes;
    this.lasting = lasting;
    this.withAllLasting = withAllLasting;
    places = new HashSet<>(folders);
    SystemVSegment.all().forEach(earlier -> madeSegments.put(earlier.id(), false));
  }

  /** The first sum is cheap, but counts a shared page once for each sharer. */
  @Override
  public synchronized boolean exceeds(long bytes) {
    // In this order, a segment's maker has started before the processes are listed.
    List<SystemVSegment> segments = SystemVSegment.all();
    List<ProcessHandle> seen = processes.get();
    Map<Holding, Long> holdings = new HashMap<>();
    addSegments(segments, seen, holdings);
    lastSeen = seen;
    seen.forEach(process -> addOpenFiles(process, holdings));
    places.removeIf(place -> !addTree(place, holdings));
    if (withAllLasting) {
      lasting.entries().forEach(entry -> addTree(entry, holdings));
    }
    long room = bytes - holdings.values().stream().mapToLong(Long::longValue).sum();
    return seen.stream().mapToLong(LinuxMemoryMeter::residentBytes).sum() > room
        && seen.stream().mapToLong(process -> shareBytes(process, holdings.keySet())).sum() > room;
  }

  private void addSegments(
      List<SystemVSegment> segments, List<ProcessHandle> seen, Map<Holding, Long> holdings) {
    Set<Long> makers = new HashSet<>();
    seen.forEach(process -> makers.add(process.pid()));
    lastSeen.forEach(process -> makers.add(process.pid()));
    Map<Long, Boolean> known = madeSegments;
    madeSegments = new HashMap<>();
    for (SystemVSegment segment : segments) {
      boolean made = known.getOrDefault(segment.id(), makers.contains(segment.maker()));
      madeSegments.put(segment.id(), made);
      if (made) {
        lasting.claim(segment);
      }
      if (made || (withAllLasting && lasting.has(segment))) {
        holdings.put(new Holding(SEGMENT, segment.id()), segment.bytes());
      }
    }
  }

  private void addOpenFiles(ProcessHandle process, Map<Holding, Long> holdings) {
    for (Path link : KernelFiles.list(proc(process, "fd"))) {
      try {
        Path name = Files.readSymbolicLink(link);
        if (name.isAbsolute() && isForWriting(link)) {
          Statx.behind(link).ifPresent(file -> addOpenFile(process, name, file, holdings));
        }
      } catch (IOException closed) {
        // Then it holds nothing.
      }
    }
  }

  private static boolean isForWriting(Path descriptor) throws IOException {
    return Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE);
  }

  private void addOpenFile(
      ProcessHandle process, Path name, Statx file, Map<Holding, Long> holdings) {
    boolean anonymous = name.toString().startsWith("/memfd:");
    if (!anonymous && !(isInMemory(file) && (isNew(file) || !file.hasName()))) {
      return;
    }
    Optional<Path> entry = newEntryOfSharedMemory(name);
    entry.ifPresent(_ -> lasting.claim(name));
    // The worker's other files are the engine's, if a peer's folder is in memory.
    if (anonymous || entry.isPresent() || !process.equals(ProcessHandle.current())) {
      holdings.put(new Holding(file.device(), file.number()), file.bytes());
      places.add(entry.orElse(name));
    }
  }

  private Optional<Path> newEntryOfSharedMemory(Path file) {
    Path folder = OwnSharedMemory.FOLDER;
    return Optional.of(file)
        .filter(path -> path.startsWith(folder))
        .map(path -> folder.resolve(path.getName(folder.getNameCount())))
        .filter(entry -> Statx.of(entry).filter(this::isNew).isPresent());
  }

  /** False if it is gone, or on a disk. */
  private static boolean addTree(Path path, Map<Holding, Long> holdings) {
    Statx file = Statx.of(path).filter(LinuxMemoryMeter::isInMemory).orElse(null);
    if (file == null) {
      return false;
    }
    holdings.put(new Holding(file.device(), file.number()), file.bytes());
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      KernelFiles.list(path).forEach(entry -> addTree(entry, holdings));
    }
    return true;
  }

  private static boolean isInMemory(Statx file) {
    return Mounts.atStart().isInMemory(file.device());
  }

  private boolean isNew(Statx file) {
    return file.bornMillis() >= startMillis;
  }

  private static long residentBytes(ProcessHandle process) {
    String status = KernelFiles.read(proc(process, "status"));
    return 1024 * KernelFiles.sum(status, "RssAnon:", "RssShmem:", "VmSwap:");
  }

  /** A process's share of its pages, without those that are counted already. */
  private static long shareBytes(ProcessHandle process, Set<Holding> counted) {
    if (LinuxProcess.of(process.pid()).filter(LinuxProcess::runsInParentsMemory).isPresent()) {
      return 0;
    }
    String totals = KernelFiles.read(proc(process, "smaps_rollup"));
    long shared = KernelFiles.sum(totals, "Pss_Shmem:");
    if (shared > 0 && !counted.isEmpty()) {
      long twice = mappedKilobytes(process, counted);
      // It may have unmapped them meanwhile.
      totals = KernelFiles.read(proc(process, "smaps_rollup"));
      shared = Math.max(0, Math.min(shared, KernelFiles.sum(totals, "Pss_Shmem:")) - twice);
    }
    return 1024 * (KernelFiles.sum(totals, "Pss_Anon:", "SwapPss:") + shared);
  }

  private static long mappedKilobytes(ProcessHandle process, Set<Holding> holdings) {
    long kilobytes = 0;
    boolean wanted = false;
    for (String line : KernelFiles.read(proc(process, "smaps")).lines().toList()) {
      Matcher mapping = MAPPING.matcher(line);
      if (mapping.matches()) {
        String device =
            mapping.group(4).startsWith(SEGMENT)
                ? SEGMENT
                : Long.parseLong(mapping.group(1), 16) + ":" + Long.parseLong(mapping.group(2), 16);
        wanted = holdings.contains(new Holding(device, Long.parseUnsignedLong(mapping.group(3))));
      } else if (wanted) {
        kilobytes += KernelFiles.sum(line, "Pss:");
      }
    }
    return kilobytes;
  }
}
