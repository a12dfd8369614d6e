package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;

/** Small facts about tasks that both the job's record and its scheduler need. */
public final class Tasks {
  private Tasks() {}

  public static TaskName reduce(int range) {
    return TaskName.newBuilder().setRange(range).build();
  }

  /** A map's index, which is its first split; or a negative number for a reduce. */
  public static int key(TaskName task) {
    return task.hasRange() ? -1 - task.getRange() : task.getSplits(0);
  }

  public static String label(TaskName task) {
    if (task.hasRange()) {
      return "reduce " + task.getRange();
    }
    return (task.getCheck() ? "check " : task.getSample() ? "sample " : "map ") + task.getSplits(0);
  }

  /** The numbers of the bands in a mask. */
  public static IntStream bands(int mask) {
    return IntStream.range(0, Shuffle.MOST_BANDS).filter(band -> (mask >> band & 1) != 0);
  }

  /** Whether at most one of two tasks can win. */
  public static boolean overlap(TaskName one, TaskName other) {
    if (one.hasRange() || other.hasRange()) {
      return one.equals(other);
    }
    boolean shareBand =
        one.getBands() == 0 || other.getBands() == 0 || (one.getBands() & other.getBands()) != 0;
    int ones = one.getSplitsCount();
    int others = other.getSplitsCount();
    for (int i = 0, j = 0; shareBand && i < ones && j < others; ) {
      int order = one.getSplits(i) - other.getSplits(j);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        i++;
      } else {
        j++;
      }
    }
    return false;
  }

  /** As {@link #overlap}, but far quicker, for a {@code part} that is a map of one split. */
  public static boolean hasPart(TaskName task, TaskName part) {
    return (task.getBands() == 0
            || part.getBands() == 0
            || (task.getBands() & part.getBands()) != 0)
        && Collections.binarySearch(task.getSplitsList(), part.getSplits(0)) >= 0;
  }

  /** All that a task wrote. */
  public static List<Long> objects(TaskOutput output) {
    List<Long> objects = new ArrayList<>();
    output.getRunsList().forEach(run -> objects.add(run.getObject().getId()));
    addLasting(output, objects);
    return objects;
  }

  /** Of those, what outlasts the job. */
  public static List<Long> lastingObjects(TaskOutput output) {
    List<Long> objects = new ArrayList<>();
    addLasting(output, objects);
    return objects;
  }

  private static void addLasting(TaskOutput output, List<Long> objects) {
    output.getChunksList().forEach(chunk -> objects.add(chunk.getObject().getId()));
    output.getFold().getRunsList().forEach(run -> objects.add(run.getObject().getId()));
    output.getFilesList().forEach(file -> objects.addAll(objects(file.getChunksList())));
  }

  public static List<Long> objects(List<Chunk> chunks) {
    return chunks.stream().map(chunk -> chunk.getObject().getId()).toList();
  }
}
