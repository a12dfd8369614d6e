package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Up to a third of the PCs fail for good while jobs run. Each job must commit, or name the failed
 * PCs that have its input. The other seeds can't show that, since whatever a job waits for comes
 * back there.
 */
final class UnmendedFaults {
  private static final String INPUT = "/input";

  /** Twice the last resort against PCs that pass no data, and time to finish. */
  private static final long JOBS_MILLIS = 1_500_000;

  private static final long SLOWEST_TASK_MILLIS = 900_000;

  /** A lost map is run again within this time, so a longer stall is for input. */
  private static final long SETTLED_MILLIS = 150_000;

  private final Office office;
  private final RandomGenerator random;
  private final User user;
  private final boolean varied;
  private final Set<String> failed = new HashSet<>();

  /** {@code varied}: the jobs have {@link Restrictions}, and PCs also nap. */
  UnmendedFaults(Office office, boolean varied) {
    this.office = office;
    this.varied = varied;
    random = office.timeline.random().split();
    user = new User(office);
  }

  void play() {
    user.await("the code was put", user::putCode);
    user.<Reply>await("the input was put", done -> user.put(INPUT, 24, done));
    office.runFor(random.nextLong(10_000, 20_000));
    List<Long> jobs = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      jobs.add(submit("/output" + count));
    }
    List<Consumer<Pc>> faults = someFaults();
    List<Pc> pcs = new ArrayList<>(office.pcs);
    if (random.nextBoolean()) {
      Collections.shuffle(pcs, random);
    }
    for (Pc pc : pcs.reversed().subList(0, 1 + random.nextInt(pcs.size() / 3))) {
      office.runFor(random.nextLong(random.nextBoolean() ? 50 : 3_000));
      if (leavesAQuorum(pc)) {
        failed.add(pc.name());
        faults.get(random.nextInt(faults.size())).accept(pc);
        office.trace.note(pc, "fails for good, with the defect", pc.defect);
      }
    }
    for (int naps = varied ? random.nextInt(4) : 0; naps > 0; naps--) {
      nap();
    }
    long settledAt = office.now() + SETTLED_MILLIS;
    for (long job : jobs) {
      // One task at a time, with no backup, may rightly take hours on a PC that crawls.
      for (int won = -1; varied && won < winners(job); ) {
        won = winners(job);
        office.timeline.runUntil(() -> office.ledger.outcome(job) != null, SLOWEST_TASK_MILLIS);
      }
      office.awaitNo(JOBS_MILLIS, () -> unexplained(job, settledAt));
    }
  }

  private int winners(long job) {
    return office.history.books().winners(job).size();
  }

  /** Of a PC that computes, if there is one. */
  private void nap() {
    office.runFor(random.nextLong(3_000));
    office.attempts.stream()
        .filter(each -> each.running() && each.pc.awake() && leavesAQuorum(each.pc))
        .findFirst()
        .ifPresent(
            attempt -> {
              Runnable wake = attempt.pc.sleep(random.nextBoolean());
              office.runFor(random.nextLong(60_000));
              wake.run();
            });
  }

  private long submit(String output) {
    var kind = random.nextInt(3) == 0 ? Code.Kind.RANDOM : Code.Kind.STEADY;
    var spec =
        SubmitJob.newBuilder()
            .setProgram(
                new Code(kind, random.nextLong(300, 3_000), random.nextInt(4) == 0).toProgram())
            .setPureMap(random.nextBoolean())
            .addInputs(INPUT)
            .setOutput(output)
            .setMaps(1 + random.nextInt(24))
            .setReducers(random.nextInt(9));
    if (varied) {
      Restrictions.draw(spec, random);
    }
    Reply reply = user.await("a job was submitted", done -> user.submit(spec, done));
    office.await("it was accepted: " + reply, 0, () -> !reply.hasRefusal());
    long job = reply.getJob().getStatus().getJob();
    Restrictions.watchLicences(office, job, spec.getAtOnce());
    return job;
  }

  private List<Consumer<Pc>> someFaults() {
    List<Consumer<Pc>> all =
        new ArrayList<>(
            List.of(
                Pc::crash,
                Pc::cutPower,
                pc -> pc.sleep(random.nextBoolean()),
                pc -> office.wiring.blockInbound(pc.name(), true),
                pc -> pc.disk.full = true,
                pc -> pc.disk.refusesObjects = true,
                pc -> pc.disk.failsTags = true,
                pc -> pc.defect = Pc.Defect.DROPS_STREAMS,
                pc -> pc.defect = Pc.Defect.LACKS_INTERPRETER,
                pc -> pc.defect = Pc.Defect.CRAWLS,
                UnmendedFaults::neverReconcile));
    Collections.shuffle(all, random);
    return all.subList(0, 1 + random.nextInt(4));
  }

  /** It comes back with a disk that differs from the catalogue, and never says how. */
  static void neverReconcile(Pc pc) {
    pc.crash();
    pc.disk.unlistable = true;
    pc.start();
  }

  /** One more than a majority, as a seat may be moving. */
  private boolean leavesAQuorum(Pc pc) {
    List<String> seats =
        office.history.seating().getSeatsList().stream().map(seat -> seat.getName()).toList();
    return !seats.contains(pc.name())
        || seats.stream().filter(seat -> !failed.contains(seat)).count() > seats.size() / 2 + 2;
  }

  private Optional<String> unexplained(long job, long settledAt) {
    if (office.ledger.outcome(job) != null) {
      return Optional.empty();
    }
    JobStatus status = user.await("the job's status was told", done -> user.watch(job, done));
    List<String> awaited = status.getStall().getAbsentPeersList();
    return office.now() >= settledAt && !awaited.isEmpty() && failed.containsAll(awaited)
        ? Optional.empty()
        : Optional.of(
            "job %d has %d attempts and %d of %d ranges, and names no failed PC: %s"
                .formatted(
                    job,
                    status.getRunningAttempts(),
                    status.getRangesDone(),
                    status.getRanges(),
                    status.getStall().getObstacle()));
  }
}
