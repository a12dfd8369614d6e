package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ReusePlan;
import org.deskfarm.format.wire.Winner;

/** What a plan leaves of a kept state, with its splits numbered as the new job's are. */
final class Reuse {
  final KeptState state;
  private final ReusePlan plan;
  private final JobInput splits;
  private final int[] starts;
  private final int[] keptHashes;

  Reuse(KeptState whole, ReusePlan plan, JobInput splits) {
    state = StateRuns.withoutFiles(whole, file -> plan.getPlaces(file) < 0);
    this.plan = plan;
    this.splits = splits;
    starts = StateRuns.fileStarts(state);
    keptHashes = PackedHashes.unpack(state.getSplitHashes());
  }

  /** The kept maps, and one for the base. Fills in their splits' hashes. */
  List<Winner> winners(int[] hashes) {
    List<Winner> winners = new ArrayList<>();
    Map<Long, String> counters = Counters.byHash(state.getCounterNamesList());
    for (Winner map : state.getMapsList()) {
      Winner.Builder winner = map.toBuilder();
      if (!counters.isEmpty() && JobHistory.countsRecordsOf(map.getTask())) {
        Counters.introduce(winner.getOutputBuilder(), counters);
      }
      // The old digest goes by the old split numbers, which a new map may have now.
      for (MapOutput.Builder run : winner.getOutputBuilder().getRunsBuilderList()) {
        run.setDigest(ObjectIds.hash(run.getObject().getId()));
      }
      winner.getTaskBuilder().clearSplits();
      map.getTask()
          .getSplitsList()
          .forEach(split -> add(JobInput.runOf(split, starts), split, winner, hashes));
      winners.add(winner.build());
    }
    if (state.hasBase()) {
      var base =
          Winner.newBuilder()
              .setAttempt(KeptWork.BASE)
              .setKeptFrom(state.getJob())
              .setOutput(state.getBase().getTotals());
      for (int file = 0; file < state.getFilesCount(); file++) {
        int end = state.getFiles(file).getInBase() ? starts[file + 1] : 0;
        for (int split = starts[file]; split < end; split++) {
          add(file, split, base, hashes);
        }
      }
      winners.add(base.build());
    }
    return winners;
  }

  private void add(int file, int old, Winner.Builder winner, int[] hashes) {
    int split = splits.firstSplit(plan.getPlaces(file)) + old - starts[file];
    hashes[split] = keptHashes[old];
    winner.getTaskBuilder().addSplits(split);
    if (winner.getTaskBuilder().getBands() != 0) {
      winner.getOutputBuilder().addSplitHashes(Integer.toUnsignedLong(hashes[split]));
    }
  }
}
