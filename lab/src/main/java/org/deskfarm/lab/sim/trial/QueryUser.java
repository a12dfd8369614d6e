package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;

/** Asks one query after another, of names that other users are changing meanwhile. */
final class QueryUser {
  /** By which the model knows a query that was refused. */
  static final String NAME = "query";

  private static final int MOST_CHUNKS = 12;

  private final Office office;
  private final User user;
  private final RandomGenerator random;

  private long memoryBytes = Code.AMPLE_MEMORY;

  QueryUser(Office office, User user) {
    this.office = office;
    this.user = user;
    random = user.station.loop.random();
  }

  QueryUser withMemory(long bytes) {
    memoryBytes = bytes;
    return this;
  }

  /** Now and then the query fails, is cancelled, or has its priority changed. */
  void askAny(Runnable done) {
    String output = random.nextInt(3) == 0 ? "/answer" + random.nextLong(Long.MAX_VALUE) : "";
    SubmitJob.Builder query = ModelQuery.of(table(), table(), output, random.nextInt(3) * 40);
    query.setReducers(random.nextInt(5)).setMaps(random.nextInt(3) * 5);
    query.getProgramBuilder().setMemoryBytes(memoryBytes);
    if (random.nextInt(10) == 0) {
      query.getProgramBuilder().clearMemoryBytes();
    }
    submit(
        query,
        reply -> {
          long id = reply.getJob().getStatus().getJob();
          if (reply.hasRefusal()) {
            done.run();
            return;
          }
          Consumer<Reply> finish = _ -> finish(id, _ -> done.run());
          switch (random.nextInt(8)) {
            case 0 ->
                user.station.loop.after(random.nextLong(3_000), () -> user.cancel(id, finish));
            case 1 -> user.setPriority(id, -1, finish);
            default -> finish.accept(reply);
          }
        });
  }

  void submit(SubmitJob.Builder query, Consumer<Reply> done) {
    user.submit(query.setName(NAME), done);
  }

  /** Waits for the query's end, and gives up its answer. */
  void finish(long query, Consumer<JobStatus> done) {
    var watch = WatchJob.newBuilder().setJob(query).setWaitMillis(1_000);
    user.ask(
        Request.newBuilder().setJob(JobRequest.newBuilder().setWatch(watch)),
        reply -> {
          JobStatus status = reply.getJob().getStatus();
          office.trace.require(!reply.hasRefusal(), "a query can't be watched:", reply);
          if (status.getState() == JobState.RUNNING) {
            finish(query, done);
          } else {
            office.ledger.queries.told(status);
            user.cancel(query, _ -> done.accept(status));
          }
        });
  }

  private String table() {
    NamespaceModel names = office.ledger.names;
    List<String> small =
        names.all().stream().filter(name -> names.chunks(name).size() <= MOST_CHUNKS).toList();
    return small.isEmpty() ? "/nothing" : small.get(random.nextInt(small.size()));
  }
}
