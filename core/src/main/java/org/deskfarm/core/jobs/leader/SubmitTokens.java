package org.deskfarm.core.jobs.leader;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobDigests;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.format.declared.TokenDigests;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/**
 * A token stands for one job on one frozen input, for as long as that job's output is in place. See
 * {@link StatementTokens} for a change to a table.
 */
final class SubmitTokens {
  private SubmitTokens() {}

  /** A digest of the input and of all in the job that can bear on its output. */
  static ByteString fingerprint(SubmitJob job, ChosenFiles input) {
    QueryPlan plan = job.getProgram().getQuery();
    if (plan.hasChange()) {
      // Its own commit alters its input and its plan.
      return TokenDigests.fingerprint(plan.getStatementDigest(), plan.getParametersDigest());
    }
    return JobDigests.sha256(essence(job).clearInputs().clearAfter().build(), input);
  }

  /** The same for a job that waits, whose input is only names and the jobs that it follows. */
  static ByteString fingerprintWaiting(SubmitJob job) {
    return JobDigests.sha256(essence(job).build());
  }

  private static SubmitJob.Builder essence(SubmitJob job) {
    SubmitJob.Builder essence =
        job.toBuilder()
            .clearName()
            .clearKey()
            .clearPriority()
            .clearReplace()
            .clearDeadlineMillis()
            .clearHolderWaitMillis()
            .clearLiveCopies()
            .clearAtOnce()
            .clearInputReaders()
            .clearCurrentInput();
    essence.getProgramBuilder().clearMemoryBytes().clearTimeoutMillis();
    essence.getShippedBuilderList().forEach(file -> file.clearManifest().clearCopiedFrom());
    if (job.getProgram().hasQuery()) {
      // The statement has its digest, and what is skipped depends on which indexes were within
      // reach.
      essence
          .clearSkipped()
          .getProgramBuilder()
          .getQueryBuilder()
          .clearStatement()
          .getTablesBuilderList()
          .forEach(QueryTable.Builder::clearSkippedBytes);
    }
    if (!job.getProgram().getQuery().getParametersDigest().isEmpty()) {
      // These follow from the statement, its parameters and its tables, but also hold now().
      essence.getProgramBuilder().getQueryBuilder().clearNodes().clearResults().clearOrder();
    }
    if (job.hasIncremental()) {
      essence.getIncrementalBuilder().clearKey();
    }
    return essence;
  }

  /**
   * The job that this submit repeats, if it is running or its output is as it left it, and will
   * stay so.
   */
  static Optional<JobHistory> repeated(
      SubmitJob job, ByteString fingerprint, Identity user, JobTable jobs, JobStorage storage) {
    List<JobHistory> namesakes =
        jobs.histories()
            .all()
            .filter(each -> each.token().equals(job.getToken()) && each.user().equals(user.name()))
            .sorted(Comparator.comparing(each -> each.state() != JobState.RUNNING))
            .toList();
    for (JobHistory earlier : namesakes) {
      String output = earlier.status().getOutput();
      boolean running = earlier.state() == JobState.RUNNING;
      if (!running && !storage.holdsOutput(output, earlier.id())) {
        continue;
      }
      boolean waiting = earlier.view().getWaiting();
      if (earlier.fingerprint().equals(waiting ? fingerprintWaiting(job) : fingerprint)) {
        return running || stands(earlier, job, storage) ? Optional.of(earlier) : Optional.empty();
      }
      String belongs = "that token belongs to job " + earlier.id();
      if (!output.equals(job.getOutput())) {
        throw new Refused(Reason.EXISTS, belongs + ", whose output is " + output);
      }
      if (running || !job.getReplace()) {
        throw new Refused(
            Reason.EXISTS,
            belongs
                + ", which has other code, options or input; "
                + (running
                    ? "wait for it or cancel it"
                    : "add --replace to make " + output + " anew"));
      }
    }
    return Optional.empty();
  }

  /**
   * Whether a committed job's output can be read and trusted, and no job is about to replace it.
   */
  private static boolean stands(JobHistory earlier, SubmitJob job, JobStorage storage) {
    String output = earlier.view().getOutput();
    String flaw = flaw(earlier, storage);
    if (flaw != null && !job.getReplace() && output.equals(job.getOutput())) {
      throw new Refused(
          Reason.EXISTS,
          "part of %s, which job %d wrote, %s; add --replace to make it anew"
              .formatted(output, earlier.id(), flaw));
    }
    return flaw == null && !storage.isReserved(output);
  }

  static @Nullable String flaw(JobHistory committed, JobStorage storage) {
    if (!committed.doubtedPeer().isEmpty()) {
      return "may be the work of PC "
          + committed.doubtedPeer()
          + ", which was then put in quarantine";
    }
    return storage.hasLostChunks(committed.view().getOutput()) ? "has been lost" : null;
  }
}
