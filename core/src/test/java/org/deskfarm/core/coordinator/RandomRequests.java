package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.begun;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.Asks.won;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;
import static org.deskfarm.core.coordinator.LoneSeat.BOB;

import com.google.protobuf.Descriptors;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.testing.RandomMessages;

/**
 * Sends a leader with a small heap nonsense, changes among awkward names, and requests whose lists
 * are blown up. Its loop outlives no fault, so the guard can hide none.
 */
final class RandomRequests {
  static final int HEAP_MEGABYTES = 300;
  private static final int REQUESTS = 200;
  private static final int ENLARGED_BYTES = 400_000;

  /** Both spellings of accents, names that look like patterns, and names like snapshots'. */
  private static final String[] NAMES = {
    "/d",
    "/d/*",
    "/d/é?",
    "/d/e\u0301?",
    "/d/é",
    "/d/éa",
    "/d/e\u0301 [1]",
    "/d/é [1]",
    "/d/é 1",
    "/d@first",
    "/d@first/*",
    "/d/é@first",
    "/d/e\u0301@first",
    "/*",
    "/out",
    "/out/*",
    "/state",
    "/many",
    "/many/*",
    "/many/1*",
    "/many@first",
    "/d/" + "long/".repeat(50)
  };

  private final LoneSeat seat = new LoneSeat(HEAP_MEGABYTES * 1_000_000L);
  private final Random random;
  private final RandomMessages nonsense;
  private final List<LoneSeat.Line> unread = new ArrayList<>();
  private long lastJob;

  private RandomRequests(long seed) {
    random = new Random(seed);
    nonsense = new RandomMessages(seed, NAMES);
  }

  public static void main(String[] seeds) {
    for (long seed = Long.parseLong(seeds[0]); seed <= Long.parseLong(seeds[1]); seed++) {
      System.out.println("seed " + seed);
      new RandomRequests(seed).run();
    }
  }

  private void run() {
    Asks.putChunks(seat, "/many", 6_000);
    seat.have(ANN, commit(begun(seat, ANN, "/d", List.of("e\u0301?", "éa", "e\u0301 [1]", "é 1"))));
    for (int step = 0; step < REQUESTS; step++) {
      Request.Builder request = random.nextInt(3) == 0 ? nonsense() : sensible();
      if (random.nextInt(25) == 0) {
        enlarge(request);
        enlarge(request);
      }
      unread.add(seat.send(List.of(ANN, ANN, ANN, BOB, ADMIN).get(random.nextInt(5)), request));
      seat.loop.run(random.nextInt(60));
      if (random.nextBoolean()) {
        carryOn();
      }
    }
    seat.loop.run(15_000);
    var restarted = new Coordinator(seat.loop);
    restarted.restore(seat.coordinator.snapshot());
    assertThat(restarted.snapshot().equals(seat.coordinator.snapshot())).isTrue();
  }

  /** Commits the puts that have begun, and asks for the next pages, after other changes. */
  private void carryOn() {
    for (LoneSeat.Line line : List.copyOf(unread)) {
      if (!line.replies().isEmpty()) {
        unread.remove(line);
        Reply reply = line.replies().getLast();
        lastJob = Math.max(lastJob, reply.getJob().getStatus().getJob());
        if (reply.getStore().hasMore()) {
          unread.add(
              seat.send(
                  line.remote(),
                  store(StoreRequest.newBuilder().setNextPage(reply.getStore().getMore()))));
        } else if (reply.getStore().hasPutBegun()) {
          var commit = CommitPut.newBuilder().setLease(reply.getStore().getPutBegun().getLease());
          Stream.generate(() -> Paths.name(name()))
              .limit(random.nextInt(4))
              .forEach(name -> commit.addFilesBuilder().setName(name));
          seat.send(line.remote(), commit(commit));
        }
      }
    }
  }

  /** Access is left out, since a revocation would only end the trial early. */
  private Request.Builder nonsense() {
    return random.nextInt(3) == 0
        ? Request.newBuilder().setJob(nonsense.fill(JobRequest.newBuilder()))
        : store(nonsense.fill(StoreRequest.newBuilder()));
  }

  private Request.Builder sensible() {
    var request = Request.newBuilder();
    StoreRequest.Builder store = request.getStoreBuilder();
    switch (random.nextInt(16)) {
      case 0, 1 ->
          store
              .getBeginPutBuilder()
              .setPath(name())
              .setKey(Asks.KEY)
              .setReplace(random.nextBoolean());
      case 2 ->
          store.getMoveBuilder().setFrom(name()).setTo(name()).setToFolder(random.nextBoolean());
      case 3 ->
          store
              .getRemoveBuilder()
              .setPath(name())
              .setRecursive(random.nextBoolean())
              .setPurge(random.nextBoolean());
      case 4 -> store.getRestoreBuilder().setPath(name());
      case 5 ->
          store
              .getChangeSnapshotBuilder()
              .setPath(name())
              .setName("first")
              .setRemove(random.nextInt(4) == 0);
      case 6 ->
          store
              .getChangeRightsBuilder()
              .setPath(name())
              .setName(Principals.EVERYONE)
              .setKindValue(random.nextInt(2))
              .setWrite(random.nextBoolean());
      case 7 -> store.getOpenBuilder().setPath(name()).addMorePaths(name());
      case 8 -> store.setListStamps(name());
      case 9 -> store.getFsckBuilder().setPath(name());
      case 10 -> store.getListBuilder().setPath(name()).setTrash(random.nextBoolean());
      case 11 -> request.getJobBuilder().setCancel(lastJob - random.nextInt(3));
      case 12 -> request.getJobBuilder().setSubmit(query());
      case 13 -> {
        finishMaps();
        request.getJobBuilder().getListBuilder().setWithRecipes(true);
      }
      default -> {
        SubmitJob.Builder job = job("/out/" + random.nextInt(1_000)).setReplace(true);
        request
            .getJobBuilder()
            .setSubmit(
                random.nextBoolean() ? job : job.addInputs(name()).addAllAfter(someUnfinished()));
      }
    }
    return request;
  }

  private List<Long> someUnfinished() {
    return seat.coordinator.jobs().running().stream()
        .filter(job -> job.splits.generators() == 1)
        .map(LoggedJob::id)
        .limit(random.nextInt(2))
        .toList();
  }

  /** Ends the generators, so that the jobs which wait for them start. */
  private void finishMaps() {
    for (LoggedJob job : seat.coordinator.jobs().running()) {
      if (job.splits.generators() == 1) {
        seat.append(won(job.id(), 0), _ -> {});
      }
    }
  }

  private SubmitJob.Builder query() {
    var plan = new Plans(name(), random.nextInt(4) == 0 ? size(300) : 1);
    int top = plan.scan();
    for (int node = random.nextInt(5); node > 0; node--) {
      int below = top;
      top =
          switch (random.nextInt(3)) {
            case 0 -> plan.union(size(1_000), () -> below);
            case 1 -> plan.crossJoin(below, plan.values(size(30_000)));
            default -> plan.totals("sum", below);
          };
    }
    return plan.query();
  }

  /** Repeats the items of one of the request's lists. */
  private void enlarge(Message.Builder message) {
    List<Descriptors.FieldDescriptor> fields =
        message.getAllFields().keySet().stream()
            .filter(field -> field.isRepeated() || message.getField(field) instanceof Message)
            .toList();
    if (fields.isEmpty()) {
      return;
    }
    var field = fields.get(random.nextInt(fields.size()));
    if (!field.isRepeated()) {
      enlarge(message.getFieldBuilder(field));
      return;
    }
    Object item = message.getRepeatedField(field, 0);
    int bytes =
        4 + (item instanceof Message inner ? inner.getSerializedSize() : item.toString().length());
    for (int more = size(1 + ENLARGED_BYTES / bytes); more > 0; more--) {
      message.addRepeatedField(field, item);
    }
  }

  /** Half are the most, and the others spread over the orders of magnitude. */
  private int size(int most) {
    return random.nextBoolean() ? most : (int) Math.pow(most, random.nextDouble());
  }

  private String name() {
    return NAMES[random.nextInt(NAMES.length)];
  }
}
