package org.deskfarm.core.jobs.leader;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.format.Digests;
import org.deskfarm.format.declared.TokenDigests;
import org.deskfarm.format.wire.GivenToken;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableToken;
import org.deskfarm.format.wire.VersionRead;

/** The token of a statement that makes or changes a table acts once on that table's rows. */
final class StatementTokens {
  private final JobTable jobs;
  private final JobStorage storage;

  StatementTokens(JobTable jobs) {
    this.jobs = jobs;
    storage = jobs.storage();
  }

  /** What a repeat of the statement would be told, whatever its input. */
  Optional<JobStatus> find(GivenToken given, Identity user) {
    String table = storage.spelling(Paths.tidy(given.getTable()));
    return spent(table, TokenDigests.of(user.name(), given).build())
        .map(done -> told(done, table, user));
  }

  /**
   * Adds to a change what its commit is to check and record.
   *
   * @param read the versions that it was planned on
   */
  void complete(SubmitJob.Builder job, List<VersionRead> read, Identity user) {
    String table = job.getOutput();
    QueryPlan plan = job.getProgram().getQuery();
    TableChange.Builder change = job.getProgramBuilder().getQueryBuilder().getChangeBuilder();
    boolean inherits = !job.getToken().isEmpty() || includes(read, table);
    change
        .setReplacedCommit(storage.tables().commitAt(table))
        .setInheritsTokens(inherits)
        .clearEarlierTokens()
        .addAllEarlierTokens(inherits || change.getBaseCommit() != 0 ? unlisted(table) : List.of())
        .clearToken();
    if (!job.getToken().isEmpty()) {
      var fingerprint =
          TokenDigests.fingerprint(plan.getStatementDigest(), plan.getParametersDigest());
      TableToken.Builder token =
          TokenDigests.of(user.name(), job.getToken(), fingerprint)
              .setInputs(inputs(read, table))
              .addAllReaders(readers(table, user));
      if (change.getBaseCommit() == 0 && !includes(read, table)) {
        token.setMaking(TokenDigests.making(user.name(), plan.getStatementDigest()));
      }
      change.setToken(token);
    }
  }

  /** The user's statements that have read a table, for another, since its last token acted. */
  private List<Long> readers(String table, Identity user) {
    long last = storage.tables().tokens().lastJob(table);
    return jobs.histories()
        .all()
        .filter(job -> job.id() > last && job.state() == JobState.COMMITTED)
        .filter(job -> !job.token().isEmpty() && job.user().equals(user.name()))
        .sorted(Comparator.comparingLong(JobHistory::id))
        // Such a change has been undone, so those that follow it read other rows.
        .takeWhile(job -> !job.view().getOutput().equals(table))
        .filter(job -> includes(job.recipe().getVersionsList(), table))
        .map(job -> tokenOf(job).getStatement())
        .distinct()
        .toList();
  }

  private static boolean includes(List<VersionRead> read, String table) {
    return read.stream().anyMatch(each -> Selection.covers(each.getPath(), table));
  }

  /** A statement that has been undone can't act again on a table that its script went on to use. */
  private void checkInputsWentBack(TableToken asked, List<VersionRead> read) {
    for (VersionRead each : read) {
      String input = storage.spelling(TableChanges.tableOf(each.getPath()));
      Optional<Long> later = storage.tables().tokens().changedAfter(input, asked);
      if (later.isPresent()) {
        throw new Refused(
            Reason.EXISTS,
            "this statement has run under that token and been undone, but job %d went on to change %s, which it reads. Nothing was done now. Restore that table too, or else give new tokens to this statement and to all that change that table"
                .formatted(later.get(), input));
      }
    }
  }

  /** The outcome of a {@link #complete} change that has acted already, or is about to. */
  Optional<Submission.Builder> repeated(SubmitJob job, List<VersionRead> read, Identity user) {
    TableChange change = job.getProgram().getQuery().getChange();
    if (!change.hasToken()) {
      return Optional.empty();
    }
    TableToken asked = change.getToken();
    var submission = Submission.newBuilder().setJob(job);
    Optional<TableToken> done =
        spent(job.getOutput(), asked).filter(token -> !(job.getReplace() && isSpoilt(token)));
    if (done.isPresent() && done.get().getInputs() != asked.getInputs()) {
      throw new Refused(
          Reason.EXISTS,
          "job %d has run this statement under that token, but something that it reads has changed since. Nothing was done now. To run it on today's input too, give new tokens to it and to the statements that are to follow it. Or else leave it out"
              .formatted(done.get().getJob()));
    } else if (done.isPresent()) {
      return Optional.of(submission.setRepeats(told(done.get(), job.getOutput(), user)));
    }
    checkInputsWentBack(asked, read);
    for (JobStatus running : jobs.unfinished()) {
      JobHistory other = jobs.history(running.getJob());
      if (other.token().equals(job.getToken()) && other.user().equals(user.name())) {
        if (tokenOf(other).getStatement() != asked.getStatement()) {
          throw new Refused(
              Reason.EXISTS,
              "that token belongs to job " + other.id() + ", which is another statement");
        } else if (tokenOf(other).getInputs() == asked.getInputs()) {
          return Optional.of(submission.setJoins(other.id()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<TableToken> spent(String table, TableToken asked) {
    Optional<TableToken> done = storage.tables().tokens().find(table, asked, unlisted(table));
    Optional<Long> remade =
        done.flatMap(token -> storage.tables().tokens().remadeSince(table, token));
    if (remade.isPresent()) {
      throw new Refused(
          Reason.EXISTS,
          "this statement has run under that token, but %s has since been made anew, by job %d. Nothing was done now. Give it a new token to run it on that table too, or else leave it out"
              .formatted(table, remade.get()));
    }
    return done;
  }

  /** Whether its table is just as it left it, and is better made anew. */
  private boolean isSpoilt(TableToken done) {
    JobHistory maker = jobs.histories().get(done.getJob());
    return maker != null
        && storage.holdsOutput(maker.view().getOutput(), maker.id())
        && SubmitTokens.flaw(maker, storage) != null;
  }

  /** Those of a version that release 0.6.0 made, as far as its jobs are remembered. */
  private List<TableToken> unlisted(String table) {
    Optional<Long> since = storage.tables().tokens().unlistedSince(table);
    if (since.isEmpty()) {
      return List.of();
    }
    long last = storage.writerOf(table);
    return jobs.histories()
        .all()
        .filter(job -> !job.token().isEmpty() && job.state() == JobState.COMMITTED)
        .filter(job -> job.view().getOutput().equals(table) && job.endedAt() >= since.get())
        .filter(job -> last == 0 || job.id() <= last)
        .map(StatementTokens::tokenOf)
        .toList();
  }

  private static TableToken tokenOf(JobHistory job) {
    TableToken.Builder token =
        TokenDigests.of(job.user(), job.token(), job.fingerprint())
            .setInputs(inputs(job.recipe().getVersionsList(), job.view().getOutput()))
            .setJob(job.id());
    QueryStatus query = job.view().getQuery();
    return (query.hasChangedRows() ? token.setChangedRows(query.getChangedRows()) : token).build();
  }

  /** Its own commit alters its table, so that is left out. */
  private static long inputs(List<VersionRead> read, String table) {
    return read.stream()
        .filter(each -> !Selection.covers(TableChanges.tableOf(each.getPath()), table))
        .mapToLong(each -> Digests.of(each.getVersion() + each.getPath()))
        .distinct()
        .sum();
  }

  private JobStatus told(TableToken done, String table, Identity user) {
    JobHistory known = jobs.histories().get(done.getJob());
    if (known != null
        && known.state() == JobState.COMMITTED
        && tokenOf(known).getId() == done.getId()) {
      return known.status().toBuilder().setRepeated(true).build();
    }
    JobStatus.Builder status =
        JobStatus.newBuilder()
            .setJob(done.getJob())
            .setUser(user.name())
            .setOutput(table)
            .setState(JobState.COMMITTED)
            .setProgress(1)
            .setRepeated(true);
    if (done.hasChangedRows()) {
      status.getQueryBuilder().setChangedRows(done.getChangedRows());
    }
    return status.build();
  }
}
