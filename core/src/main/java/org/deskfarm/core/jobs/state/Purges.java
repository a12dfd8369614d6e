package org.deskfarm.core.jobs.state;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.GoneFiles;
import org.deskfarm.core.store.state.TableReads;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.TableRead;
import org.jspecify.annotations.Nullable;

/** What becomes of all that jobs have of a file, when it goes for good. */
final class Purges implements TableReads.Readers {
  private static final String WHY = "a file that it read has been purged";
  private static final int NAMED = 10;

  private final JobTable jobs;

  /** The unfinished jobs that read what the current change has purged. */
  private final Set<Long> readers = new TreeSet<>();

  private long erasures;

  Purges(JobTable jobs) {
    this.jobs = jobs;
  }

  long erasures() {
    return erasures;
  }

  /** An unfinished job keeps what it has until it ends, and a query then gives its answer. */
  void purged(GoneFiles files) {
    if (files.starts().isEmpty()) {
      return;
    }
    KeptAnswers answers = jobs.queries().answers;
    Predicate<JobHistory> loses = losersOf(files);
    for (JobHistory job : jobs.histories().all().toList()) {
      if (!loses.test(job)) {
        continue;
      }
      job.notePurged();
      if (answers.has(job.id())) {
        answers.giveUp(job.id());
      }
      if (jobs.unfinished(job.id())) {
        readers.add(job.id());
      } else {
        ended(job);
      }
    }
  }

  @Override
  public @Nullable List<TableRead> readBy(long job) {
    JobHistory history = jobs.histories().get(job);
    return history == null ? null : history.recipe().getTablesReadList();
  }

  @Override
  public Map<Long, Boolean> of(Predicate<TableRead> wanted) {
    Map<Long, Boolean> found = new TreeMap<>();
    jobs.histories()
        .all()
        .filter(job -> job.recipe().getTablesReadList().stream().anyMatch(wanted))
        .forEach(job -> found.put(job.id(), jobs.inUse(job.id())));
    return found;
  }

  /** Whether their going would cost a job its start, its retry or its answer. */
  boolean inUse(GoneFiles files) {
    return jobs.histories().recent().stream()
        .filter(job -> jobs.inUse(job.id()))
        .anyMatch(losersOf(files));
  }

  /** For a job on a snapshot, a file goes for good only with the last snapshot that has it. */
  private Predicate<JobHistory> losersOf(GoneFiles files) {
    GoneFiles unkept = files.withoutThoseInSnapshots();
    return job -> reads(job, files) && (!isOnSnapshot(job) || reads(job, unkept));
  }

  private boolean isOnSnapshot(JobHistory job) {
    return job.recipe().getVersionsList().stream()
        .anyMatch(read -> jobs.storage().isInSnapshot(read.getPath()));
  }

  /** Exact wherever more than messages could be lost. */
  private boolean reads(JobHistory job, GoneFiles files) {
    LongStream held = held(job.id());
    return held == null ? job.mayHaveRead(files) : held.anyMatch(files.starts()::contains);
  }

  private @Nullable LongStream held(long id) {
    LoggedJob failed = jobs.suspended(id);
    LoggedJob begun = failed != null ? failed : jobs.running(id);
    WaitingJob waiting = jobs.waiting(id);
    if (begun != null && !StageIds.isStage(begun.id())) {
      return JobSources.of(begun.spec, Stream.of(begun.splits.files()));
    }
    return waiting != null
        ? JobSources.of(waiting.spec(), Stream.empty())
        : jobs.queries().held(id);
  }

  void ended(JobHistory job) {
    if (!job.inputPurged()) {
      return;
    }
    LoggedJob failed = jobs.suspended(job.id());
    if (failed != null) {
      jobs.abandon(failed, WHY);
    }
    job.eraseMessages(WHY);
    // An answer that is kept must still go with any other of its files.
    if (!jobs.queries().answers.has(job.id())) {
      job.forgetFilesRead();
    }
    erasures++;
  }

  /** Makes a change, and adds to its notice which jobs still have what it has purged. */
  Reply.Builder namingReaders(Supplier<Reply.Builder> change) {
    readers.clear();
    Reply.Builder reply = change.get();
    if (!readers.isEmpty()) {
      String named =
          readers.stream().limit(NAMED).map(job -> "job " + job).collect(Collectors.joining(", "));
      String before = reply.getStore().getNotice();
      reply
          .getStoreBuilder()
          .setNotice(
              "%sthe data is still read by %s%s, and may reach an output or an answer; `deskfarm job cancel` stops a job"
                  .formatted(
                      before.isEmpty() ? "" : before + "; ",
                      named,
                      readers.size() > NAMED ? " and others" : ""));
    }
    return reply;
  }
}
