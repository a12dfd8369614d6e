package org.deskfarm.core.store.repair;

import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;

/** Has a group's chunks read before its parity goes, which may be all that is left of one. */
final class GroupChecks {
  private static final int MOST_AT_ONCE = 16;

  private static final class Check {
    final List<Consumer<Boolean>> verdicts = new ArrayList<>();
    int unread;
    boolean sound = true;
  }

  private final ObjectTable table;
  private final ReplicaVerifier verifier;
  private final Map<ParityGroup, Check> checks = new HashMap<>();

  GroupChecks(ObjectTable table, ReplicaVerifier verifier) {
    this.table = table;
    this.verifier = verifier;
  }

  /** For a check that puts and jobs are waiting for. */
  boolean haveRoom(ParityGroup group) {
    return checks.containsKey(group) || checks.size() < MOST_AT_ONCE;
  }

  /** For one that can wait. */
  boolean haveTime(ParityGroup group) {
    return checks.containsKey(group)
        || group.data().allMatch(id -> table.holds(id) == 0 || verifier.haveTime(readers(id)));
  }

  /**
   * {@code verdict} hears whether each chunk that is still wanted was found sound by three holders,
   * or by all that are present. A check that is under way is shared, but none that has ended.
   */
  void check(ParityGroup group, Consumer<Boolean> verdict) {
    Check running = checks.get(group);
    if (running != null) {
      running.verdicts.add(verdict);
      return;
    }
    long[] chunks = group.data().filter(id -> table.holds(id) > 0).toArray();
    var check = new Check();
    check.verdicts.add(verdict);
    check.unread = chunks.length;
    checks.put(group, check);
    for (long id : chunks) {
      verifier.read(id, readers(id), sound -> read(group, check, sound));
    }
  }

  private void read(ParityGroup group, Check check, boolean sound) {
    check.sound &= sound;
    if (--check.unread == 0) {
      checks.remove(group);
      check.verdicts.forEach(verdict -> verdict.accept(check.sound && table.contains(group.key())));
    }
  }

  private List<Member> readers(long id) {
    return verifier.among(table.holders(id), COPIES);
  }
}
