package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.KeptStates;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.FoldOrder;
import org.deskfarm.format.wire.InputTraits;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.KeptWorkImage;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PurityVerdict;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.ReusePlan;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * An incremental job's share of the ledger. Kept maps enter {@link Winners} as any winner does, and
 * the base as one map without runs, so the same rule has them and the new maps tile the input. This
 * class adds three rules:
 *
 * <ul>
 *   <li>A reduce has read its range of the base, besides the maps' pieces.
 *   <li>No map mixes cohorts, and a new base has exactly the old one and the maps of cohort 0.
 *   <li>A kept split that is mapped again emits what it did, or nothing is reused or kept.
 * </ul>
 *
 * <p>For any other job it does nothing.
 */
public final class KeptWork {
  /** In a note, what follows this is a task's own words. */
  static final String QUOTE = " Without it: ";

  /** In place of an attempt's id, for the winner that stands for the base. */
  public static final long BASE = -1;

  private final LoggedJob job;
  private final JobStorage storage;
  private final KeptWorkImage.Builder image;
  private int[] hashes;
  private final BitSet inherited;

  /** The winning maps that a new base leaves out, by attempt. */
  private final NavigableMap<Long, Winner> apart = new TreeMap<>();

  /** By input file, how many of its splits' bands are won by kept runs. */
  private final Int2LongMap reusedByFile = new Int2LongAVLTreeMap();

  private long reusedBands;
  private int reusedMaps;

  KeptWork(LoggedJob job, JobStorage storage, KeptWorkImage saved) {
    this.job = job;
    this.storage = storage;
    image = saved.toBuilder().clearSplitHashes().clearInherited();
    hashes = PackedHashes.unpack(saved.getSplitHashes());
    inherited = BitSet.valueOf(saved.getInherited().toByteArray());
    job.winners.maps().forEach(map -> count(map, 1));
  }

  KeptWorkImage.Builder image() {
    return image
        .clone()
        .setSplitHashes(PackedHashes.pack(hashes))
        .setInherited(ByteString.copyFrom(inherited.toByteArray()));
  }

  /** Refuses a plan that the log has overtaken. Changes nothing. */
  static void check(ReusePlan plan, Identity user, KeptStates states) {
    if (plan.getPath().isEmpty()) {
      return;
    }
    try {
      states.check(plan.getPath(), user);
    } catch (Refused overtaken) {
      throw new Refused(Reason.CHANGED, overtaken.toMessage().getMessage());
    }
    KeptState state = plan.getJob() == 0 ? null : states.find(plan.getPath());
    if (plan.getJob() != 0
        && (state == null
            || state.getJob() != plan.getJob()
            || state.getRevision() != plan.getRevision())) {
      throw new Refused(Reason.CHANGED, "the kept state changed while the job was being submitted");
    }
  }

  /** Takes up a plan that has been checked, and returns the winners that the job starts with. */
  List<Winner> begin(ReusePlan plan) {
    if (plan.getPath().isEmpty()) {
      return List.of();
    }
    job.history.keeps(plan.getPath(), plan.getNote());
    if (plan.getKeepsNothing()) {
      return List.of();
    }
    image.setPlan(plan.toBuilder().clearPlaces()).setKey(job.spec.getIncremental().getKey());
    hashes = new int[job.splits.count()];
    reserve();
    if (plan.getJob() == 0) {
      return List.of();
    }
    var reuse = new Reuse(requireNonNull(storage.states().find(plan.getPath())), plan, job.splits);
    image.setKey(reuse.state.getKey());
    job.layOut(reuse.state.getLayout());
    List<Winner> kept = reuse.winners(hashes);
    if (reuse.state.hasBase()) {
      image.setBase(reuse.state.getBase());
      baseObjects().forEach(storage::pin);
      job.history.shuffled(baseBytes());
    }
    for (Winner map : kept) {
      map.getTask().getSplitsList().forEach(inherited::set);
      Tasks.objects(map.getOutput()).forEach(storage.states()::hold);
    }
    return kept;
  }

  public boolean active() {
    return image.hasPlan();
  }

  ReusePlan plan() {
    return image.getPlan();
  }

  /** Whether some kept splits have yet to be mapped again, which the commit waits for. */
  public boolean unchecked() {
    return reusedMaps > 0 && !image.getChecked();
  }

  /** The splits that came from the state, whether or not their runs are still used. */
  public BitSet inherited() {
    return inherited;
  }

  public boolean emitsAsBefore(int split, long hash) {
    return !inherited.get(split) || hashes[split] == Long.hashCode(hash);
  }

  /** How many splits the kept runs stand for, averaged over the bands. */
  public long reusedSplits() {
    return reusedBands / job.shuffle.bands().size();
  }

  public boolean hasBase() {
    return image.hasBase();
  }

  public List<MapOutput> base(int range) {
    return hasBase() ? image.getBase().getRanges(range).getRunsList() : List.of();
  }

  LongStream baseObjects() {
    return StateRuns.objects(image.getBase()).mapToLong(ObjectRef::getId);
  }

  /** Those that a map's records are in. */
  public LongStream objectsOf(Winner map) {
    return map.getAttempt() == BASE
        ? baseObjects()
        : Tasks.objects(map.getOutput()).stream().mapToLong(Long::longValue);
  }

  /** Adds to a task what it needs of the state. */
  void instruct(Task.Builder task, TaskName name) {
    if (!name.hasRange()) {
      task.setProgram(StateNames.forMaps(task.getProgram()));
    }
    if (!active() || job.shuffle.isMerge(name)) {
      return;
    }
    task.setStateKey(image.getKey());
    if (!name.hasRange()) {
      task.setKey(image.getKey());
      return;
    }
    task.getReduceBuilder().addAllBase(base(name.getRange()));
    if (plan().getFold()) {
      FoldOrder.Builder fold = task.getReduceBuilder().getFoldBuilder();
      runsApart(job.shuffle.bandOf(name.getRange())).forEach(run -> fold.addApart(run.getDigest()));
    }
  }

  /**
   * An attempt as the ledger is to see it, or null if it may not win. A reduce's sums come to be
   * those of the maps' pieces alone, which are only right if it also read the base that it should.
   */
  @Nullable Winner forLedger(Winner winner, InputTraits traits) {
    TaskName task = winner.getTask();
    TaskOutput output = winner.getOutput();
    if (!active() || job.shuffle.isMerge(task)) {
      return output.hasFold() ? null : winner;
    } else if (!task.hasRange()) {
      boolean sound =
          output.getSplitHashesCount() == task.getSplitsCount()
              && task.getSplitsList().stream()
                  .allMatch(
                      split -> split < hashes.length && cohort(split) == cohort(task.getSplits(0)));
      return sound
          ? winner.toBuilder().setOutput(output.toBuilder().setInputTraits(traits)).build()
          : null;
    } else if (output.hasFold() != plan().getFold()
        || task.getRange() >= job.winners.reduceTasks()) {
      return null;
    }
    RunSums read = RunSums.readBy(output);
    if (output.hasFold()) {
      read = read.minus(RunSums.of(output.getFold().getRunsList().stream()));
      if (read.digest() != RunSums.of(runsApart(job.shuffle.bandOf(task.getRange()))).digest()) {
        return null;
      }
      read = read.plus(RunSums.readBy(output.getFold()));
    }
    read = read.minus(RunSums.of(base(task.getRange()).stream()));
    return winner.toBuilder().setOutput(read.asReadBy(output)).build();
  }

  /** Takes in a winner, with its hashes. Returns false if it shows that the map isn't pure. */
  boolean entered(Winner winner) {
    if (!active() || winner.getTask().hasRange()) {
      return true;
    }
    count(winner, 1);
    boolean pure = true;
    for (int i = 0; winner.getKeptFrom() == 0 && i < winner.getTask().getSplitsCount(); i++) {
      int split = winner.getTask().getSplits(i);
      long hash = winner.getOutput().getSplitHashes(i);
      if (pure && !emitsAsBefore(split, hash)) {
        pure = false;
        impure(job.splits.path(split) + " no longer gives the records that it did");
      }
      hashes[split] = Long.hashCode(hash);
    }
    return pure;
  }

  void ousted(Winner winner) {
    if (!active() || winner.getTask().hasRange()) {
      return;
    }
    count(winner, -1);
    if (winner.getKeptFrom() != 0 && job.history.status().getReuseNote().equals(plan().getNote())) {
      note("kept runs were out of reach, or damaged");
    }
    if (winner.getAttempt() == BASE) {
      baseObjects().forEach(storage::unpin);
      job.history.shuffled(-baseBytes());
      // No reduce stands without it, so they can all start on a new one.
      image.clearBase().getPlanBuilder().setFold(job.spec.getIncremental().getFolds());
    }
  }

  /** Brings the job's figures up to date, after kept winners have come or gone. */
  void report() {
    long bytes = 0;
    for (Int2LongMap.Entry file : reusedByFile.int2LongEntrySet()) {
      int place = file.getIntKey();
      long splits = job.splits.firstSplit(place + 1) - (long) job.splits.firstSplit(place);
      double share = (double) file.getLongValue() / (splits * job.shuffle.bands().size());
      bytes += Math.round(share * job.splits.files().manifest(place).size());
    }
    job.history.reused(bytes, reusedMaps);
  }

  /** Returns whether the kept runs may stay. */
  boolean judge(PurityVerdict verdict) {
    image.setChecked(true);
    if (!verdict.getDifferingFile().isEmpty() && !image.getImpure()) {
      note(
          verdict.getHermeticFailure().isEmpty()
              ? verdict.getDifferingFile() + " gave other records when it was mapped again"
              : "the map needs a file or server outside the job, which may have changed, so ship"
                  + " that with --files."
                  + QUOTE
                  + verdict.getHermeticFailure());
    }
    return verdict.getDifferingFile().isEmpty();
  }

  void impure(String evidence) {
    if (active() && !image.getImpure()) {
      image.setImpure(true);
      note("the map is not pure, so no state is kept: " + evidence);
    }
  }

  /** Says why the job reuses less than it meant to. */
  void note(String why) {
    job.history.keeps(plan().getPath(), why);
  }

  /** For the same job as a full run under another release, once its winners have gone. */
  KeptWorkImage restartedUnder(String release) {
    if (!active()) {
      return KeptWorkImage.getDefaultInstance();
    }
    note("another release of deskfarm began the job");
    KeptWorkImage.Builder fresh = image().clearInherited().clearImpure();
    fresh.getPlanBuilder().getNameBuilder().setRelease(release);
    return fresh.build();
  }

  /** The PCs that made the kept runs which the job still uses. */
  Stream<String> makers() {
    return Stream.concat(
        image.getBase().getPeersList().stream(),
        job.winners.maps().stream()
            .filter(map -> map.getKeptFrom() != 0 && map.getAttempt() != BASE)
            .map(Winner::getPeer));
  }

  boolean isWorkOf(Winner winner, String peer) {
    return winner.getAttempt() == BASE
        ? image.getBase().getPeersList().contains(peer)
        : winner.getPeer().equals(peer);
  }

  /** Whether a new base has every record that it should, and none of the maps that stay apart. */
  boolean audit() {
    if (!plan().getFold()) {
      return true;
    }
    // Of what the reduces read from the maps, the rest went into the folds.
    RunSums direct = RunSums.NONE;
    for (Winner reduce : job.winners.reduces()) {
      direct =
          direct
              .plus(RunSums.readBy(reduce.getOutput()))
              .plus(RunSums.of(base(reduce.getTask().getRange()).stream()))
              .minus(RunSums.readBy(reduce.getOutput().getFold()));
    }
    RunSums wanted = RunSums.of(job.shuffle.bands().stream().flatMap(this::runsApart));
    return direct.records() == wanted.records() && direct.hash() == wanted.hash();
  }

  /** In the same step as the output. */
  void publish() {
    if (active()) {
      storage
          .states()
          .publish(
              plan().getPath(),
              job.history.user(),
              image.getImpure() ? null : StateWriter.write(job, image().build(), storage));
    }
  }

  void reserve() {
    if (active()) {
      storage.states().reserve(plan().getPath(), job.id(), job.history.user());
    }
  }

  void unreserve() {
    if (active()) {
      storage.unreserve(plan().getPath());
    }
  }

  void release() {
    baseObjects().forEach(storage::unpin);
  }

  /** Only splits of one cohort may share a map. */
  public long cohort(int split) {
    return !active() ? 0 : plan().getCohorts(job.splits.file(split));
  }

  long baseBytes() {
    return StateRuns.objects(image.getBase()).mapToLong(ObjectRef::getSize).sum();
  }

  private Stream<MapOutput> runsApart(Band band) {
    return apart.values().stream()
        .flatMap(map -> map.getOutput().getRunsList().stream())
        .filter(run -> run.getBand() == band.getNumber());
  }

  private void count(Winner map, int sign) {
    if (!active()) {
      return;
    }
    if (sign < 0) {
      apart.remove(map.getAttempt());
    } else if (cohort(map.getTask().getSplits(0)) != 0) {
      apart.put(map.getAttempt(), map);
    }
    if (map.getKeptFrom() != 0) {
      reusedMaps += sign;
      long bands = sign * (long) Integer.bitCount(job.shuffle.bandsOf(map.getTask()));
      TaskName task = map.getTask();
      reusedBands += bands * task.getSplitsCount();
      for (JobInput.Stretch each : job.splits.byFile(task)) {
        reusedByFile.mergeLong(each.file(), bands * (each.to() - each.from()), Long::sum);
      }
    }
  }
}
