package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.recovery.Recovery;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.WatchJob;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/** A simulated client. It checks that no answer is older than one given before it asked. */
final class Client {
  private final Office office;
  final VirtualLoop loop;
  final VirtualNetwork.Port port;
  final Directory directory;
  final Recovery recovery;
  private final Caller caller;

  /** Known once it has had an answer. */
  long id;

  /** When each change was acknowledged, in milliseconds. */
  final List<Long> commits = new ArrayList<>();

  Client(Office office, Identity.Role role, VirtualSeatDisk disk) {
    this(office, role, disk, Releases.own());
  }

  Client(Office office, Identity.Role role, VirtualSeatDisk disk, Release release) {
    this.office = office;
    loop = new VirtualLoop(office.timeline);
    port = office.network.attach(loop, new Identity(role, "someone"));
    directory = new Directory(loop, port, disk.mount(loop).memory(), office.seeds);
    caller = new Caller(loop, port, directory, release);
    recovery = new Recovery(loop, port, directory);
    port.receiveWith(directory, caller, recovery);
  }

  /** Makes changes and reads, one after another, for as long as the client lives. */
  Client keepBusy(long pauseMillis) {
    boolean change = loop.random().nextInt(4) > 0;
    ask(
        change,
        Long.MAX_VALUE,
        reply -> {
          assertThat(reply.orElseThrow().hasRefusal()).isFalse();
          loop.after(pauseMillis, () -> keepBusy(pauseMillis));
        });
    return this;
  }

  /** Runs the world until the answer comes, or this client gives up. */
  Optional<Reply> await(boolean change, long patienceMillis) {
    return await(done -> ask(change, patienceMillis, done));
  }

  <T> T await(Consumer<Consumer<T>> operation) {
    List<T> result = new ArrayList<>();
    loop.execute(() -> operation.accept(result::add));
    office.timeline.runUntil(() -> !result.isEmpty(), 600_000);
    return result.getFirst();
  }

  /** The count after a change that must succeed. */
  long change() {
    Reply reply = await(true, 15_000).orElseThrow();
    assertThat(reply.getRefusal().getMessage()).isEmpty();
    return reply.getStatus().getObjects();
  }

  /** Whether a change that counts as a put is acknowledged in time. */
  boolean put(long patienceMillis) {
    var commit = StoreRequest.newBuilder().setCommitPut(CommitPut.getDefaultInstance());
    return this.<Optional<Reply>>await(
            done -> ask(Request.newBuilder().setStore(commit), patienceMillis, done))
        .filter(Reply::hasStatus)
        .isPresent();
  }

  /** Whether it is told in time of the files that a repeated put would find. */
  boolean opensForPut(long patienceMillis) {
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setForPut(true));
    return this.<Optional<Reply>>await(
            done -> ask(Request.newBuilder().setStore(open), patienceMillis, done))
        .isPresent();
  }

  /** Whether this client is told in time that a job has committed. */
  boolean hearsOfCommit(long patienceMillis) {
    var watch = JobRequest.newBuilder().setWatch(WatchJob.getDefaultInstance());
    return this.<Optional<Reply>>await(
            done -> ask(Request.newBuilder().setJob(watch), patienceMillis, done))
        .isPresent();
  }

  private void ask(boolean change, long patienceMillis, Consumer<Optional<Reply>> done) {
    var request = Request.newBuilder();
    ask(
        change ? request : request.setStatus(StatusRequest.getDefaultInstance()),
        patienceMillis,
        done);
  }

  private void ask(Request.Builder request, long patienceMillis, Consumer<Optional<Reply>> done) {
    boolean change = !request.hasStatus();
    long floor = office.acknowledged + (change ? 1 : 0);
    caller.ask(
        request,
        patienceMillis,
        reply -> {
          id = reply.getId().getCaller();
          if (reply.hasStatus()) {
            long count = reply.getStatus().getObjects();
            assertThat(count)
                .as("an answer that lacks an acknowledged change")
                .isGreaterThanOrEqualTo(floor);
            office.acknowledged = Math.max(office.acknowledged, count);
            if (change) {
              commits.add(office.timeline.millis());
            }
          }
          done.accept(Optional.of(reply));
        },
        _ -> done.accept(Optional.empty()));
  }

  Survey survey() {
    return await(recovery::survey);
  }

  /** Recovers from the source that has every change, after a {@link #survey}. */
  boolean recover() {
    return recoverFrom(_ -> true);
  }

  boolean recoverFrom(Predicate<Survey.Source> wanted) {
    Survey survey = await(recovery::freeze);
    assertThat(survey.leader()).isNull();
    return refound(survey, survey.only(wanted).best().orElseThrow()) == Recovery.Outcome.FOUNDED;
  }

  Recovery.Outcome refound(Survey survey, Survey.Source source) {
    return refound(survey, source, 0);
  }

  Recovery.Outcome refound(Survey survey, Survey.Source source, long before) {
    Contact founder = survey.founder(source).orElseThrow();
    CatalogueCopy copy = source.sealed() ? opened(source) : CatalogueCopy.getDefaultInstance();
    return await(done -> recovery.refound(source, founder, copy, before, done));
  }

  CatalogueCopy opened(Survey.Source source) {
    Optional<CatalogueCopy> sealed = await(done -> recovery.fetch(source, done));
    try {
      return SealedCopy.open(sealed.orElseThrow(), piece -> piece.getContent().getCiphertext());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
