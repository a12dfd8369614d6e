package org.deskfarm.core.jobs.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.format.CounterLimits;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;

/** Bounds what one job's counters cost the log and the memory of every seat. */
public final class Counters {
  private final CounterLimits limits = new CounterLimits();

  /**
   * The leader's part, before it logs a result. One with too many counters becomes a failure. In
   * any other, a name that the job's figures already have gives way to its hash.
   */
  public AttemptDone admit(AttemptDone done, Set<String> inFigures) {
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
    Map<Long, String> names = byHash(inFigures);
    Map<String, Long> amounts = new TreeMap<>(output.getCountersMap());
    for (int index = 0; index < output.getCounterHashesCount(); index++) {
      long hash = output.getCounterHashes(index);
      amounts.put(
          names.getOrDefault(hash, Long.toHexString(hash)), output.getCounterAmounts(index));
    }
    return amounts;
  }

  /** An output with each of its counters under its hash. */
  static TaskOutput.Builder hashed(TaskOutput output) {
    TaskOutput.Builder hashed = output.toBuilder().clearCounters();
    new TreeMap<>(output.getCountersMap())
        .forEach((name, amount) -> hashed.addCounterHashes(hash(name)).addCounterAmounts(amount));
    return hashed;
  }

  static Map<Long, String> byHash(Collection<String> names) {
    Map<Long, String> byHash = new HashMap<>();
    names.forEach(name -> byHash.put(hash(name), name));
    return byHash;
  }

  /** Gives an output's counters the names that no earlier one has given, and takes those out. */
  static void introduce(TaskOutput.Builder output, Map<Long, String> ungiven) {
    List<Long> hashes = List.copyOf(output.getCounterHashesList());
    List<Long> amounts = List.copyOf(output.getCounterAmountsList());
    output.clearCounterHashes().clearCounterAmounts();
    for (int index = 0; index < hashes.size(); index++) {
      String name = ungiven.remove(hashes.get(index));
      if (name == null) {
        output.addCounterHashes(hashes.get(index)).addCounterAmounts(amounts.get(index));
      } else {
        output.putCounters(name, amounts.get(index));
      }
    }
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
