package org.deskfarm.core.jobs.state;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.TaskTimes;

/** Adds up a query's figures from those of its stages. */
public final class StageFigures {
  private static final int MOST_PHASES = 24;

  private StageFigures() {}

  /** Counts and times are summed, unless they are named here. */
  public static void add(JobStatus.Builder query, JobStatus stage) {
    JobFigures before = query.getFigures();
    JobFigures more = stage.getFigures();
    JobFigures.Builder all = before.toBuilder();
    sum(all, more);
    long began = stage.getSubmittedMillis() - query.getSubmittedMillis();
    all.setMapTimes(sum(before.getMapTimes(), more.getMapTimes()))
        .setReduceTimes(sum(before.getReduceTimes(), more.getReduceTimes()))
        .setInputRecords(before.getInputRecords())
        // The answer's stage is the last.
        .setOutputRecords(more.getOutputRecords())
        .setOutputBytes(more.getOutputBytes())
        .setLocalInputBytes(Math.min(all.getLocalInputBytes(), query.getInputBytes()))
        .setLargestRangeBytes(Math.max(before.getLargestRangeBytes(), more.getLargestRangeBytes()))
        .setMostAbsentPeers(Math.max(before.getMostAbsentPeers(), more.getMostAbsentPeers()))
        .setFirstMapDoneMillis(
            before.getFirstMapDoneMillis() > 0
                ? before.getFirstMapDoneMillis()
                : sinceSubmit(more.getFirstMapDoneMillis(), began))
        .setMapsDoneMillis(
            Math.max(before.getMapsDoneMillis(), sinceSubmit(more.getMapsDoneMillis(), began)));
    addPhases(all, stage.getJob(), more.getPhasesList(), began);
    query
        .setFigures(all)
        .setMappedBytes(
            Math.min(query.getInputBytes(), query.getMappedBytes() + stage.getMappedBytes()))
        .setMapsDone(query.getMapsDone() + stage.getMapsDone())
        .setReducers(query.getReducers() + stage.getReducers())
        .setReducersDone(query.getReducersDone() + stage.getReducersDone())
        .setRanges(query.getRanges() + stage.getRanges())
        .setRangesDone(query.getRangesDone() + stage.getRangesDone())
        .setRunningAttempts(query.getRunningAttempts() + stage.getRunningAttempts())
        .setSplits(query.getSplits() + stage.getSplits());
    if (stage.hasOutputDigest()) {
      query.setOutputDigest(stage.getOutputDigest());
    }
  }

  /** Those of a stage that {@code began} so long after its query. The shortest make way. */
  public static void addPhases(
      JobFigures.Builder query, long stage, List<PhaseTime> phases, long began) {
    List<PhaseTime> all = new ArrayList<>(query.getPhasesList());
    all.removeIf(phase -> phase.getStage() == stage);
    for (PhaseTime phase : phases) {
      PhaseTime.Builder moved =
          phase.toBuilder()
              .setStage(stage)
              .setStartMillis(began + phase.getStartMillis())
              .setHalfMillis(began + phase.getHalfMillis())
              .setNinetyMillis(began + phase.getNinetyMillis())
              .setLastMillis(began + phase.getLastMillis());
      moved
          .getLastBuilderList()
          .forEach(pc -> pc.setFinishedMillis(began + pc.getFinishedMillis()));
      all.add(moved.build());
    }
    while (all.size() > MOST_PHASES) {
      all.remove(
          Collections.min(
              all, Comparator.comparingLong(each -> each.getLastMillis() - each.getStartMillis())));
    }
    all.sort(Comparator.comparingLong(PhaseTime::getStartMillis));
    query.clearPhases().addAllPhases(all);
  }

  /** A mark that the stage hasn't reached stays 0. */
  private static long sinceSubmit(long stagesMark, long began) {
    return stagesMark == 0 ? 0 : began + stagesMark;
  }

  private static TaskTimes.Builder sum(TaskTimes one, TaskTimes other) {
    TaskTimes.Builder both = one.toBuilder();
    sum(both, other);
    return both.setLongestRunMillis(
        Math.max(one.getLongestRunMillis(), other.getLongestRunMillis()));
  }

  private static void sum(Message.Builder total, Message more) {
    more.getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof Long amount) {
                total.setField(field, (Long) total.getField(field) + amount);
              } else if (value instanceof Integer amount) {
                total.setField(field, (Integer) total.getField(field) + amount);
              }
            });
  }
}
