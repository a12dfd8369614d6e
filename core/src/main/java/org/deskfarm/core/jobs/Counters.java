package org.deskfarm.core.jobs;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.format.CounterLimits;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;

/** Bounds what one job's counters cost the log and the memory of every seat. */
final class Counters {
  private final CounterLimits limits = new CounterLimits();

  /**
   * The leader's part, before it logs a result. One with too many counters becomes a failure. In
   * any other, a name that the job's figures already have gives way to its hash.
   */
  AttemptDone admit(AttemptDone done, Set<String> inFigures) {
    Map<String, Long> amounts = done.getResult().getOutput().getCountersMap();
    if (amounts.isEmpty()) {
      return done;
    }
    inFigures.forEach(limits::admit);
    AttemptDone.Builder admitted = done.toBuilder();
    TaskOutput.Builder output = admitted.getResultBuilder().getOutputBuilder();
    for (Map.Entry<String, Long> counter : new TreeMap<>(amounts).entrySet()) {
      String name = counter.getKey();
      if (inFigures.contains(name)) {
        output.removeCounters(name).addCounterHashes(hash(name));
        output.addCounterAmounts(counter.getValue());
        continue;
      }
      String objection = limits.admit(name);
      if (objection != null) {
        admitted.getResultBuilder().getFailureBuilder().setBlame(Blame.INPUT).setMessage(objection);
        break;
      }
    }
    return admitted.build();
  }

  /** A logged output's counters, by their names. */
  static Map<String, Long> of(TaskOutput output, Set<String> inFigures) {
    if (output.getCounterHashesCount() == 0) {
      return output.getCountersMap();
    }
    Map<Long, String> names = new HashMap<>();
    inFigures.forEach(name -> names.put(hash(name), name));
    Map<String, Long> amounts = new TreeMap<>(output.getCountersMap());
    for (int index = 0; index < output.getCounterHashesCount(); index++) {
      long hash = output.getCounterHashes(index);
      amounts.put(
          names.getOrDefault(hash, Long.toHexString(hash)), output.getCounterAmounts(index));
    }
    return amounts;
  }

  /** FNV-1a over UTF-16 units. It is stored, so it can't change. */
  private static long hash(String name) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < name.length(); index++) {
      hash = (hash ^ name.charAt(index)) * 0x100000001b3L;
    }
    return hash;
  }
}
