package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;

/**
 * A quiet office for a scripted story. The five promises are checked throughout, as in any seed.
 */
final class Scene {
  static final String INPUT = "/input";

  final Office office;
  final User user;
  private int outputs;

  /** Starts PCs with one slot each, puts an input of 12 chunks and waits until it is protected. */
  Scene(long seed, int pcs) {
    this(seed, new Office.Plan(pcs, 1, 1, 0), 12);
  }

  Scene(long seed, Office.Plan plan, int chunks) {
    office = new Office(seed, plan, EverySeed.Source.TRACED == null ? null : System.out::println);
    user = new User(office, new Identity(Identity.Role.ADMIN, User.NAME));
    user.await("the code is put", user::putCode);
    user.<Reply>await("the input is put", done -> user.put(INPUT, chunks, done));
    office.runFor(5_000);
  }

  /** A job of about 12 maps. */
  SubmitJob.Builder job(Code.Kind kind, long taskMillis, int reducers) {
    return SubmitJob.newBuilder()
        .setProgram(new Code(kind, taskMillis).toProgram())
        .addInputs(INPUT)
        .setOutput("/output" + outputs++)
        .setMaps(12)
        .setReducers(reducers);
  }

  /** A job with no input and no reducers, so that any PC suits any task. */
  SubmitJob.Builder generator(long taskMillis, int tasks) {
    return job(Code.Kind.STEADY, taskMillis, 0).clearInputs().setMaps(tasks);
  }

  long submit(SubmitJob.Builder job) {
    Reply reply = user.await("the job is submitted", done -> user.submit(job, done));
    assertThat(reply.getRefusal().getMessage()).isEmpty();
    return reply.getJob().getStatus().getJob();
  }

  /** With all the memory that it wants. */
  Reply retry(long job) {
    return user.await("it is retried", done -> user.retry(job, Code.AMPLE_MEMORY, done));
  }

  JobStatus status(long job) {
    return user.await("the status is known", done -> user.watch(job, done));
  }

  JobStatus awaitEnd(long job) {
    office.await("the job ends", 300_000, () -> office.ledger.outcome(job) != null);
    return status(job);
  }

  /** Also reads the output back. */
  JobFigures awaitCommit(long job) {
    JobStatus status = awaitEnd(job);
    assertThat(status.getState()).isEqualTo(JobState.COMMITTED);
    read(status.getOutput());
    return status.getFigures();
  }

  Reply read(String name) {
    return user.await(name + " is read", done -> user.read(name, done));
  }

  void quarantine(String pc) {
    change(QuarantineChange.newBuilder().setPeer(pc).setReason("doubted"));
  }

  void clear(String pc) {
    change(QuarantineChange.newBuilder().setPeer(pc).setClear(true));
  }

  private void change(QuarantineChange.Builder change) {
    var request = AccessRequest.newBuilder().setQuarantine(change);
    Reply reply = user.await("the quarantine has changed", done -> user.change(request, done));
    assertThat(reply.getRefusal().getMessage()).isEmpty();
  }

  ModelAttempt awaitAttempt(Predicate<ModelAttempt> wanted) {
    office.await("the attempt is there", 120_000, () -> running().anyMatch(wanted));
    return running().filter(wanted).findFirst().orElseThrow();
  }

  Stream<ModelAttempt> running() {
    return office.attempts.stream().filter(ModelAttempt::running);
  }

  void awaitWinners(long job, boolean reduces, int count) {
    office.await("tasks have won", 120_000, () -> winners(job, reduces).size() >= count);
  }

  List<Winner> winners(long job, boolean reduces) {
    return office.history.books().winners(job).stream()
        .filter(winner -> winner.getTask().hasRange() == reduces)
        .toList();
  }

  /** Takes the first map's output from every disk, and from what has been gathered of it. */
  void loseMapOutput(long job) {
    long output = Books.objects(winners(job, false).getFirst()).getFirst();
    office.contents.destroyEverywhere(output);
    office.pcs.forEach(Pc::crash);
    office.pcs.forEach(Pc::start);
  }
}
