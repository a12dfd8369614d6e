package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the watched processes that a signal has ended, which Bash doesn't mention in mid-pipeline.
 * A descriptor of a process keeps its status after its parent has collected that.
 */
public final class Crashes {
  /** SIGKILL, and those by which the kernel or a library ends a program that can't go on. */
  static final List<Integer> SIGNALS = List.of(4, 5, 6, 7, 8, 9, 11, 24, 25, 31);

  /** The status is kept since Linux 6.15. */
  public static final boolean CAN_SEE =
      Seccomp.CAN_NOTIFY && !System.getProperty("os.version").matches("(5|6\\.(\\d|1[0-4]))\\D.*");

  private static final long PIDFD_OPEN = 434;
  private static final long GET_INFO = 0xC040FF0BL;
  private static final long HAS_STATUS = 8;
  private static final int INFO_WORDS = 8;
  private static final int STATUS_AT = 60;
  private static final int SIGNAL_BITS = 0x7F;
  private static final int SIGKILL = 9;
  private static final int LEAST_BATCH = 16;

  /** By process, so that none counts twice. */
  private final Map<Integer, Integer> descriptors = new HashMap<>();

  private int nextLookAt = LEAST_BATCH;
  private long count;

  synchronized void watch(int process) {
    if (descriptors.size() >= nextLookAt || descriptors.containsKey(process)) {
      look(true);
    }
    if (descriptors.containsKey(process)) {
      return;
    }
    int descriptor = CLibrary.call(CLibrary.SYSCALL, PIDFD_OPEN, process);
    if (descriptor >= 0) {
      descriptors.put(process, descriptor);
    }
  }

  /** Lets go of those that have ended. */
  synchronized void look(boolean killsCount) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(JAVA_LONG, INFO_WORDS);
      descriptors.values().removeIf(descriptor -> hasEnded(descriptor, info, killsCount));
    }
    nextLookAt = 2 * descriptors.size() + LEAST_BATCH;
  }

  private boolean hasEnded(int descriptor, MemorySegment info, boolean killsCount) {
    info.fill((byte) 0).set(JAVA_LONG, 0, HAS_STATUS);
    if (CLibrary.call(CLibrary.IOCTL, descriptor, GET_INFO, info.address()) == 0) {
      if ((info.get(JAVA_LONG, 0) & HAS_STATUS) == 0) {
        return false;
      }
      int signal = info.get(JAVA_INT, STATUS_AT) & SIGNAL_BITS;
      count += SIGNALS.contains(signal) && (killsCount || signal != SIGKILL) ? 1 : 0;
    }
    CLibrary.call(CLibrary.CLOSE, descriptor);
    return true;
  }

  /** Once all have ended, though some may not have been collected. */
  synchronized void close() {
    look(false);
    descriptors.values().forEach(descriptor -> CLibrary.call(CLibrary.CLOSE, descriptor));
    descriptors.clear();
  }

  /** Since the last call. */
  synchronized long take() {
    look(false);
    long taken = count;
    count = 0;
    return taken;
  }
}
