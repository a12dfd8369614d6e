package org.deskfarm.lab.sim.trial;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;

/**
 * While a quorum and the input are in reach, a job commits under churn that never ends. The other
 * seeds can't show that, since their faults stop, and whatever a job waits for then comes back.
 */
final class EndlessChurn {
  private static final String INPUT = "/input";
  private static final String OUTPUT = "/output";
  private static final long TASK_MILLIS = 2_000;

  /** So many of each for each PC, so that whoever leaves holds runs and parts. */
  private static final int TASKS_PER_PC = 2;

  /** As in the exodus. Whoever has been away longest returns to make room for the next. */
  private static final double AWAY_SHARE = 0.3;

  /** In how many seconds as many leave as the office has PCs. The Fleet's exodus has 33. */
  private static final List<Integer> TURNOVER_SECONDS = List.of(30, 50, 100);

  /** Progress is held to counts: the client hears of the commit before either is passed. */
  private static final int MOST_DEPARTURES_PER_PC = 2;

  private static final int MOST_ATTEMPTS_PER_TASK = 2;

  /** For the input to get its further copies and its parity. */
  private static final long SETTLING_MILLIS = 20_000;

  private final Office office;
  private final RandomGenerator random;
  private final Deque<Runnable> returns = new ArrayDeque<>();
  private final Set<Pc> away = new HashSet<>();
  private final List<Long> needed = new ArrayList<>();
  private final long gapMillis;
  private int departures;
  private boolean over;

  EndlessChurn(Office office) {
    this.office = office;
    random = office.timeline.random().split();
    gapMillis =
        1_000L * TURNOVER_SECONDS.get(random.nextInt(TURNOVER_SECONDS.size())) / office.pcs.size();
  }

  void play() {
    int tasks = TASKS_PER_PC * office.pcs.size();
    var user = new User(office);
    user.await("the code was put", user::putCode);
    user.<Reply>await("the input was put", done -> user.put(INPUT, tasks, done));
    office.ledger.promised().forEach(needed::add);
    office.runFor(SETTLING_MILLIS);

    var spec =
        SubmitJob.newBuilder()
            .setProgram(new Code(Code.Kind.STEADY, TASK_MILLIS).toProgram())
            .setPureMap(random.nextBoolean())
            .addInputs(INPUT)
            .setOutput(OUTPUT)
            .setMaps(tasks)
            .setReducers(tasks);
    Reply submitted = user.await("the job was submitted", done -> user.submit(spec, done));
    churn();
    awaitCommit(user, submitted.getJob().getStatus().getJob(), 2 * tasks);
    over = true;
    returns.forEach(Runnable::run);
    user.<Reply>await("the output was read", done -> user.read(OUTPUT, done));
  }

  private void awaitCommit(User user, long job, int tasks) {
    JobStatus status;
    do {
      status = user.await("the job's status was told", done -> user.watch(job, done));
    } while (status.getState() == JobState.RUNNING
        && departures <= MOST_DEPARTURES_PER_PC * office.pcs.size()
        && office.attempts.size() <= MOST_ATTEMPTS_PER_TASK * tasks);
    office.trace.require(
        status.getState() == JobState.COMMITTED,
        "under churn, the job is %s after %d departures among %d PCs and %d attempts at %d tasks, with %d of %d ranges done. %s"
            .formatted(
                status.getState(),
                departures,
                office.pcs.size(),
                office.attempts.size(),
                tasks,
                status.getRangesDone(),
                status.getRanges(),
                status.getFailure() + status.getStall().getObstacle()));
  }

  private void churn() {
    if (over) {
      return;
    }
    List<Pc> pcs = new ArrayList<>(office.pcs);
    Collections.shuffle(pcs, random);
    pcs.stream().filter(this::canBeSpared).findFirst().ifPresent(this::takeAway);
    if (returns.size() > AWAY_SHARE * office.pcs.size()) {
      returns.remove().run();
    }
    office.timeline.after(random.nextLong(2 * gapMillis), this::churn);
  }

  private void takeAway(Pc pc) {
    Runnable comeBack =
        () -> {
          pc.crash();
          pc.start();
        };
    switch (random.nextInt(5)) {
      case 0 -> pc.leave();
      case 1 -> pc.crash();
      case 2 -> pc.cutPower();
      default -> comeBack = pc.sleep(random.nextBoolean());
    }
    Runnable back = comeBack;
    departures++;
    away.add(pc);
    returns.add(
        () -> {
          away.remove(pc);
          back.run();
        });
  }

  /** Each chunk keeps a holder, and the seats one more than a majority, as one may be moving. */
  private boolean canBeSpared(Pc pc) {
    Predicate<Pc> stays = other -> !other.equals(pc) && !away.contains(other);
    List<Pc> seats =
        office.history.seating().getSeatsList().stream()
            .map(seat -> office.named(seat.getName()))
            .toList();
    return !away.contains(pc)
        && (!seats.contains(pc) || seats.stream().filter(stays).count() > seats.size() / 2 + 1)
        && needed.stream()
            .filter(pc.disk::holdsIntact)
            .allMatch(chunk -> office.contents.holders(chunk).stream().anyMatch(stays));
  }
}
