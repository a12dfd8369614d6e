package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.Optional;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;

/** What must come true, by itself and in bounded time, once the faults have stopped. */
final class Convergence {
  private static final long JOBS_MILLIS = 300_000;
  private static final long REPAIR_MILLIS = 120_000;
  private static final long GARBAGE_MILLIS = 60_000;

  private final Office office;
  private final Ledger ledger;
  private final User user;

  /** The user is a new one, who has to find the leader from the configured addresses. */
  Convergence(Office office) {
    this.office = office;
    ledger = office.ledger;
    user = new User(office);
  }

  void require() {
    office.await("every job has ended", JOBS_MILLIS, () -> ledger.runningJobs().isEmpty());
    office.awaitNo(REPAIR_MILLIS, this::shortOfCopies);
    for (String name : ledger.names.all()) {
      user.<Reply>await(name + " was read", done -> user.read(name, done));
    }
    removeEverything();
    office.awaitNo(GARBAGE_MILLIS, this::garbage);
  }

  private Optional<String> shortOfCopies() {
    return ledger
        .promised()
        .filter(id -> office.contents.copies(id) < 3)
        .map(id -> TrialLog.object(id) + " has copies only on " + office.contents.holders(id))
        .findFirst()
        .or(this::fsck);
  }

  private Optional<String> fsck() {
    var request = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/"));
    FsckReport report =
        user.<Reply>await("fsck answered", done -> user.ask(request, done)).getStore().getFsck();
    return report.getUnderReplicated() + report.getUnreachable() + report.getUnprotected() == 0
        ? Optional.empty()
        : Optional.of("fsck reports " + report.toString().replace('\n', ' '));
  }

  private void removeEverything() {
    for (String state : office.history.books().states.keySet()) {
      user.<Reply>await(
          "a state was removed", done -> NightlyTraffic.remove(user, state, false, done));
    }
    for (long job : ledger.jobs.suspended()) {
      user.<Reply>await("a failed job's work was given up", done -> user.cancel(job, done));
    }
    for (int lease : ledger.openPuts()) {
      change(StoreRequest.newBuilder().setAbortPut(AbortPut.newBuilder().setLease(lease)));
    }
    for (String name : ledger.names.all()) {
      change(
          StoreRequest.newBuilder()
              .setRemove(Remove.newBuilder().setPath(name).setRecursive(true)));
    }
    change(StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/")));
  }

  private void change(StoreRequest.Builder request) {
    user.<Reply>await("a change was made", done -> user.change(request, done));
  }

  private Optional<String> garbage() {
    List<Long> code = ledger.promised().toList();
    return office.pcs.stream()
        .flatMap(
            pc ->
                pc.disk.objects().stream()
                    .filter(id -> !code.contains(id))
                    .map(id -> pc + " still holds the garbage " + TrialLog.object(id)))
        .findFirst()
        .or(this::stillRunning);
  }

  private Optional<String> stillRunning() {
    return office.attempts.stream()
        .filter(ModelAttempt::running)
        .map(attempt -> attempt.pc + " still runs an attempt of job " + attempt.task.getJob())
        .findFirst();
  }
}
