package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.engine.process.Seccomp.Match;

/**
 * Stands in for {@link OwnSharedMemory} where there are no namespaces. /dev/shm stays closed, and
 * the calls by which the C library keeps semaphores and shared memory there are sent to a folder of
 * the worker's own. The process that does so is confined as the worker is, so it is no part of the
 * confinement. See journal/diverting-shared-memory.md.
 */
public final class DivertedSharedMemory {
  private static final String PREFIX = "/dev/shm/";
  private static final Pattern ENTRY = Pattern.compile(PREFIX + "((?!\\.\\.?$)[^/]+)");
  private static final int LONGEST_PATH = PREFIX.length() + 255;

  private static final int OPEN = 2;
  private static final int LINK = 86;
  private static final int UNLINK = 87;
  private static final int OPEN_AT = 257;
  private static final int UNLINK_AT = 263;
  private static final int LINK_AT = 265;
  private static final int O_RDWR_OR_NOFOLLOW = 2 | 0x20000;

  /** A filter can't read paths. By their flags it at least lets most opens pass at full speed. */
  private static final List<Match> CALLS =
      List.of(
          new Match(OPEN, 1, O_RDWR_OR_NOFOLLOW),
          new Match(OPEN_AT, 2, O_RDWR_OR_NOFOLLOW),
          new Match(LINK, 0, 0),
          new Match(LINK_AT, 0, 0),
          new Match(UNLINK, 0, 0),
          new Match(UNLINK_AT, 0, 0));

  /** So much below its stack pointer is still a function's own. */
  private static final int RED_ZONE = 128;

  private static final long PR_SET_PTRACER = 0x59616d61;
  private static final long ANY_PROCESS = -1;

  private DivertedSharedMemory() {}

  /**
   * For this thread and all that it starts from now on, before this process adopts any orphans.
   *
   * @return false if /dev/shm is open, or this is not x86-64
   */
  static boolean divertIfClosed(Path folder) throws IOException {
    if (!System.getProperty("os.arch").equals("amd64") || !isClosed()) {
      return false;
    }
    // As an orphan it is spared when the worker kills its descendants.
    List<String> command = new ArrayList<>(List.of("setsid", "--fork"));
    command.addAll(HelperJvm.command(DivertedSharedMemory.class));
    command.addAll(List.of(LinuxPlatform.thisThread(), Files.createDirectories(folder).toString()));
    var tracer =
        new ProcessBuilder(command).directory(new File("/")).redirectError(Redirect.DISCARD);
    // Yama would otherwise let only an ancestor attach.
    CLibrary.call(CLibrary.PRCTL, PR_SET_PTRACER, ANY_PROCESS);
    try (var ready = new LinuxOutputPipe(tracer::redirectOutput)) {
      if (ready.readingEnd(tracer.start().onExit().join().getInputStream()).read() < 0) {
        throw new IOException("the system doesn't let a worker be traced");
      }
    } finally {
      CLibrary.call(CLibrary.PRCTL, PR_SET_PTRACER, 0);
    }
    Seccomp.stopAt(CALLS);
    return true;
  }

  /** The tracing process. Takes the thread's id, and the folder. */
  public static void main(String[] arguments) {
    // A character for each byte, as in the paths of calls.
    String folder = new String(arguments[1].getBytes(UTF_8), ISO_8859_1);
    if (new Tracee(Integer.parseInt(arguments[0])).seize()) {
      System.out.println();
      new Tracer((tracee, registers) -> divert(tracee, registers, folder)).serve();
    }
  }

  private static boolean isClosed() {
    Path trial = OwnSharedMemory.FOLDER.resolve("deskfarm-trial-" + UUID.randomUUID());
    try {
      Files.newByteChannel(trial, CREATE_NEW, WRITE, DELETE_ON_CLOSE).close();
      return false;
    } catch (IOException e) {
      return e instanceof AccessDeniedException;
    }
  }

  private static void divert(Tracee tracee, long[] registers, String folder) {
    // In the newer calls a folder's descriptor comes before each path. A full path ignores it.
    List<Integer> paths =
        switch ((int) registers[Tracee.NUMBER]) {
          case OPEN, UNLINK -> List.of(0);
          case LINK -> List.of(0, 1);
          case LINK_AT -> List.of(1, 3);
          default -> List.of(1);
        };
    long free = registers[Tracee.STACK] - RED_ZONE;
    for (int argument : paths) {
      int register = Tracee.ARGUMENTS.get(argument);
      if (tracee.text(registers[register], PREFIX.length()).equals(PREFIX)) {
        Matcher entry = ENTRY.matcher(tracee.text(registers[register], LONGEST_PATH + 1));
        if (entry.matches()) {
          free = tracee.writeBelow(free, folder + "/" + entry.group(1));
          registers[register] = free;
        }
      }
    }
  }
}
