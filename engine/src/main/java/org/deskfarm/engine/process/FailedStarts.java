package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Seccomp.Match;
import org.jspecify.annotations.Nullable;

/**
 * Counts the processes that exit with an error, or {@link Crashes crash}. Shells, the loader and
 * the likes of {@code xargs} give 126 or 127 for a program that couldn't be started, and
 * interpreters 2 for a missing script. The kernel tells of each, even if its complaint is discarded
 * and a pipeline hides its status. See journal/disturbed-tasks.md.
 */
public final class FailedStarts {
  private static final int MOST_DOUBTS = 8;

  /** Inherited, as the kernel's filter is. */
  private static final ThreadLocal<@Nullable FailedStarts> OF_THREAD =
      new InheritableThreadLocal<>();

  private final AtomicLong notStarted = new AtomicLong();
  private final AtomicLong errors = new AtomicLong();
  private final Crashes crashes = new Crashes();

  private FailedStarts() {}

  /**
   * Among all that this thread starts after its first call. None, if this system can't tell. It
   * can't be undone, and nothing that the thread starts can have a watch of its own.
   */
  public static FailedStarts watchThisThread() {
    FailedStarts starts = OF_THREAD.get();
    if (starts == null) {
      starts = new FailedStarts();
      if (Seccomp.CAN_NOTIFY) {
        Listener.watchThisThread(starts);
      }
      OF_THREAD.set(starts);
    }
    return starts;
  }

  /** None, unless this thread is watched. */
  public static FailedStarts ofThisThread() {
    return Objects.requireNonNullElseGet(OF_THREAD.get(), FailedStarts::new);
  }

  /** A process that only forked, such as a shell's loop, makes no call that tells of it. */
  public void watchForks(ProcessFamily family) {
    if (Crashes.CAN_SEE) {
      family.members().forEach(member -> crashes.watch((int) member.pid()));
    }
  }

  /** To be called before a task's leftovers are killed, since later kills don't count. */
  public void noteKills() {
    crashes.look(true);
  }

  /** A doubt for each since the last call, so that one which all PCs have hides no other. */
  public List<String> take() {
    return Stream.of(
            doubts("could not be started", notStarted.getAndSet(0)),
            doubts("ended with an error", errors.getAndSet(0)),
            doubts("crashed or was killed", crashes.take()))
        .flatMap(each -> each)
        .toList();
  }

  private static Stream<String> doubts(String fate, long count) {
    return LongStream.rangeClosed(1, Math.min(count, MOST_DOUBTS))
        .mapToObj(each -> "a program %s (%d)".formatted(fate, each));
  }

  private static final class Listener {
    private static final MethodHandle POLL = CLibrary.function("poll", CLibrary.WORDS);
    private static final int EXIT_GROUP = 231;

    /** The C library calls it as a program starts, before any handler could interrupt the wait. */
    private static final int SET_TID_ADDRESS = 218;

    private static final int PROCESS_AT = 8;
    private static final int CALL_AT = 16;
    private static final int READABLE = 1;
    private static final int POLL_RESULT_AT = 6;
    private static final int NOTICE_WORDS = 10;
    private static final int STATUS_WORD = 4;
    private static final int SIGNALLED = 128;
    private static final int SIGNALS = 64;
    private static final long RECEIVE = 0xC0502100L;
    private static final long SEND = 0xC0182101L;
    private static final long CARRY_ON = 1L << 32;

    static void watchThisThread(FailedStarts starts) {
      // It starts first, or it would have the filter too, and wait for its own end.
      var descriptor = new CompletableFuture<Integer>();
      Thread.ofPlatform()
          .daemon()
          .inheritInheritableThreadLocals(false)
          .name("failed-starts")
          .start(() -> listen(descriptor.join(), starts));
      // 1 is an ordinary "no". With 3 this JVM ends for lack of heap, and couldn't answer itself.
      var calls =
          new ArrayList<>(List.of(Match.is(EXIT_GROUP, 0, 2), Match.above(EXIT_GROUP, 0, 3)));
      if (Crashes.CAN_SEE) {
        calls.add(Match.all(SET_TID_ADDRESS));
      }
      descriptor.complete(Seccomp.notifyOf(calls));
    }

    private static void note(MemorySegment notice, FailedStarts starts) {
      long status = notice.getAtIndex(JAVA_LONG, STATUS_WORD) & 0xFF;
      if (notice.get(JAVA_INT, CALL_AT) == SET_TID_ADDRESS) {
        starts.crashes.watch(notice.get(JAVA_INT, PROCESS_AT));
      } else if (status == 126 || status == 127) {
        starts.notStarted.incrementAndGet();
      } else if (isError(status)) {
        starts.errors.incrementAndGet();
      }
    }

    /** Not a shell's word that a child got a signal, as the writer to a {@code head} does. */
    private static boolean isError(long status) {
      return status > 1 && (status <= SIGNALLED || status > SIGNALLED + SIGNALS);
    }

    /** Returns once all that have the filter have ended. */
    private static void listen(int descriptor, FailedStarts starts) {
      if (descriptor < 0) {
        return;
      }
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment poll = arena.allocateFrom(JAVA_INT, descriptor, READABLE);
        MemorySegment notice = arena.allocate(JAVA_LONG, NOTICE_WORDS);
        MemorySegment answer = arena.allocateFrom(JAVA_LONG, 0, 0, CARRY_ON);
        while (true) {
          if (CLibrary.call(POLL, poll.address(), 1, -1) < 0) {
            continue;
          }
          if ((poll.get(JAVA_SHORT, POLL_RESULT_AT) & READABLE) == 0) {
            return;
          }
          if (CLibrary.call(CLibrary.IOCTL, descriptor, RECEIVE, notice.fill((byte) 0).address())
              == 0) {
            note(notice, starts);
            answer.set(JAVA_LONG, 0, notice.get(JAVA_LONG, 0));
            CLibrary.call(CLibrary.IOCTL, descriptor, SEND, answer.address());
          }
        }
      } finally {
        CLibrary.call(CLibrary.CLOSE, descriptor);
        starts.crashes.close();
      }
    }
  }
}
