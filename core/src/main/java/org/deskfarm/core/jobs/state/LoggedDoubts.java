package org.deskfarm.core.jobs.state;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.DoubtedOutput;
import org.deskfarm.format.wire.TaskName;

/**
 * The outputs of one job that did not count, in the order in which they were judged. A PC leaves
 * the job at its first doubt, so there are few.
 */
public final class LoggedDoubts {
  private List<DoubtedOutput> outputs;

  LoggedDoubts(List<DoubtedOutput> image) {
    outputs = image;
  }

  public List<DoubtedOutput> all() {
    return outputs;
  }

  /** A PC tells a new leader again of an output that the last one had logged. */
  void add(DoubtedOutput output) {
    if (!outputs.contains(output)) {
      outputs = Stream.concat(outputs.stream(), Stream.of(output)).toList();
    }
  }

  void won(TaskName task) {
    if (outputs.stream().anyMatch(each -> isOf(each, task))) {
      outputs =
          outputs.stream()
              .map(each -> isOf(each, task) ? each.toBuilder().setSettled(true).build() : each)
              .toList();
    }
  }

  /** A retry may find the PCs mended. What they wrote was no shorter for that. */
  void pardonPcs() {
    outputs =
        outputs.stream()
            .filter(each -> !each.getSettled() && !each.getDoubts().isEmpty())
            .map(each -> each.toBuilder().clearPeer().build())
            .distinct()
            .toList();
  }

  private static boolean isOf(DoubtedOutput output, TaskName task) {
    return Tasks.overlap(output.getTask(), task);
  }
}
