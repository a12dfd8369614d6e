package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.format.wire.Strike;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskFailure;

/** A job's failures, task by task and peer by peer, and when they are enough to end it. */
final class RetryBudget {
  private static final int LIMIT = 100;

  private final Map<Integer, Map<String, Integer>> byTask = new TreeMap<>();

  RetryBudget(List<Strike> image) {
    image.forEach(strike -> of(strike.getTask()).put(strike.getPeer(), strike.getWeight()));
  }

  void clear() {
    byTask.clear();
  }

  List<Strike> image() {
    List<Strike> image = new ArrayList<>();
    byTask.forEach(
        (task, peers) ->
            peers.forEach(
                (peer, weight) ->
                    image.add(
                        Strike.newBuilder()
                            .setTask(task)
                            .setPeer(peer)
                            .setWeight(weight)
                            .build())));
    return image;
  }

  /**
   * Counts a failure, and returns whether the job has failed. One bad PC is not enough for that.
   */
  boolean add(TaskFailed setback) {
    TaskFailure.Blame blame = setback.getResult().getFailure().getBlame();
    Map<String, Integer> peers = of(Tasks.key(setback.getTask()));
    peers.merge(setback.getPeer(), weight(blame), Integer::sum);
    return isSpent(peers, setback.getAlone());
  }

  Set<String> failedOn(int task) {
    return byTask.getOrDefault(task, Map.of()).keySet();
  }

  /** Whether the job would fail if the task's code now failed on this PC, among several. */
  boolean isLastTry(int task, String peer) {
    Map<String, Integer> peers = new TreeMap<>(byTask.getOrDefault(task, Map.of()));
    peers.merge(peer, weight(TaskFailure.Blame.PROGRAM), Integer::sum);
    return isSpent(peers, false);
  }

  private static boolean isSpent(Map<String, Integer> peers, boolean alone) {
    int most = alone ? LIMIT : LIMIT / 2;
    return peers.values().stream().mapToInt(weight -> Math.min(weight, most)).sum() >= LIMIT;
  }

  /** Four failures of the code, 20 of hosts, 50 accidents or bad input on two PCs end a job. */
  private static int weight(TaskFailure.Blame blame) {
    return switch (blame) {
      case INPUT -> LIMIT;
      case PROGRAM, UNRECOGNIZED -> LIMIT / 4;
      case HOST -> LIMIT / 20;
      case NOBODY, CORRUPTION -> LIMIT / 50;
    };
  }

  private Map<String, Integer> of(int task) {
    return byTask.computeIfAbsent(task, _ -> new TreeMap<>());
  }
}
