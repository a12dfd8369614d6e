package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;

/** Users who do one random thing after another, to a few names that they all share. */
final class Traffic implements Users {
  private static final int NAMES = 8;
  private static final int MOST_JOBS = 4;
  private static final long POLL_MILLIS = 200;

  /** Outputs are read again as input, so without a bound the data would double and double. */
  private static final int MOST_INPUT_CHUNKS = 30;

  private final Office office;
  private final RandomGenerator random;
  private final boolean banded;
  private final Colleague colleague;
  private final SnapshotTraffic snapshots;
  private int busy;
  private boolean stopped;

  /** If {@code banded}, most of what they do is to run jobs that claim to be pure. */
  Traffic(Office office, int users, boolean banded) {
    this.office = office;
    this.banded = banded;
    random = office.timeline.random().split();
    for (busy = 0; busy < users; busy++) {
      pause(new User(office));
    }
    poll(new User(office));
    var _ = new Administrator(office, () -> stopped);
    colleague = new Colleague(office, () -> stopped);
    snapshots = new SnapshotTraffic(office, () -> stopped);
  }

  /** Adds two users who ask queries. */
  Traffic withQueries(long memoryBytes) {
    for (int added = 0; added < 2; added++, busy++) {
      var user = new User(office);
      query(user, new QueryUser(office, user).withMemory(memoryBytes));
    }
    return this;
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public boolean finished() {
    return busy == 0 && colleague.finished() && snapshots.finished();
  }

  /** Keeps asking for the name that changed last, which a deposed leader would get wrong. */
  private void poll(User user) {
    if (!stopped) {
      user.station.loop.after(
          POLL_MILLIS, () -> user.open(office.ledger.names.lastChanged(), _ -> poll(user)));
    }
  }

  private void query(User user, QueryUser asker) {
    if (stopped) {
      busy--;
    } else {
      user.station.loop.after(random.nextLong(500), () -> asker.askAny(() -> query(user, asker)));
    }
  }

  private void pause(User user) {
    user.station.loop.after(random.nextLong(1_500), () -> act(user));
  }

  private void act(User user) {
    if (stopped) {
      busy--;
      return;
    }
    Consumer<Reply> done = _ -> pause(user);
    var request = StoreRequest.newBuilder();
    List<Long> jobs = office.ledger.runningJobs();
    switch (random.nextInt(banded ? 44 : 24)) {
      case 0, 1, 2, 3 -> user.put(name(), random.nextInt(banded ? MOST_INPUT_CHUNKS : 12), done);
      case 4, 5, 6 -> user.read(usedName(), done);
      case 7 ->
          user.change(request.setMove(Move.newBuilder().setFrom(usedName()).setTo(name())), done);
      case 8, 9 -> {
        var remove = Remove.newBuilder().setPath(usedName()).setRecursive(true);
        user.change(request.setRemove(remove.setPurge(random.nextBoolean())), done);
      }
      case 10 -> user.change(request.setRestore(Restore.newBuilder().setPath(name())), done);
      case 11 -> user.change(request.setEmptyTrash(EmptyTrash.newBuilder().setPath("/")), done);
      case 12 -> user.cancel(jobs.isEmpty() || random.nextBoolean() ? 1 : pick(jobs), done);
      case 13, 14 -> {
        if (jobs.isEmpty()) {
          pause(user);
        } else {
          user.watch(pick(jobs), status -> user.read(status.getOutput(), done));
        }
      }
      case 15, 16, 17 -> {
        List<Long> failed = office.ledger.jobs.suspended();
        if (failed.isEmpty()) {
          act(user);
        } else {
          user.retry(pick(failed), random.nextInt(4) == 0 ? 0 : Code.AMPLE_MEMORY, done);
        }
      }
      case 18 -> user.setPriority(jobs.isEmpty() ? 1 : pick(jobs), random.nextInt(3) - 1, done);
      default -> {
        if (jobs.size() < MOST_JOBS) {
          user.submit(banded && random.nextInt(5) > 0 ? pureJob() : job(), done);
        } else {
          pause(user);
        }
      }
    }
  }

  private SubmitJob.Builder job() {
    Code.Kind kind =
        random.nextInt(15) == 0
            ? Code.Kind.BROKEN
            : random.nextInt(5) == 0
                ? Code.Kind.HUNGRY
                : pick(List.of(Code.Kind.STEADY, Code.Kind.RANDOM));
    var job =
        SubmitJob.newBuilder()
            .setProgram(
                new Code(kind, pick(List.of(40, 300, 300, 1_500, 4_000)), random.nextBoolean())
                    .toProgram())
            .setIndependentKeys(random.nextInt(3) > 0)
            .setPureMap(random.nextInt(3) > 0)
            .setOutput(name())
            .setCurrentInput(random.nextInt(3) > 0)
            .setReplace(random.nextInt(4) > 0)
            .setPriority(random.nextInt(4) == 0 ? 1 : 0);
    if (random.nextInt(8) > 0) {
      job.setReducers(pick(List.of(0, 1, 2, 3, 7, 12)));
    }
    Stream.generate(this::usedName)
        .limit(pick(List.of(0, 1, 1, 1, 2, 2)))
        .filter(name -> office.ledger.names.chunks(name).size() <= MOST_INPUT_CHUNKS)
        .forEach(job::addInputs);
    List<Long> unfinished = office.ledger.runningJobs();
    if (!unfinished.isEmpty() && random.nextInt(3) == 0) {
      long earlier = pick(unfinished);
      job.addAfter(earlier).setCurrentInput(random.nextInt(4) == 0);
      if (office.ledger.jobs.spec(earlier).getInputsCount() < 2) {
        job.clearInputs().addInputs(office.ledger.jobs.spec(earlier).getOutput());
      }
    }
    if (job.getInputsCount() == 0 || random.nextInt(3) == 0) {
      job.setMaps(1 + random.nextInt(16));
    }
    return job;
  }

  private SubmitJob.Builder pureJob() {
    Code.Kind kind =
        pick(List.of(Code.Kind.STEADY, Code.Kind.STEADY, Code.Kind.FICKLE, Code.Kind.RANDOM));
    return job()
        .setProgram(new Code(kind, pick(List.of(40, 300, 1_000)), random.nextBoolean()).toProgram())
        .setPureMap(true)
        .setReducers(pick(List.of(2, 3, 12, 60)));
  }

  private String name() {
    return "/file" + random.nextInt(NAMES);
  }

  private String usedName() {
    List<String> used =
        office.ledger.names.all().stream().filter(name -> !name.equals(Colleague.DEED)).toList();
    return used.isEmpty() || random.nextInt(10) == 0 ? name() : pick(used);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
