package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;

/** Users who add, correct, move and remove days, and others who run incremental jobs over them. */
final class NightlyTraffic implements Users {
  private static final String DAY = "/day";
  private static final int DAYS = 24;
  private static final int HISTORY_CHUNKS = 16;
  private static final int USERS = 4;

  private final Office office;
  private final RandomGenerator random;

  /** By state, the job as it was last run. */
  private final Map<String, SubmitJob> jobs = new TreeMap<>();

  private int busy = USERS;
  private boolean stopped;

  NightlyTraffic(Office office, User first) {
    this.office = office;
    random = office.timeline.random().split();
    first.<Reply>await("the history was put", done -> first.put(DAY + 0, HISTORY_CHUNKS, done));
    StateChecks.PATHS.forEach(state -> jobs.put(state, newJob(state)));
    IntStream.range(0, USERS).forEach(user -> pause(new User(office), user % 2 == 0));
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public boolean finished() {
    return busy == 0;
  }

  /** With no faults, a job mends its state, and the next one reuses all of it. */
  @Override
  public void afterFaults() {
    var user = new User(office);
    for (String state : StateChecks.PATHS) {
      SubmitJob.Builder job = tonight(state);
      if (job.getInputsCount() > 0 && Code.of(job.getProgram()).kind() == Code.Kind.NAMED) {
        run(user, job);
        JobStatus again = run(user, job);
        office.trace.require(
            again.getFigures().getReusedInputBytes() == again.getInputBytes()
                || again.getReuseNote().contains("quarantine"),
            "a calm job did not reuse all:",
            again);
      } else {
        // Or it could come back after the removal, with runs that the faults have destroyed.
        if (inUse(state)) {
          office.await("every job has ended", 300_000, () -> office.ledger.runningJobs().isEmpty());
        }
        user.<Reply>await("the state was removed", done -> remove(user, state, true, done));
      }
    }
  }

  private boolean inUse(String state) {
    return office.ledger.runningJobs().stream()
        .anyMatch(job -> office.ledger.jobs.spec(job).getIncremental().getState().equals(state));
  }

  private JobStatus run(User user, SubmitJob.Builder job) {
    long id = 0;
    while (id == 0) {
      office.await("every job has ended", 300_000, () -> office.ledger.runningJobs().isEmpty());
      Reply reply = user.await("the job was submitted", done -> user.submit(job.clone(), done));
      office.trace.require(
          !reply.hasRefusal() || reply.getRefusal().getReason() == Refusal.Reason.CHANGED,
          "a calm job got",
          reply);
      id = reply.getJob().getStatus().getJob();
    }
    office.await("the job has ended", 300_000, () -> office.ledger.runningJobs().isEmpty());
    return requireNonNull(office.ledger.outcome(id));
  }

  private void pause(User user, boolean runsJobs) {
    user.station.loop.after(
        random.nextLong(runsJobs ? 600 : 2_500),
        () -> {
          Consumer<Reply> done = _ -> pause(user, runsJobs);
          if (stopped) {
            busy--;
          } else if (runsJobs) {
            runJob(user, done);
          } else {
            changeDays(user, done);
          }
        });
  }

  private void changeDays(User user, Consumer<Reply> done) {
    var request = StoreRequest.newBuilder();
    // The history is in the base, which most nights should be able to use.
    String day = DAY + (random.nextInt(12) == 0 ? 0 : 1 + random.nextInt(DAYS));
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> remove(user, day, random.nextBoolean(), done);
      case 3, 4, 5 ->
          remove(user, day, random.nextBoolean(), _ -> user.put(day, 1 + random.nextInt(2), done));
      case 6, 7 ->
          user.change(
              request.setMove(Move.newBuilder().setFrom(day).setTo(DAY + random.nextInt(DAYS))),
              done);
      case 8 -> user.change(request.setRestore(Restore.newBuilder().setPath(day)), done);
      case 9 -> user.change(request.setEmptyTrash(EmptyTrash.newBuilder().setPath("/")), done);
      default -> user.put(day, random.nextInt(4), done);
    }
  }

  private void runJob(User user, Consumer<Reply> done) {
    String state = StateChecks.PATHS.get(random.nextInt(StateChecks.PATHS.size()));
    List<Long> running = office.ledger.runningJobs();
    int choice = random.nextInt(200);
    if (choice < 3 && !running.isEmpty()) {
      user.cancel(running.get(random.nextInt(running.size())), done);
    } else if (choice == 3) {
      remove(user, state, true, done);
    } else {
      SubmitJob.Builder job = tonight(state);
      if (choice < 7) {
        jobs.put(state, newJob(state));
      } else if (choice < 10) {
        job.getProgramBuilder().putParameters("rate", Integer.toString(choice));
      } else if (choice < 13) {
        job.setReducers(job.getReducers() + 1);
      } else if (choice < 19 && job.getInputsCount() > 1) {
        job.clearInputs().addAllInputs(days().subList(1, days().size()));
      }
      job.getIncrementalBuilder().setFull(choice == 19);
      user.submit(job.getInputsCount() == 0 ? job.addInputs(DAY + 0) : job, done);
    }
  }

  private SubmitJob.Builder tonight(String state) {
    SubmitJob.Builder job = requireNonNull(jobs.get(state)).toBuilder().addAllInputs(days());
    job.getProgramBuilder()
        .putParameters("date", Long.toString(office.now()))
        .addReduceParameters("date");
    return job;
  }

  private SubmitJob newJob(String state) {
    Code.Kind kind =
        random.nextInt(8) > 0
            ? Code.Kind.NAMED
            : random.nextBoolean() ? Code.Kind.RANDOM : Code.Kind.FICKLE;
    var job =
        SubmitJob.newBuilder()
            .setProgram(
                new Code(kind, random.nextBoolean() ? 40 : 200, random.nextBoolean()).toProgram())
            .setPureMap(true)
            .setIndependentKeys(random.nextBoolean())
            .setReducers(1 + random.nextInt(6))
            .setOutput("/output-of-" + state.substring(1))
            .setReplace(true);
    job.getIncrementalBuilder().setState(state).setKey(User.KEY).setFolds(random.nextInt(3) > 0);
    return job.build();
  }

  private List<String> days() {
    return office.ledger.names.all().stream().filter(name -> name.startsWith(DAY)).toList();
  }

  static void remove(User user, String name, boolean purge, Consumer<Reply> done) {
    user.change(
        StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath(name).setPurge(purge)),
        done);
  }
}
