package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.text.InputAgreement;
import org.deskfarm.format.wire.KeptBase;
import org.deskfarm.format.wire.KeptFile;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.KeptWorkImage;
import org.deskfarm.format.wire.ReusePlan;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** Draws up the state that an incremental job leaves, from its finished ledger. */
public final class StateWriter {
  /** Rises with any change to the runs' format, or to the records that the same input gives. */
  public static final int VERSION = 2;

  /** A state goes from seat to seat in one message. */
  private static final int MOST_BYTES = 128_000_000;

  private StateWriter() {}

  /** Null if it is in doubt, would be too large, or might outlive a file that the job shipped. */
  static @Nullable KeptState write(LoggedJob job, KeptWorkImage work, JobStorage storage) {
    KeptState whole = write(job, work);
    if (!StateCoverage.isExact(whole)) {
      job.kept.note("no state is kept, since its runs would not hold each record exactly once");
      return null;
    }
    // A file that lost its name while the job ran may have been purged, and must not come back.
    KeptState state =
        StateRuns.withoutFiles(whole, file -> !storage.states().inPlace(job.splits.files(), file));
    if (state.getSerializedSize() > MOST_BYTES) {
      job.kept.note("no state is kept, since its list of files and maps would be too large");
      return null;
    } else if (state.getShippedCount() > 0 && job.history.inputPurged()) {
      job.kept.note("no state is kept, since a file that the job read has been purged");
      return null;
    }
    return state;
  }

  private static KeptState write(LoggedJob job, KeptWorkImage work) {
    ReusePlan plan = work.getPlan();
    ShuffleImage.Builder shuffle = job.shuffle.image();
    var state =
        KeptState.newBuilder()
            .setVersion(VERSION)
            .setJob(job.id())
            .setName(plan.getName())
            .setKey(work.getKey())
            .setReducers(job.spec.getReducers())
            .setSliceBytes(job.splits.sliceBytes())
            .setLayout(
                ShuffleLayout.newBuilder()
                    .addAllBoundaries(shuffle.getBoundariesList())
                    .addAllBandRanges(shuffle.getBandRangesList())
                    .addAllFloors(shuffle.getFloorsList()))
            .setSplitHashes(work.getSplitHashes());
    job.spec.getShippedList().forEach(file -> state.addAllShipped(file.getCopiedFromList()));
    state.addAllCounterNames(new TreeSet<>(job.history.counterNames()));
    List<Winner> inBase = new ArrayList<>();
    for (Winner map : job.winners.maps()) {
      if (map.getAttempt() == KeptWork.BASE
          || (plan.getFold() && job.kept.cohort(map.getTask().getSplits(0)) == 0)) {
        inBase.add(map);
      } else {
        state.addMaps(kept(job, map));
      }
    }
    if (!inBase.isEmpty()) {
      state.setBase(plan.getFold() ? folded(job, work.getBase(), inBase) : work.getBase());
    }
    var baseSplits = new BitSet();
    inBase.forEach(map -> map.getTask().getSplitsList().forEach(baseSplits::set));
    FileList files = job.splits.files();
    for (int file = 0; file < files.count(); file++) {
      int splits = job.splits.firstSplit(file + 1) - job.splits.firstSplit(file);
      state.addFiles(
          KeptFile.newBuilder()
              .setPath(files.path(file))
              .setContent(files.manifest(file).start())
              .setDeadRows(files.deadDigest(file))
              .setSplits(splits)
              .setCohort(plan.getCohorts(file))
              .setInBase(splits > 0 && baseSplits.get(job.splits.firstSplit(file))));
    }
    return state.build();
  }

  private static Winner.Builder kept(LoggedJob job, Winner map) {
    Winner.Builder kept =
        map.toBuilder().clearLocalInputBytes().setOutput(Counters.hashed(map.getOutput()));
    return map.getKeptFrom() == 0 ? kept.setKeptFrom(job.id()) : kept;
  }

  private static KeptBase folded(LoggedJob job, KeptBase old, List<Winner> maps) {
    var base = KeptBase.newBuilder();
    Set<String> peers = new TreeSet<>(old.getPeersList());
    for (Winner reduce : job.winners.reduces()) {
      base.addRangesBuilder().addAllRuns(reduce.getOutput().getFold().getRunsList());
      peers.add(reduce.getPeer());
    }
    var agreement = new InputAgreement(job.spec.getProgram().getRecords());
    Map<String, Long> counters = new TreeMap<>();
    long records = 0;
    for (Winner map : maps) {
      var _ = agreement.add(map.getOutput().getInputTraits());
      if (map.getAttempt() != KeptWork.BASE) {
        peers.add(map.getPeer());
      }
      // As in the job's figures, a split counts with its first band.
      if ((job.shuffle.bandsOf(map.getTask()) & 1) != 0) {
        records += map.getOutput().getInputRecords();
        Counters.of(map.getOutput(), job.history.counterNames())
            .forEach((name, amount) -> counters.merge(name, amount, Long::sum));
      }
    }
    base.getTotalsBuilder()
        .setInputRecords(records)
        .putAllCounters(counters)
        .setInputTraits(agreement.traits());
    return base.addAllPeers(peers).build();
  }
}
