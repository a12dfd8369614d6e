package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.client.Names;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.DeclaredColumns;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.client.put.Upload;
import org.deskfarm.client.put.UploadBuffers;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.transfer.Transfers;

/** One sync. It keeps nothing on this PC: what has arrived is known from the store. */
public final class SyncRun {
  final SyncSource source;
  final SyncOptions options;
  final Names names;
  final StoredFolder stored;
  final SyncTally tally = new SyncTally();
  final UploadBuffers buffers = new UploadBuffers();

  private final Requests requests;
  private final Transfers transfers;
  private final StoredTwins twins;
  private final SyncPlan plan;
  private final long listedAt;

  /** Lists both sides, and changes nothing. */
  public SyncRun(
      Requests requests,
      Transfers transfers,
      Names names,
      SyncSource source,
      String remote,
      SyncOptions options)
      throws IOException, InterruptedException {
    this.requests = requests;
    this.transfers = transfers;
    this.names = names;
    this.source = source;
    this.options = options;
    // In this order, what another PC stores meanwhile is never taken for a file that the source has
    // lost.
    stored = new StoredFolder(Paths.tidy(remote), names.stamps(remote));
    plan = new SyncPlan(source, stored, options);
    listedAt = System.nanoTime();
    twins = new StoredTwins(names, transfers, stored.path, plan);
  }

  /**
   * Goes on past a bad file, which {@code faults} is told of. What was committed stays if this
   * throws.
   */
  public SyncTally run(Progress progress, Consumer<IOException> faults)
      throws IOException, InterruptedException {
    for (SyncStep step : plan.steps.values()) {
      twins.holdBackIfRenamed(step);
      twins.holdBackIfReworked(step);
    }
    List<List<SyncStep>> batches = SyncBatches.of(plan.steps.values());
    List<SourceFile.Rereadable> due = dueOf(batches.stream().flatMap(List::stream).toList());
    PutOptions put =
        due.isEmpty()
            ? options.put()
            : options.put().readAs(options.put().readings().settled(due, stored.readings()));
    if (stored.files.values().stream()
        .noneMatch(file -> put.readings().areAmong(file.getReading()))) {
      new DeclaredColumns(put.readings(), stored.path).requireAmong(dueOf(plan.steps.values()));
    }
    LostColumns.mark(plan, stored, put.readings(), names);
    batches = SyncBatches.of(plan.steps.values());
    Set<String> told = new HashSet<>();
    Consumer<SyncStep> tell =
        step ->
            step.faults.forEach(
                (name, why) -> {
                  if (told.add(name)) {
                    tally.faults++;
                    faults.accept(why);
                  }
                });
    plan.steps.values().forEach(tell);
    long total = batches.stream().flatMap(List::stream).mapToLong(SyncStep::dueBytes).sum();
    long done = 0;
    for (List<SyncStep> steps : batches) {
      long before = done;
      var commit = new SyncCommit(this, steps, twins.sameAsStored(dueOf(steps)));
      PutResult result =
          Upload.run(
              requests,
              transfers,
              PutSource.merging(commit.toSend(), commit),
              stored.path,
              put,
              (sent, _) -> progress.update(before + sent, total));
      tally.resumedBytes += result.resumedBytes();
      tally.emptyRows = tally.emptyRows.plus(result.emptyRows());
      commit.count();
      steps.forEach(tell);
      done += steps.stream().mapToLong(SyncStep::dueBytes).sum();
    }
    for (SyncStep step : plan.steps.values()) {
      tally.unchanged += step.listed.size() - step.due.size();
      tally.heldBack += step.removed.size();
      tally.onlyStored += step.onlyStored.size();
      if (step.isHeldBack()) {
        tally.heldBack +=
            step.due.stream().filter(file -> !step.faults.containsKey(file.name())).count();
      }
    }
    tally.heldBack -= tally.removed;
    tally.undatedElsewhere = plan.undatedElsewhere;
    tally.skippedLinks = plan.skippedLinks;
    return tally;
  }

  /** Returns once a file that is still as it was listed has been so for long enough. */
  void awaitSettling() throws InterruptedException {
    Thread.sleep(options.settle().minusNanos(System.nanoTime() - listedAt));
  }

  private static List<SourceFile.Rereadable> dueOf(Collection<SyncStep> steps) {
    return steps.stream().flatMap(step -> step.due.stream()).toList();
  }
}
