package org.deskfarm.core.jobs.layout;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** The peers that one job should keep away from: those that can't run it, or fail all of it. */
public final class PeerBlocklist {
  private static final int FAILURES_IN_A_ROW = 3;

  /** A full disk or a missing interpreter may be put right, so a peer gets another chance. */
  private static final long BAN_MILLIS = 60_000;

  /** A job may wait all day for its one able peer, so the others' chances grow rarer. */
  private static final long LONGEST_BAN_MILLIS = 900_000;

  private final Map<String, Long> firstBarredAt = new HashMap<>();
  private final Map<String, Integer> failuresInARow = new HashMap<>();
  private final Map<String, Long> bannedUntil = new HashMap<>();
  private final Map<Integer, Map<String, Integer>> failedAt = new HashMap<>();

  /** By task, the failures that count against the job. */
  private final Map<Integer, Integer> strikes = new HashMap<>();

  /** A peer as the host of maps, or of reduces, which may need other programs. */
  private record Host(String peer, boolean ofReduces) {
    static Host of(int task, String peer) {
      return new Host(peer, task < 0);
    }
  }

  /** Those that have run such a task, whether or not they are still present. */
  private final Set<Host> able = new HashSet<>();

  /** Those that have at some time been unable to. */
  private final Set<Host> unable = new HashSet<>();

  /** Those that have failed a task which another then finished. */
  private final Set<Host> outdone = new HashSet<>();

  private final Map<Integer, Integer> failuresOfAble = new HashMap<>();

  /** Those whose last failure was excused. Trying them again at once could go on for ever. */
  private final Set<String> unsuited = new HashSet<>();

  /** Those that get no task of the job ever again. */
  private final Set<String> expelled = new HashSet<>();

  public void succeeded(int task, String peer, Set<String> failedOn) {
    failedOn.forEach(other -> outdone.add(Host.of(task, other)));
    firstBarredAt.remove(peer);
    able.add(Host.of(task, peer));
    unsuited.remove(peer);
    failuresInARow.remove(peer);
  }

  public void gaveUp(int task, String peer) {
    failedAt.computeIfAbsent(task, _ -> new HashMap<>()).merge(peer, 1, Integer::sum);
  }

  public void failed(int task, String peer, Blame blame, long now) {
    strikes.merge(task, 1, Integer::sum);
    gaveUp(task, peer);
    unsuited.remove(peer);
    if (able(task, peer)
        ? failuresOfAble.merge(task, 1, Integer::sum) >= FAILURES_IN_A_ROW
        : blame == Blame.HOST) {
      // The fault seems to be the task's, which takes a second opinion.
      unsuited.clear();
    }
    if (blame == Blame.HOST) {
      unable.add(Host.of(task, peer));
    }
    if (failuresInARow.merge(peer, 1, Integer::sum) >= FAILURES_IN_A_ROW || blame == Blame.HOST) {
      ban(peer, now + BAN_MILLIS);
    }
  }

  /** Whether it has run a task of this one's kind. */
  public boolean able(int task, String peer) {
    return able.contains(Host.of(task, peer)) && !expelled.contains(peer);
  }

  public boolean unable(int task, String peer) {
    return unable.contains(Host.of(task, peer)) || expelled.contains(peer);
  }

  public boolean outdone(int task, String peer) {
    return outdone.contains(Host.of(task, peer));
  }

  public int unableCount() {
    return unable.size();
  }

  public boolean anyFailure() {
    return !failedAt.isEmpty();
  }

  public int failures(int task) {
    return failedAt.getOrDefault(task, Map.of()).values().stream().mapToInt(each -> each).sum();
  }

  public int strikes(int task) {
    return strikes.getOrDefault(task, 0);
  }

  /** Whether the task has failed so often on able peers that no peer's own lack explains it. */
  public boolean failsAnywhere(int task) {
    return failuresOfAble.getOrDefault(task, 0) >= FAILURES_IN_A_ROW;
  }

  public void bar(int task, String peer, long now) {
    gaveUp(task, peer);
    long barredMillis = now - firstBarredAt.computeIfAbsent(peer, _ -> now);
    ban(peer, now + Math.clamp(barredMillis / 4, BAN_MILLIS, LONGEST_BAN_MILLIS));
    unsuited.add(peer);
    unable.add(Host.of(task, peer));
  }

  /** Whether it gets no task of the job, not even one that no other peer can have. */
  public boolean barred(String peer, long now) {
    return expelled.contains(peer) || (unsuited.contains(peer) && banned(peer, now));
  }

  public void expel(String peer) {
    expelled.add(peer);
    ban(peer, Long.MAX_VALUE);
  }

  public void ban(String peer, long until) {
    bannedUntil.merge(peer, until, Math::max);
  }

  public boolean banned(String peer, long now) {
    return now < bannedUntil.getOrDefault(peer, Long.MIN_VALUE);
  }

  /** 0 for a peer that nothing is held against; higher the worse it is for this task. */
  public int doubt(int task, String peer, long now) {
    if (barred(peer, now)) {
      return Short.MAX_VALUE;
    }
    return 2 * failedAt.getOrDefault(task, Map.of()).getOrDefault(peer, 0)
        + (banned(peer, now) ? 1 : 0);
  }
}
