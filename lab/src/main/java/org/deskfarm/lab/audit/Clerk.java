package org.deskfarm.lab.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.JavaJob;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;

/** One client, with a connection of its own. It makes one call at a time, and records each. */
final class Clerk implements AutoCloseable {
  /**
   * What all the clerks of a run share.
   *
   * @param root the folder in the store that holds the shelves
   * @param scratch a local folder
   */
  record Setting(Path profile, String root, Path scratch, JavaJob job, History history) {}

  private interface Action {
    Answer run() throws IOException, InterruptedException;
  }

  private final int number;
  private final Setting setting;
  private final History history;
  private final Cluster cluster;
  private final Path local;
  private int removals;

  Clerk(int number, Setting setting, Duration patience) throws IOException {
    this.number = number;
    this.setting = setting;
    history = setting.history;
    cluster = Cluster.connect(setting.profile, patience);
    local = setting.scratch.resolve("client-" + number);
  }

  void put(int shelf, ShelfCall.Put put, int chunks) throws IOException, InterruptedException {
    Folders.delete(local);
    var options = PutOptions.forFiles(1 + NumberedRecords.write(put.put(), local) / chunks, false);
    record(
        shelf,
        put,
        () -> {
          cluster
              .store()
              .put(PutSource.of(local), path(shelf, put.name()), options, Progress.IGNORED);
          return Answer.DONE;
        });
  }

  Answer get(int shelf, String name) throws InterruptedException {
    Folders.delete(local);
    return record(
        shelf,
        new ShelfCall.Get(name),
        () -> {
          cluster.store().get(path(shelf, name), local, Progress.IGNORED);
          return NumberedRecords.identify(local);
        });
  }

  void list(int shelf) throws InterruptedException {
    String folder = path(shelf, "");
    record(
        shelf,
        new ShelfCall.ListNames(),
        () -> {
          var names = new TreeSet<String>();
          try {
            cluster
                .names()
                .list(folder)
                .forEach(entry -> names.add(entry.getPath().substring(folder.length())));
          } catch (Refused refused) {
            // A shelf's folder comes with its first name.
            if (refused.reason() != Refusal.Reason.NOT_FOUND) {
              throw refused;
            }
          }
          return Answer.found(names);
        });
  }

  void move(int shelf, ShelfCall.Move move) throws InterruptedException {
    record(
        shelf,
        move,
        () -> {
          cluster.names().move(path(shelf, move.from()), path(shelf, move.to()));
          return Answer.DONE;
        });
  }

  /**
   * Purges it, so that holders' deletes race with everything else: in turn at once, and by way of
   * the trash. A purge would hide a loss for good, so either way it is read first.
   */
  void remove(int shelf, String name) throws InterruptedException {
    boolean purge = removals++ % 2 == 0 && get(shelf, name).isDefinite();
    Answer answer =
        record(
            shelf,
            new ShelfCall.Remove(name),
            () -> {
              cluster.names().remove(path(shelf, name), true, purge);
              return Answer.DONE;
            });
    if (!purge && answer.equals(Answer.DONE)) {
      readAndPurge(path(shelf, name));
    }
  }

  /** Under a private name, so that nothing can change between the two. */
  private void readAndPurge(String removed) throws InterruptedException {
    String own = setting.root + "/removed-" + number + "-" + removals;
    try {
      cluster.names().restore(removed, own);
    } catch (Unreachable | Refused _) {
      // Another clerk may have been first. What is left goes at the end of the run.
      return;
    }
    try {
      requireNotLost(own, removed);
      cluster.names().remove(own, true, true);
    } catch (Refused refused) {
      if (refused.reason() != Refusal.Reason.UNAVAILABLE) {
        history.complaints.add("the purge of " + own + " was refused: " + refused.getMessage());
      }
    } catch (Unreachable _) {
      // It goes with everything else at the end of the run.
    }
  }

  private void requireNotLost(String path, String was) throws InterruptedException {
    try {
      cluster.store().cat(List.of(path), OutputStream.nullOutputStream());
    } catch (IOException e) {
      if (Answer.failed(e).kind() == Answer.Kind.WRONG) {
        history.complaints.add("promise 1: what was at " + was + " is lost: " + e.getMessage());
      }
    }
  }

  /** Submits a job, and waits for its end however long that takes. */
  void runJob(int shelf, ShelfCall.Submit submit, boolean cancel)
      throws IOException, InterruptedException {
    SubmitJob job =
        setting
            .job
            .toSubmit()
            .setName("audit-" + submit.job())
            .addInputs(path(shelf, submit.input()))
            .setOutput(path(shelf, submit.output()))
            .setReplace(submit.replace())
            .setCurrentInput(true)
            .setMaps(1 + submit.job() % 11)
            .setReducers(NumberedRecords.reducers(submit.job()))
            .setPartSuffix(NumberedRecords.suffix(submit.job()))
            .build();
    var submitted = JobStatus.newBuilder();
    long start = history.now();
    Answer answer =
        record(
            shelf,
            submit,
            () -> {
              submitted.mergeFrom(cluster.jobs().submit(job));
              return Answer.DONE;
            });
    if (answer.equals(Answer.UNKNOWN)) {
      note(shelf, start, new ShelfCall.Finish(submit.job(), submit.output(), true), Answer.UNKNOWN);
    } else if (answer.equals(Answer.DONE)) {
      JobStatus ended = await(submitted.build(), cancel);
      boolean committed = ended.getState() == JobState.COMMITTED;
      note(
          shelf,
          start,
          new ShelfCall.Finish(submit.job(), submit.output(), committed),
          Answer.DONE);
      if (!committed && !(cancel && ended.getState() == JobState.CANCELLED)) {
        history.complaints.add(
            "promise 5: job %d did not wait, but ended as %s: %s"
                .formatted(submit.job(), ended.getState(), ended.getFailure()));
      }
      long maps = ended.getFigures().getFinishedMapsRerun();
      if (maps > 0) {
        history.reruns.add(new History.Rerun(submit.job(), maps, start, history.now()));
      }
    }
  }

  /** A cancel is sent once reducers have begun to finish, so that it races with the commit. */
  private JobStatus await(JobStatus job, boolean cancel) throws IOException, InterruptedException {
    return cluster
        .jobs()
        .await(
            job,
            new Jobs.Watcher() {
              @Override
              public void running(JobStatus status) throws InterruptedException {
                if (cancel && status.getReducersDone() > 0) {
                  try {
                    cluster.jobs().cancel(status.getJob());
                  } catch (Unreachable | Refused _) {
                    // The job's last status tells what came of it.
                  }
                }
              }

              @Override
              public void outOfTouch(String cause) {}
            });
  }

  /** The run's jobs that the coordinator remembers. */
  List<JobStatus> jobs() throws Unreachable, InterruptedException {
    return cluster.jobs().list().stream()
        .filter(job -> job.getOutput().startsWith(setting.root + "/"))
        .toList();
  }

  Cluster cluster() {
    return cluster;
  }

  @Override
  public void close() {
    cluster.close();
    Folders.delete(local);
  }

  private Answer record(int shelf, ShelfCall call, Action action) throws InterruptedException {
    long start = history.now();
    Answer answer;
    try {
      answer = action.run();
    } catch (IOException e) {
      answer = Answer.failed(e);
    } catch (Refused refused) {
      answer =
          switch (refused.reason()) {
            case NOT_FOUND -> Answer.NOT_FOUND;
            case EXISTS -> Answer.EXISTS;
            case UNAVAILABLE, FULL -> new Answer(Answer.Kind.FAILED, refused.toString());
            default ->
                refused.toMessage().getMessage().contains("the job's own input")
                    ? Answer.OVERLAP
                    : Answer.wrong("a sound request was refused: " + refused.getMessage());
          };
    }
    note(shelf, start, call, answer);
    return answer;
  }

  private void note(int shelf, long start, ShelfCall call, Answer answer) {
    history.operations.add(new Operation(number, shelf, start, history.now(), call, answer));
  }

  private String path(int shelf, String name) {
    return setting.root + "/" + shelf + "/" + name;
  }
}
