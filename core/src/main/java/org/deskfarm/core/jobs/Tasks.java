package org.deskfarm.core.jobs;

import java.util.List;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;

/** Small facts about tasks that both the job's record and its scheduler need. */
final class Tasks {
  private Tasks() {}

  static TaskName reduce(int range) {
    return TaskName.newBuilder().setRange(range).build();
  }

  /** A map's index, which is its first split; or a negative number for a reduce. */
  static int key(TaskName task) {
    return task.hasRange() ? -1 - task.getRange() : task.getSplits(0);
  }

  static String label(TaskName task) {
    return task.hasRange() ? "reduce " + task.getRange() : "map " + task.getSplits(0);
  }

  static List<Long> objects(TaskOutput output) {
    return output.hasMap()
        ? List.of(output.getMap().getObject().getId())
        : objects(output.getChunksList());
  }

  static List<Long> objects(List<Chunk> chunks) {
    return chunks.stream().map(chunk -> chunk.getObject().getId()).toList();
  }
}
