package org.deskfarm.core.jobs.schedule;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Merit;

/**
 * What each PC has shown at a job's maps, or at its reduces, which run other programs. A witness
 * against an opinion has run some task with fewer doubts, so it may have what that PC lacks.
 */
final class Witnesses {
  /** A PC that has tried so often and made no output is not awaited. */
  static final int VAIN_TRIES = 3;

  final Map<String, Integer> vainTries = new HashMap<>();

  /** A doubt that all PCs share must not hide one that only some have. */
  private final Map<String, Integer> fewestDoubts = new HashMap<>();

  /** They did better at a task than another PC. The others may never have needed what it lacks. */
  private final Set<String> better = new HashSet<>();

  /** One of those gave another output too, so the others' doubts are not harmless. */
  private boolean doubtsMatter;

  void hear(String peer, int doubts) {
    fewestDoubts.merge(peer, doubts, Math::min);
  }

  /** Both are of one task. */
  void compare(Opinion one, Opinion other) {
    if (one.count() > other.count()) {
      compare(other, one);
    } else if (one.count() < other.count()) {
      if (one.differs(other)) {
        better.remove(other.peer());
      }
      credit(one.peer(), one.differs(other) ? Merit.BETTER_OUTPUT : Merit.FEWER_DOUBTS);
    }
  }

  void credit(String peer, Merit merit) {
    if (merit != Merit.UNPROVEN) {
      better.add(peer);
      doubtsMatter |= merit == Merit.BETTER_OUTPUT;
    }
  }

  Merit merit(String peer) {
    if (!isBetter(peer)) {
      return Merit.UNPROVEN;
    }
    return doubtsMatter ? Merit.BETTER_OUTPUT : Merit.FEWER_DOUBTS;
  }

  boolean isBetter(String peer) {
    return better.contains(peer);
  }

  /** Whether it has yet to finish a task, and may. */
  boolean isUnheard(String peer) {
    return !fewestDoubts.containsKey(peer) && vainTries.getOrDefault(peer, 0) < VAIN_TRIES;
  }

  boolean hasASay(String peer) {
    return fewestDoubts.containsKey(peer) || isUnheard(peer);
  }

  boolean isWitness(String peer, Opinion against) {
    return fewestDoubts.getOrDefault(peer, against.count()) < against.count();
  }

  /** Present or not. Once doubts have cost records, easy input makes no witness. */
  List<String> against(Opinion opinion) {
    return (isRefuted(opinion) ? better : fewestDoubts.keySet())
        .stream().filter(any -> isWitness(any, opinion)).toList();
  }

  /** Whether such doubts have cost records, and none that did better is among these PCs. */
  boolean areLost(Opinion opinion, Stream<String> members) {
    return isRefuted(opinion) && members.noneMatch(better::contains);
  }

  private boolean isRefuted(Opinion opinion) {
    return doubtsMatter && better.stream().anyMatch(any -> isWitness(any, opinion));
  }
}
