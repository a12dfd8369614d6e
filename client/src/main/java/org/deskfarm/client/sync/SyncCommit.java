package org.deskfarm.client.sync;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.client.put.DeclaredColumns;
import org.deskfarm.client.put.Merging;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.client.put.UploadBuffers;
import org.deskfarm.engine.input.infer.Ending;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** One commit of a sync. Once its files have been sent, it decides which of them are sound. */
final class SyncCommit implements Merging {
  private final SyncRun run;
  private final List<SyncStep> steps;

  /** They need only a new stamp. */
  private final Set<SourceFile> same;

  private final List<SourceFile.Rereadable> due = new ArrayList<>();
  private final Map<SourceFile, SyncStep> stepOf = new HashMap<>();
  private final Map<SourceFile, Ending> flawed = new ConcurrentHashMap<>();

  // What is committed.
  private final Map<SourceFile, StampedFile> stamps = new HashMap<>();
  private final CommitPut.Builder commit = CommitPut.newBuilder();

  SyncCommit(SyncRun run, List<SyncStep> steps, Set<SourceFile> same) {
    this.run = run;
    this.steps = steps;
    this.same = same;
    for (SyncStep step : steps) {
      due.addAll(step.due);
      step.due.forEach(file -> stepOf.put(file, step));
    }
  }

  List<SourceFile.Rereadable> toSend() {
    return due.stream().filter(file -> !same.contains(file)).toList();
  }

  /** Earlier steps have been committed, so a repeat of the sync begins with the same one. */
  @Override
  public String identity() {
    TextOptions given = run.options.put().readings().given();
    return steps.getFirst().key
        + "\0"
        + (given == null ? "" : HexFormat.of().formatHex(given.toByteArray()));
  }

  @Override
  public UploadBuffers buffers() {
    return run.buffers;
  }

  @Override
  public void failed(SourceFile file, IOException why) {
    requireNonNull(stepOf.get(file)).faults.putIfAbsent(file.name(), why);
  }

  @Override
  public void showStored(DeclaredColumns columns) throws IOException, InterruptedException {
    if (!run.stored.files.isEmpty() || run.tally.stored > 0) {
      LostColumns.addStored(columns, run.names.outline(run.stored.path), _ -> true);
    }
  }

  @Override
  public void ended(SourceFile file, Ending ending) {
    if (!ending.equals(Ending.WHOLE)
        && (ending.certain() || !run.options.unended())
        && !SyncStep.isLitter(file.name())) {
      flawed.put(file, ending);
    }
  }

  @Override
  public CommitPut.Builder settle() throws IOException, InterruptedException {
    if (steps.stream().allMatch(SyncStep::isHeldBack)) {
      return commit;
    }
    run.awaitSettling();
    // Before their times are looked at, or a writer could slip between the two.
    for (SourceFile.Rereadable file : run.source.beingWritten(due)) {
      failed(file, new IOException(file.origin() + " is still open for writing"));
    }
    for (SourceFile.Rereadable file : due) {
      try {
        file.requireUnchanged(file.size());
        requireWhole(file);
      } catch (IOException e) {
        failed(file, e);
      }
    }
    if (steps.stream().anyMatch(step -> step.isDay() || !step.removed.isEmpty())) {
      var now = new SyncPlan(run.source, run.stored, run.options);
      steps.forEach(step -> compare(step, now));
    }
    boolean faultless =
        run.tally.faults == 0 && steps.stream().allMatch(step -> step.faults.isEmpty());
    steps.stream().filter(step -> !step.isHeldBack()).forEach(step -> include(step, faultless));
    return commit;
  }

  @Override
  public @Nullable StampedFile stampOf(SourceFile file) {
    return stamps.get(file);
  }

  /** Once it has been made. */
  void count() {
    run.tally.removed += commit.getRemovedCount();
    for (SourceFile file : stamps.keySet()) {
      if (same.contains(file)) {
        run.tally.unchanged++;
      } else {
        run.tally.stored++;
        run.tally.storedBytes += file.size();
        StampedFile old = run.stored.files.get(file.name());
        String lost = old == null ? "" : run.options.put().readings().droppedFrom(old.getReading());
        if (!lost.isEmpty()) {
          run.tally.lostOptions.computeIfAbsent(lost, _ -> new TreeSet<>()).add(file.name());
        }
      }
    }
  }

  private void requireWhole(SourceFile.Rereadable file) throws IOException {
    Ending ending = flawed.get(file);
    if (ending != null) {
      throw new IOException(
          ending.certain()
              ? file.origin() + ": " + ending.flaw()
              : "%s may be cut short: %s. If it is whole, give --unended"
                  .formatted(file.origin(), ending.flaw()));
    }
  }

  /** An export writes a day's files one after another, and each is whole before the day is. */
  private static void compare(SyncStep step, SyncPlan now) {
    boolean spared = step.removed.removeIf(file -> !now.isGone(file.getName()));
    SyncStep later = now.steps.getOrDefault(step.key, new SyncStep(step.key));
    if (spared || step.isDay()) {
      later.faults.forEach(step.faults::putIfAbsent);
    }
    if (step.isDay()) {
      now.faultsOfEveryDay.forEach(step.faults::putIfAbsent);
      Stream.concat(notAmong(step.listed, later.listed), notAmong(later.listed, step.listed))
          .filter(file -> !SyncStep.isLitter(file.name()))
          .forEach(
              file ->
                  step.faults.putIfAbsent(
                      file.name(),
                      new IOException(file.origin() + " came, went or changed during the sync")));
    }
  }

  private static Stream<SourceFile.Rereadable> notAmong(
      List<SourceFile.Rereadable> others, List<SourceFile.Rereadable> files) {
    Set<String> known = others.stream().map(SourceFile::stamp).collect(Collectors.toSet());
    return files.stream().filter(file -> !known.contains(file.stamp()));
  }

  private void include(SyncStep step, boolean faultless) {
    if (step.isDay()) {
      commit.addDaysBuilder().setDay(SyncUnit.dayOf(step.key)).setDigest(step.storedDigest);
    }
    step.due.stream()
        .filter(file -> !step.faults.containsKey(file.name()))
        .forEach(file -> stamps.put(file, step.stampOf(file)));
    for (SourceFile.Rereadable file : step.due) {
      if (same.contains(file) && stamps.containsKey(file)) {
        commit.addKept(reference(file.name()).mergeFrom(step.stampOf(file)));
      }
    }
    // A bad file may be what a missing one is now called. A day that gets here has none.
    if (faultless || (step.isDay() && !step.listed.isEmpty())) {
      step.removed.forEach(file -> commit.addRemoved(reference(file.getName())));
    }
  }

  private StampedFile.Builder reference(String name) {
    return StampedFile.newBuilder()
        .setName(name)
        .setStart(requireNonNull(run.stored.files.get(name)).getStart());
  }
}
