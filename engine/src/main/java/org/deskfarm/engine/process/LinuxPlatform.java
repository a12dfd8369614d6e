package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.engine.process.KernelFiles.read;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.StringTokenizer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.format.object.ExtentFiles;

/** Reads /proc, and calls the C library. */
final class LinuxPlatform implements Platform {
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final int FADV_WILLNEED = 3;
  private static final int FADV_DONTNEED = 4;
  private static final int PR_SET_DUMPABLE = 4;
  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int WNOHANG = 1;
  private static final int SIGSTOP = 19;
  private static final int CHILDRENS_FAULTS = 9;
  private static final int SHORT_PATH_BYTES = 60;
  private static final boolean LISTS_CHILDREN = Files.exists(Path.of("/proc/thread-self/children"));

  private final OtherPlatform portable = new OtherPlatform();
  private final OrphanReaper undertaker = new OrphanReaper();
  private final LastingMemory lasting = new LastingMemory();

  /** Present if /dev/shm is diverted, and so every task is traced. */
  private volatile Optional<Path> tracersFolder = Optional.empty();

  @Override
  public Optional<Launcher> confining(Enclosure enclosure) {
    return Landlock.isAvailable()
        ? Optional.of(new LandlockLauncher(enclosure, OwnSharedMemory.isAvailable()))
        : Optional.empty();
  }

  @Override
  public boolean canBeHermetic() {
    return Landlock.isAvailable();
  }

  @Override
  public Denials makeThreadHermetic(List<Path> readable, Path scratch) throws IOException {
    if (!canBeHermetic()) {
      return Optional::empty;
    }
    // A thread can have only one tracer. A worker that diverts serves one job, so it shares a note.
    Path folder = tracersFolder.orElse(scratch);
    boolean traced = tracersFolder.isPresent() || TracingProcess.traceThisThread(folder);
    Landlock.readOnlyFrom(Stream.concat(readable.stream(), Stream.of(folder)).toList());
    if (traced) {
      Seccomp.stopAt(DeniedReads.CALLS, /* wantsResult= */ true);
    }
    return new DeniedReads(folder);
  }

  @Override
  public void provideSharedMemory(Path folder) throws IOException {
    if (DivertedSharedMemory.divertIfClosed(folder)) {
      tracersFolder = Optional.of(folder);
    }
  }

  @Override
  public void freeSharedMemory() {
    lasting.free();
    tracersFolder
        .map(DivertedSharedMemory::placeIn)
        .ifPresent(diverted -> KernelFiles.list(diverted).forEach(Folders::delete));
  }

  @Override
  public List<ProcessHandle> taskProcesses() {
    return undertaker.without(ProcessTree.descendants(ProcessHandle.current()));
  }

  @Override
  public void hideMemory() {
    CLibrary.call(CLibrary.PRCTL, PR_SET_DUMPABLE, 0);
  }

  @Override
  public boolean runsAsLocalSystem() {
    return false;
  }

  @Override
  public List<String> atLowPriority(List<String> command) {
    return portable.atLowPriority(command);
  }

  @Override
  public void uncache(Path file) {
    withDescriptor(file, open -> CLibrary.call(CLibrary.FADVISE, open, 0, 0, FADV_DONTNEED));
  }

  @Override
  public void prefetch(Path file, long position, long length) {
    withDescriptor(
        file,
        open -> {
          for (long done = 0; done < length; done += ExtentFiles.MOST_CACHED_AT_ONCE) {
            long step = Math.min(ExtentFiles.MOST_CACHED_AT_ONCE, length - done);
            CLibrary.call(CLibrary.FADVISE, open, position + done, step, FADV_WILLNEED);
          }
        });
  }

  private static void withDescriptor(Path file, IntConsumer action) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          CLibrary.call(
              CLibrary.OPEN,
              arena.allocateFrom(file.toString()).address(),
              READ_ONLY_CLOSE_ON_EXEC);
      if (descriptor >= 0) {
        action.accept(descriptor);
        CLibrary.call(CLibrary.CLOSE, descriptor);
      }
    }
  }

  @Override
  public List<String> jvmFlags() {
    return List.of("-XX:+UseTransparentHugePages");
  }

  @Override
  public List<String> threadPriorityFlags() {
    // Java's priorities do nothing here without this policy. Its warning is about raising them.
    List<String> flags =
        new ArrayList<>(List.of("-XX:ThreadPriorityPolicy=1", "-XX:-PrintWarnings"));
    for (int priority = Thread.MIN_PRIORITY; priority <= Thread.MAX_PRIORITY; priority++) {
      int nice = priority == Thread.MIN_PRIORITY ? 19 : 10;
      flags.add("-XX:JavaPriority" + priority + "_To_OSPriority=" + nice);
    }
    return flags;
  }

  @Override
  public InputPipe pipeInto(ProcessBuilder reader) throws IOException {
    return portable.pipeInto(reader);
  }

  @Override
  public OutputPipe pipeFrom(Consumer<File> redirection) throws IOException {
    return new LinuxOutputPipe(redirection);
  }

  @Override
  public List<String> inOwnSession(List<String> command) {
    return Stream.concat(Stream.of("setsid"), command.stream()).toList();
  }

  @Override
  public boolean isInSession(ProcessHandle descendant, long leader) {
    return LinuxProcess.of(descendant.pid()).filter(it -> it.session() == leader).isPresent();
  }

  @Override
  public void leaveProcessGroup() {
    portable.leaveProcessGroup();
    endWithThisProcess(ProcessHandle.current().pid(), true);
  }

  @Override
  public void adoptOrphans() {
    CLibrary.call(CLibrary.PRCTL, PR_SET_CHILD_SUBREAPER, 1);
  }

  @Override
  public void endWithThisProcess(long leader, boolean wanted) {
    try {
      undertaker.watch(leader, wanted);
    } catch (IOException killedOrNotStarted) {
      // No task depends on it, and the next call starts another.
    }
  }

  @Override
  public Alias shortName(Path folder) {
    boolean isLong = folder.toString().getBytes(UTF_8).length > SHORT_PATH_BYTES;
    int descriptor = isLong ? CLibrary.openPath(folder) : -1;
    return descriptor < 0
        ? portable.shortName(folder)
        : new Alias(
            ofThisThread("fd/" + descriptor), () -> CLibrary.call(CLibrary.CLOSE, descriptor));
  }

  @Override
  public Optional<Alias> hold(Path folder) {
    int descriptor = CLibrary.openFolder(folder);
    return descriptor < 0
        ? Optional.empty()
        : Optional.of(
            new Alias(
                Path.of("/proc/self/fd/" + descriptor),
                () -> CLibrary.call(CLibrary.CLOSE, descriptor)));
  }

  @Override
  public void reap(ProcessHandle orphan) {
    CLibrary.call(CLibrary.WAITPID, orphan.pid());
  }

  @Override
  public OptionalInt exitStatus(ProcessHandle orphan) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment word = arena.allocate(JAVA_INT);
      if (CLibrary.call(CLibrary.WAITPID, orphan.pid(), word.address(), WNOHANG) <= 0) {
        return OptionalInt.empty();
      }
      int status = word.get(JAVA_INT, 0);
      int signal = status & 0x7F;
      return OptionalInt.of(signal == 0 ? status >> 8 : 128 + signal);
    }
  }

  @Override
  public Optional<String> pipeAt(ProcessHandle process, int descriptor) {
    try {
      return Optional.of(Files.readSymbolicLink(proc(process, "fd/" + descriptor)).toString())
          .filter(name -> name.startsWith("pipe:"));
    } catch (IOException closedOrEnded) {
      return Optional.empty();
    }
  }

  @Override
  public String programName(ProcessHandle process) {
    return read(proc(process, "comm")).strip();
  }

  @Override
  public long outOfMemoryKills() {
    return OutOfMemoryKills.NEAR_THIS_PROCESS.count();
  }

  @Override
  public BooleanSupplier watchForFreeze() {
    return new FreezeWatch()::end;
  }

  @Override
  public boolean stop(ProcessHandle process) {
    return CLibrary.call(CLibrary.KILL, process.pid(), SIGSTOP) == 0;
  }

  @Override
  public boolean isStopped(ProcessHandle process) {
    return read(proc(process, "stat")).contains(") T ");
  }

  /** Their page faults, of which every program has some. */
  @Override
  public OptionalLong endedChildren() {
    String stat = read(proc(ProcessHandle.current(), "stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 1).split(" ", -1);
    return fields.length > CHILDRENS_FAULTS
        ? OptionalLong.of(Long.parseLong(fields[CHILDRENS_FAULTS]))
        : OptionalLong.empty();
  }

  /** The JDK reads every process on the machine to answer this, which takes milliseconds. */
  @Override
  public List<ProcessHandle> children(ProcessHandle parent) {
    if (!LISTS_CHILDREN) {
      return portable.children(parent);
    }
    List<ProcessHandle> children = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(proc(parent, "task"))) {
      for (Path thread : threads) {
        StringTokenizer ids = new StringTokenizer(read(thread.resolve("children")));
        while (ids.hasMoreTokens()) {
          ProcessHandle.of(Long.parseLong(ids.nextToken())).ifPresent(children::add);
        }
      }
    } catch (IOException | DirectoryIteratorException parentHasEnded) {
      return children;
    }
    return children;
  }

  @Override
  public ThreadStates otherThreads(List<ProcessHandle> descendants, int enough) {
    String caller = thisThread();
    int running = 0;
    int onDisk = 0;
    for (ProcessHandle process : withThisProcess(descendants)) {
      // The newest threads are the tasks'.
      for (Path thread : KernelFiles.list(proc(process, "task")).reversed()) {
        String stat = thread.endsWith(caller) ? "" : read(thread.resolve("stat"));
        running += stat.contains(") R ") ? 1 : 0;
        onDisk += stat.contains(") D ") ? 1 : 0;
        if (running == enough) {
          return new ThreadStates(running, onDisk);
        }
      }
    }
    return new ThreadStates(running, onDisk);
  }

  @Override
  public long cpuMicros(List<ProcessHandle> descendants) {
    long micros = 0;
    for (ProcessHandle process : withThisProcess(descendants)) {
      micros += LinuxProcess.of(process.pid()).map(LinuxProcess::cpuMicros).orElse(0L);
    }
    return micros;
  }

  private static List<ProcessHandle> withThisProcess(List<ProcessHandle> descendants) {
    return Stream.concat(descendants.stream(), Stream.of(ProcessHandle.current())).toList();
  }

  @Override
  public boolean hasVariable(ProcessHandle descendant, String assignment) {
    return read(proc(descendant, "environ")).contains(assignment + "\0");
  }

  @Override
  public MemoryMeter meter(
      Supplier<List<ProcessHandle>> processes, List<Path> folders, boolean withAllShared) {
    return new LinuxMemoryMeter(processes, folders, lasting, withAllShared);
  }

  static String thisThread() {
    return read(Path.of("/proc/thread-self/stat")).split(" ", 2)[0];
  }

  private static Path ofThisThread(String entry) {
    String id = thisThread();
    return id.isEmpty() ? proc(ProcessHandle.current(), entry) : Path.of("/proc", id, entry);
  }

  static Path proc(ProcessHandle process, String entry) {
    return Path.of("/proc", Long.toString(process.pid()), entry);
  }
}
