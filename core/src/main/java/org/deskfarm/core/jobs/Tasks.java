package org.deskfarm.core.jobs;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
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
        ? stripes(output.getMap()).map(ObjectRef::getId).toList()
        : objects(output.getChunksList());
  }

  static Stream<ObjectRef> stripes(MapOutput output) {
    return Stream.concat(Stream.of(output.getObject()), output.getStripesList().stream());
  }

  static List<Long> objects(List<Chunk> chunks) {
    return chunks.stream().map(chunk -> chunk.getObject().getId()).toList();
  }
}
