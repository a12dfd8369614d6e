package org.deskfarm.core.jobs.leader;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.core.jobs.state.JobInput;
import org.deskfarm.core.jobs.state.StateCoverage;
import org.deskfarm.core.jobs.state.StateNames;
import org.deskfarm.core.jobs.state.StateWriter;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.KeptStates;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.KeptFile;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.ReusePlan;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * The leader's decision on an incremental job: which files' kept runs it may use, which files its
 * maps keep apart, and whether it folds. It changes nothing, and {@code KeptWork} applies the plan.
 */
final class ReusePlanner {
  /** The runs of so many earlier puts are merged into the base, even if they are small. */
  private static final int MOST_OLD_COHORTS = 16;

  /** With a combiner, they are folded in once they come from this part of the base's input. */
  private static final int FOLDED_PART = 16;

  /** Ranges are chosen again once each has this much input, and the job would have far more. */
  private static final long OUTGROWN_RANGE_BYTES = 2_000_000_000;

  private static final int OUTGROWTH = 4;

  /** Slices are chosen again once small ones give so many times the splits that new ones would. */
  private static final int SLICE_OUTGROWTH = 8;

  private static final int FEW_SPLITS = 1_000;

  private final SubmitJob job;
  private final FileList files;
  private final ReusePlan.Builder plan;

  /** By input file, the state's entry for it, if it is to be reused. */
  private final Map<Integer, KeptFile> entries = new HashMap<>();

  private KeptState usable = KeptState.getDefaultInstance();

  private ReusePlanner(SubmitJob job, FileList files, String user, String release) {
    this.job = job;
    this.files = files;
    plan =
        ReusePlan.newBuilder()
            .setPath(Paths.tidy(job.getIncremental().getState()))
            .setName(StateNames.of(job, user, release));
  }

  /**
   * Adds the plan to a job that has been sized, and gives it the state's sizes if it reuses any.
   */
  static void plan(
      SubmitJob job, Identity user, FileList input, Admitted.Builder admitted, JobStorage storage) {
    if (!job.hasIncremental()) {
      return;
    }
    KeptStates states = storage.states();
    FileList files = admitted.getMapEmptyFiles() ? input : input.withoutEmptyFiles();
    var planner = new ReusePlanner(job, files, user.name(), admitted.getRelease());
    String path =
        Spellings.like(job.getOutput(), states.spelling(planner.plan.getPath()), storage::exists);
    planner.plan.setPath(path);
    checkApart(job, path);
    states.check(path, user);
    if (admitted.getReducers() == 0 || job.getInputsCount() == 0) {
      planner.plan.setKeepsNothing(true);
      planner.plan.setNote("only a job with input and reducers has sorted runs to keep");
    } else {
      planner.choose(states.find(path), admitted);
      planner.group();
    }
    admitted.setReuse(planner.plan);
  }

  private static void checkApart(SubmitJob job, String state) {
    String output = job.getOutput();
    if (Spellings.within(state, output) || Spellings.within(output, state)) {
      throw new Refused(
          Reason.INVALID,
          "the kept state %s and the output %s need paths apart".formatted(state, output));
    }
    for (String typed : job.getInputsList()) {
      if (Selection.covers(typed, state)) {
        throw new Refused(
            Reason.INVALID, "the kept state %s is inside the input %s".formatted(state, typed));
      }
    }
  }

  private void choose(@Nullable KeptState state, Admitted.Builder admitted) {
    if (job.getIncremental().getFull() || state == null) {
      plan.setNote(
          job.getIncremental().getFull()
              ? "--full was given"
              : "there was no kept state at " + plan.getPath());
      return;
    }
    String objection = objection(state, admitted);
    if (objection != null) {
      plan.setNote(objection);
      return;
    }
    int[] places = places(state);
    KeptState rest = StateRuns.withoutFiles(state, file -> places[file] < 0);
    plan.setNote(whyLess(state, places));
    if (StateRuns.isEmpty(rest)) {
      plan.setNote(plan.getNote().isEmpty() ? "the kept state had no runs" : plan.getNote());
      return;
    }
    usable = rest;
    for (int file = 0; file < places.length; file++) {
      plan.addPlaces(places[file]);
      if (places[file] >= 0) {
        entries.put(places[file], rest.getFiles(file));
      }
    }
    plan.setJob(state.getJob()).setRevision(state.getRevision());
    admitted
        .setReducers(state.getReducers())
        .setSliceBytes(state.getSliceBytes())
        .setWantedRanges(0);
  }

  private @Nullable String objection(KeptState state, Admitted.Builder sized) {
    long ranges = state.getReducers() + (long) state.getLayout().getBoundariesCount();
    if (state.getVersion() != StateWriter.VERSION) {
      return "another release of deskfarm made the state";
    } else if (!StateCoverage.isSound(state)) {
      return "the state's runs might not hold each record exactly once";
    } else if (files.bytes() / ranges > OUTGROWN_RANGE_BYTES
        && Math.max(sized.getReducers(), sized.getWantedRanges()) >= OUTGROWTH * ranges) {
      return "the input has outgrown the state's key ranges";
    } else if (state.getSliceBytes() < Sizing.LEAST_SLICE_BYTES
        && splits(state.getSliceBytes())
            > Math.max(FEW_SPLITS, SLICE_OUTGROWTH * splits(sized.getSliceBytes()))) {
      return "the input has outgrown the size of the state's splits";
    }
    return StateNames.difference(state.getName(), plan.getName());
  }

  private long splits(long sliceBytes) {
    return new JobInput(files, job, sliceBytes).exactCount();
  }

  /** A file is the same if it has the same path and objects, and is cut into the same splits. */
  private int[] places(KeptState state) {
    var splits = new JobInput(files, job, state.getSliceBytes());
    Map<String, Integer> byPath = new HashMap<>();
    for (int file = 0; file < files.count(); file++) {
      byPath.put(files.path(file), file);
    }
    return state.getFilesList().stream()
        .mapToInt(
            kept -> {
              int file = byPath.getOrDefault(kept.getPath(), -1);
              boolean same =
                  file >= 0
                      && files.manifest(file).start() == kept.getContent()
                      && files.deadDigest(file) == kept.getDeadRows()
                      && splits.firstSplit(file + 1) - splits.firstSplit(file) == kept.getSplits();
              return same ? file : -1;
            })
        .toArray();
  }

  /** Names a file that cost the base, if one did. */
  private static String whyLess(KeptState state, int[] places) {
    List<KeptFile> gone =
        IntStream.range(0, places.length)
            .filter(file -> places[file] < 0)
            .mapToObj(state::getFiles)
            .sorted(Comparator.comparing(file -> !file.getInBase()))
            .toList();
    if (gone.isEmpty()) {
      return state.getLoss();
    }
    return gone.getFirst().getPath()
        + (gone.size() == 1 ? " was" : " and " + (gone.size() - 1) + " more were")
        + " replaced, moved or left out"
        + (state.getLoss().isEmpty() ? "" : ", and " + state.getLoss());
  }

  /** A file that has once been mapped among the old ones stays there, as its maps mix them. */
  private void group() {
    Set<Long> recent = RecentPuts.of(files, this::putOf);
    var old = new BitSet();
    long baseBytes = 0;
    long oldBytes = 0;
    for (int file = 0; file < files.count(); file++) {
      KeptFile kept = entries.get(file);
      if ((kept != null && kept.getCohort() == 0) || !recent.contains(putOf(file))) {
        old.set(file);
        oldBytes += files.manifest(file).size();
        baseBytes += kept != null && kept.getInBase() ? files.manifest(file).size() : 0;
      }
    }
    long dueBytes = oldBytes - baseBytes;
    plan.setFold(
        dueBytes > 0
            && ((job.getIncremental().getFolds() && dueBytes >= baseBytes / FOLDED_PART)
                || oldCohorts(old) >= MOST_OLD_COHORTS));
    for (int file = 0; file < files.count(); file++) {
      KeptFile kept = entries.get(file);
      long ifOld = kept == null || plan.getFold() ? 0 : kept.getCohort();
      plan.addCohorts(old.get(file) ? ifOld : putOf(file));
    }
  }

  /**
   * A put is known by its time, which is never 0. A reused file stays with those that share its
   * maps, whatever its date is now: an empty one that was put again passes for the same.
   */
  private long putOf(int file) {
    KeptFile kept = entries.get(file);
    return kept != null && kept.getCohort() != 0
        ? kept.getCohort()
        : Math.max(1, files.createdMillis(file));
  }

  /** How many sets of kept maps, each of one job and one cohort, could go into the base. */
  private long oldCohorts(BitSet old) {
    int[] starts = StateRuns.fileStarts(usable);
    Set<List<Long>> cohorts = new HashSet<>();
    for (Winner map : usable.getMapsList()) {
      int file = JobInput.runOf(map.getTask().getSplits(0), starts);
      if (old.get(plan.getPlaces(file))) {
        cohorts.add(List.of(map.getKeptFrom(), usable.getFiles(file).getCohort()));
      }
    }
    return cohorts.size();
  }
}
