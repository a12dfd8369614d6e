package org.deskfarm.lab.crowd;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.node.OutputPlace;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.node.Work;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Edition;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.ListedRun;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;

/** Tasks that take time, and ask and tell the leader what real ones do, but compute nothing. */
final class PretendWork implements Work {
  /** A task takes from this long to three times as long. */
  private static final long LEAST_TASK_MILLIS = 2_000;

  private static final long PAUSE_MILLIS = 150;
  private static final long PATIENCE_MILLIS = 30_000;
  private static final int OUTPUT_BYTES = 3_000_000;

  private final StandIn self;
  private final Loop loop;
  private final Caller caller;
  private final Map<Long, TaskSlots.Ticket> tickets = new HashMap<>();

  private record FeedName(long job, int band) {}

  /** Where it has got to in a feed. */
  private static final class Cursor {
    final ListMapOutputs.Builder question = ListMapOutputs.newBuilder();
    long digest;
    boolean complete;
  }

  private final Map<FeedName, Cursor> followed = new HashMap<>();

  PretendWork(StandIn self, Loop loop, Caller caller) {
    this.self = self;
    this.loop = loop;
    this.caller = caller;
  }

  @Override
  public void start(StartAttempt order, TaskSlots.Ticket ticket) {
    tickets.put(order.getTask().getAttempt(), ticket);
    loop.execute(() -> awaitInput(order, ticket));
  }

  @Override
  public void stop(long attempt) {
    loop.execute(() -> close(attempt, AttemptDone.newBuilder()));
  }

  @Override
  public void gather(Gather order) {
    order.getBandsList().stream()
        .filter(band -> !KeyRanges.within(band, order.getRangesList()).isEmpty())
        .forEach(band -> follow(order.getJob(), band));
  }

  @Override
  public void forget(long job) {
    followed.keySet().removeIf(feed -> feed.job == job);
  }

  private void awaitInput(StartAttempt order, TaskSlots.Ticket ticket) {
    Task task = order.getTask();
    if (!tickets.containsKey(task.getAttempt())) {
      return;
    }
    if (task.hasReduce() && !follow(task.getJob(), order.getBand()).complete) {
      ticket.moved(follow(task.getJob(), order.getBand()).question.getFrom());
      loop.after(PAUSE_MILLIS, () -> awaitInput(order, ticket));
    } else {
      long millis = loop.random().nextLong(LEAST_TASK_MILLIS, 3 * LEAST_TASK_MILLIS);
      ticket.ready(() -> compute(order, ticket, 0, millis));
    }
  }

  private void compute(StartAttempt order, TaskSlots.Ticket ticket, long spent, long millis) {
    if (!tickets.containsKey(order.getTask().getAttempt())) {
      return;
    }
    if (spent < millis) {
      ticket.progress((double) spent / millis, "");
      loop.after(PAUSE_MILLIS, () -> compute(order, ticket, spent + PAUSE_MILLIS, millis));
    } else {
      ticket.computed();
      var done = AttemptDone.newBuilder();
      done.getTimesBuilder().setRunMillis(millis);
      TaskOutput output = output(order);
      done.getResultBuilder().setOutput(output);
      store(
          order.getTask().getAttempt(),
          OutputPlace.of(order, output, self.info.getContact().getFloor()),
          done);
    }
  }

  private void store(long attempt, List<OutputPlace> objects, AttemptDone.Builder done) {
    if (done.getStoredCount() == objects.size()) {
      close(attempt, done);
      return;
    }
    OutputPlace next = objects.get(done.getStoredCount());
    Place.Builder place = next.place().toBuilder().setCount(1).setSize(OUTPUT_BYTES);
    if (!next.crosses()) {
      place.addHolders(self.info.getContact().getName());
    }
    ask(
        Request.newBuilder().setStore(StoreRequest.newBuilder().setPlace(place)),
        reply -> {
          StoredObject.Builder stored = done.addStoredBuilder().setObject(next.object());
          if (!next.crosses()) {
            stored.addCopies(self.write(next.object()));
          }
          stored.addAllCopies(
              StandIn.write(
                  next.object(), reply.getStore().getPlacements().getPlacements(0), Room::tell));
          store(attempt, objects, done);
        },
        () -> store(attempt, objects, done));
  }

  /** The runs hold no records, so each reduce has read all of them. */
  private TaskOutput output(StartAttempt order) {
    Task task = order.getTask();
    var output = TaskOutput.newBuilder().setEmittedBytes(OUTPUT_BYTES);
    var object = ObjectRef.newBuilder().setId(task.getAttempt()).setSize(OUTPUT_BYTES);
    if (task.hasReduce()) {
      output.setPiecesDigest(follow(task.getJob(), order.getBand()).digest);
      output.addChunksBuilder().setObject(object).setLength(OUTPUT_BYTES).setLine(1);
    }
    output.addAllSplitHashes(Collections.nCopies(task.getMap().getSplitsCount(), 0L));
    for (Band band : task.getMap().getBandsList()) {
      output
          .addRunsBuilder()
          .setBand(band.getNumber())
          .setObject(object.setId(task.getAttempt() + band.getNumber()))
          .addAllSectionBytes(
              Collections.nCopies(band.getRanges(), (long) OUTPUT_BYTES / band.getRanges()));
    }
    return output.build();
  }

  private void close(long attempt, AttemptDone.Builder done) {
    TaskSlots.Ticket ticket = tickets.remove(attempt);
    if (ticket != null) {
      ticket.close(done);
    }
  }

  private Cursor follow(long job, Band band) {
    return followed.computeIfAbsent(
        new FeedName(job, band.getNumber()),
        feed -> {
          loop.execute(() -> askForNews(feed));
          var cursor = new Cursor();
          cursor.question.setJob(job).setBand(feed.band);
          return cursor;
        });
  }

  private void askForNews(FeedName feed) {
    Cursor cursor = followed.get(feed);
    if (cursor != null) {
      ask(
          Request.newBuilder().setJob(JobRequest.newBuilder().setMapOutputs(cursor.question)),
          reply -> {
            learn(cursor, reply.getJob().getMapOutputs());
            askForNews(feed);
          },
          () -> askForNews(feed));
    }
  }

  /** Nothing is fetched, so no run is wanted, and none is listed twice. */
  private static void learn(Cursor cursor, MapOutputs news) {
    if (news.getFeed() != cursor.question.getFeed()) {
      cursor.question.setFeed(news.getFeed()).setFrom(0);
      cursor.digest = 0;
    }
    for (Edition edition : FetchPlanner.editions(news)) {
      cursor.digest += edition.getRunsList().stream().mapToLong(ListedRun::getDigest).sum();
      cursor.digest -= edition.getRevokedList().stream().mapToLong(Long::longValue).sum();
    }
    cursor.question.setFrom(cursor.question.getFrom() + news.getEditionsCount());
    cursor.complete = news.getComplete();
  }

  private void ask(Request.Builder request, Consumer<Reply> answered, Runnable again) {
    caller.ask(
        request,
        PATIENCE_MILLIS,
        reply -> {
          if (reply.hasRefusal()) {
            loop.after(PAUSE_MILLIS, again);
          } else {
            answered.accept(reply);
          }
        },
        _ -> again.run());
  }
}
