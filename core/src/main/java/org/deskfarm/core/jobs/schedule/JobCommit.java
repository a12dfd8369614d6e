package org.deskfarm.core.jobs.schedule;

import java.util.function.BiConsumer;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.shuffle.RunExchange;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.tags.Confirmations;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Preparation;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job from its last winner to the record that publishes its output. Each part had its three
 * copies when it won, so all that is left is one round of tags, which no departure sets back.
 */
final class JobCommit {
  private static final long STALL_MILLIS = 3_000;
  private static final int PARTS_PER_MILLI = 2;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final RunExchange exchange;
  private final BiConsumer<JobRecord.Builder, Runnable> log;
  private Confirmations.@Nullable Wait tags;

  /** A digest of the objects that {@link #tags} is for. */
  private long taggedObjects;

  private boolean logging;
  private long lookAgainAt;

  JobCommit(
      LoggedJob job,
      SchedulerContext context,
      RunExchange exchange,
      BiConsumer<JobRecord.Builder, Runnable> log) {
    this.job = job;
    this.context = context;
    this.exchange = exchange;
    this.log = log;
  }

  /** The log counts the copies of absent PCs too, so only the leader knows what can be read. */
  void advance() {
    if (!job.winners.complete() || logging) {
      return;
    }
    if (job.history.state() == JobState.RUNNING && job.needsDrafting()) {
      logging = true;
      log.accept(
          JobRecord.newBuilder().setDraft(true),
          () -> {
            logging = false;
            advance();
          });
      return;
    }
    boolean tagging = tags != null && !tags.isOver();
    // Its tags may be waiting for a part that is lost, which is slow to find out.
    if (tagging && context.now() < lookAgainAt) {
      return;
    }
    lookAgainAt = context.now() + job.outputFileCount() / PARTS_PER_MILLI;
    if (!exchange.partsInReach()
        || tagging
        || !job.ready()
        || job.history.state() != JobState.RUNNING) {
      return;
    }
    String objection = tags == null || taggedObjects != job.digestOfObjects() ? objection() : null;
    if (objection != null) {
      append(JobRecord.newBuilder().setStop(objection));
    } else if (!job.publishes()) {
      if (job.outputObjects().allMatch(this::hasHolderThatAnswers)) {
        append(JobRecord.newBuilder().setCommit(Preparation.getDefaultInstance()));
      }
    } else if (tags == null || (tags.isOver() && taggedObjects != job.digestOfObjects())) {
      close();
      taggedObjects = job.digestOfObjects();
      tags = context.store.confirmations().prepare(job.draft(), _ -> advance());
    } else if (tags.isOver() && job.outputObjects().allMatch(this::hasHolderThatAnswers)) {
      append(
          JobRecord.newBuilder()
              .setCommit(tags.preparation().toBuilder().setObjects(taggedObjects)));
    }
  }

  /** For people. Empty unless the job is waiting for tags in vain. */
  String obstacle() {
    return tags == null || tags.isOver() || tags.idleMillis() < STALL_MILLIS
        ? ""
        : "its output is written, but " + context.store.confirmations().obstacle();
  }

  void close() {
    if (tags != null) {
      tags.close();
    }
  }

  private @Nullable String objection() {
    String flaw = job.flaw();
    return flaw != null ? flaw : JobQuotas.objection(job, context);
  }

  private boolean hasHolderThatAnswers(long object) {
    return context.store.presentHolders(object).stream()
        .anyMatch(holder -> !holder.quiet(context.now()));
  }

  private void append(JobRecord.Builder record) {
    logging = true;
    log.accept(record, () -> logging = false);
  }
}
