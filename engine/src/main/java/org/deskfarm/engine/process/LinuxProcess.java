package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What Linux says of a process.
 *
 * @param ended whether it is a zombie whose last thread has gone
 * @param cpuMicros with that of the children that it has cleared away
 */
public record LinuxProcess(
    long pid, long parent, long group, long session, boolean ended, long cpuMicros) {
  private static final long TICK_MICROS = 10_000;
  private static final int KCMP = System.getProperty("os.arch").equals("amd64") ? 312 : 272;
  private static final int KCMP_VM = 1;

  /** As one does between vfork and exec, when Linux shows all its parent's pages as its own. */
  boolean runsInParentsMemory() {
    return CLibrary.call(CLibrary.SYSCALL, KCMP, pid, parent, KCMP_VM) == 0;
  }

  /** Empty if there is no such process. */
  public static Optional<LinuxProcess> of(long pid) {
    String stat;
    try {
      stat = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
    } catch (IOException gone) {
      return Optional.empty();
    }
    // After the name come the state, parent, group and session; the 18th field counts threads.
    String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", 19);
    return fields.length < 18
        ? Optional.empty()
        : Optional.of(
            new LinuxProcess(
                pid,
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                fields[0].equals("Z") && Integer.parseInt(fields[17]) <= 1,
                TICK_MICROS * ticks(fields)));
  }

  /** The 12th to 15th fields: its own and its children's, in user code and in the kernel. */
  private static long ticks(String[] fields) {
    long ticks = 0;
    for (int field = 11; field < 15; field++) {
      ticks += Long.parseLong(fields[field]);
    }
    return ticks;
  }
}
