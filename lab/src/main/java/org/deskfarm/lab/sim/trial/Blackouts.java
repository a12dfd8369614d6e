package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Any one of three places may go dark or be cut off. It stays so until a change has been made, the
 * job has committed and every file has been read, so nothing may wait for it. Then another goes.
 */
final class Blackouts {
  private static final int ROUNDS = 3;
  private static final long RESUMING_MILLIS = 10_000;
  private static final long JOB_MILLIS = 300_000;
  private static final long TASK_MILLIS = 1_000;

  /** After a place has returned, for it to get its share of the seats again. */
  private static final long RESEATING_MILLIS = 30_000;

  private static final long CROSSING_MILLIS = 300_000;
  private static final long NARROW_BITS_PER_SECOND = 200_000_000;

  private final Office office;
  private final RandomGenerator random;
  private final User user;
  private final List<String> acknowledged = new ArrayList<>();

  Blackouts(Office office) {
    this.office = office;
    random = office.timeline.random().split();
    user = new User(office, new Identity(Identity.Role.ADMIN, User.NAME));
  }

  /** In two offices of three, one site's link is narrow, or every one's. */
  void stateLinks() {
    var change = PolicyChange.newBuilder().setReplaceLinks(true);
    change
        .addLinksBuilder()
        .setTier("site")
        .setPlace(List.of("site0", "*", "nowhere").get(random.nextInt(3)))
        .setBitsPerSecond(NARROW_BITS_PER_SECOND);
    user.<Reply>await(
        "the links were stated",
        done -> user.change(AccessRequest.newBuilder().setChangePolicy(change), done));
  }

  void play() {
    user.await("the code was put", user::putCode);
    for (int round = 0; round < ROUNDS; round++) {
      office.runFor(RESEATING_MILLIS);
      String input = put(office.pcs.size());
      office.awaitNo(CROSSING_MILLIS, this::inOnePlace);
      long job = submit(input, "/output" + round);
      office.runFor(random.nextLong(2 * TASK_MILLIS));
      Runnable comeBack = takeAway(anyPlace());
      requireChange();
      put(3);
      office.await("the job has ended", JOB_MILLIS, () -> office.ledger.outcome(job) != null);
      JobStatus status = user.await("the job's status was told", done -> user.watch(job, done));
      office.trace.require(status.getState() == JobState.COMMITTED, "the job ended as", status);
      acknowledged.add(status.getOutput());
      acknowledged.forEach(
          name -> user.<Reply>await(name + " was read", done -> user.read(name, done)));
      comeBack.run();
    }
    new Convergence(office).require();
  }

  private String put(int chunks) {
    String name = "/input" + acknowledged.size();
    Reply reply = user.await(name + " was put", done -> user.put(name, chunks, done));
    office.trace.require(!reply.hasRefusal(), "a put was refused:", reply);
    acknowledged.add(name);
    return name;
  }

  private long submit(String input, String output) {
    var spec =
        SubmitJob.newBuilder()
            .setProgram(new Code(Code.Kind.STEADY, TASK_MILLIS).toProgram())
            .setPureMap(random.nextBoolean())
            .addInputs(input)
            .setOutput(output)
            .setMaps(office.pcs.size())
            .setReducers(office.pcs.size());
    Reply reply = user.await("the job was submitted", done -> user.submit(spec, done));
    return reply.getJob().getStatus().getJob();
  }

  private Optional<String> inOnePlace() {
    var request = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/"));
    FsckReport report =
        user.<Reply>await("fsck answered", done -> user.ask(request, done)).getStore().getFsck();
    long waiting =
        Floors.site(office.pcs.getFirst().info.getContact().getFloor()).isEmpty()
            ? report.getUnprotected()
            : report.getInOneSite();
    return Optional.of(waiting + " chunks wait for a second place").filter(_ -> waiting > 0);
  }

  private List<Pc> anyPlace() {
    Pc one =
        random.nextBoolean() ? office.leader() : office.pcs.get(random.nextInt(office.pcs.size()));
    return office.placeOf(one, random);
  }

  private Runnable takeAway(List<Pc> place) {
    if (random.nextBoolean()) {
      place.forEach(Pc::cutPower);
      return () -> place.forEach(Pc::start);
    }
    Wiring.Cut cut = office.wiring.cutOff(place);
    return () -> office.wiring.heal(cut);
  }

  private void requireChange() {
    LastingFaults.requireChange(office, user, "commits had resumed", RESUMING_MILLIS);
  }
}
