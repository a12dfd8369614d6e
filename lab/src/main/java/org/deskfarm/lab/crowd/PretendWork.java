package org.deskfarm.lab.crowd;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.jobs.Feed;
import org.deskfarm.core.node.Agenda;
import org.deskfarm.core.node.Work;
import org.deskfarm.core.seats.Caller;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListMapOutputs;
import org.deskfarm.format.wire.MapOutputs;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreRequest;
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
  private final Map<Long, Agenda.Ticket> tickets = new HashMap<>();

  /** By job: the next question about its maps' outputs. */
  private final Map<Long, ListMapOutputs.Builder> followed = new HashMap<>();

  PretendWork(StandIn self, Loop loop, Caller caller) {
    this.self = self;
    this.loop = loop;
    this.caller = caller;
  }

  @Override
  public void start(StartAttempt order, Agenda.Ticket ticket) {
    tickets.put(order.getTask().getAttempt(), ticket);
    loop.execute(() -> awaitInput(order.getTask(), ticket));
  }

  @Override
  public void stop(long attempt) {
    loop.execute(() -> close(attempt, AttemptDone.newBuilder()));
  }

  @Override
  public void gather(Gather order) {
    follow(order.getJob());
  }

  @Override
  public void forget(long job) {
    followed.remove(job);
  }

  private void awaitInput(Task task, Agenda.Ticket ticket) {
    if (!tickets.containsKey(task.getAttempt())) {
      return;
    }
    if (task.hasReduce() && !follow(task.getJob()).getComplete()) {
      ticket.fetched(follow(task.getJob()).getFrom());
      loop.after(PAUSE_MILLIS, () -> awaitInput(task, ticket));
    } else {
      long millis = loop.random().nextLong(LEAST_TASK_MILLIS, 3 * LEAST_TASK_MILLIS);
      ticket.ready(() -> compute(task, ticket, 0, millis));
    }
  }

  private void compute(Task task, Agenda.Ticket ticket, long spent, long millis) {
    if (!tickets.containsKey(task.getAttempt())) {
      return;
    }
    if (spent < millis) {
      ticket.progress((double) spent / millis, "");
      loop.after(PAUSE_MILLIS, () -> compute(task, ticket, spent + PAUSE_MILLIS, millis));
    } else {
      ticket.computed();
      store(task, millis);
    }
  }

  private void store(Task task, long runMillis) {
    var object = ObjectRef.newBuilder().setId(task.getAttempt()).setSize(OUTPUT_BYTES).build();
    var place =
        Place.newBuilder()
            .setPurpose(task.hasMap() ? Purpose.MAP_OUTPUT : Purpose.FILE)
            .setCount(1)
            .setSize(OUTPUT_BYTES)
            .addHolders(self.info.getContact().getName());
    ask(
        Request.newBuilder().setStore(StoreRequest.newBuilder().setPlace(place)),
        reply -> {
          var done = AttemptDone.newBuilder();
          done.getTimesBuilder().setRunMillis(runMillis);
          done.getResultBuilder().setOutput(output(task, object));
          done.addStoredBuilder()
              .setObject(object)
              .addCopies(self.write(object))
              .addAllCopies(
                  StandIn.write(
                      object, reply.getStore().getPlacements().getPlacements(0), Room::tell));
          close(task.getAttempt(), done);
        },
        () -> store(task, runMillis));
  }

  /** Every digest is 0, so each reduce has read exactly the winners. */
  private static TaskOutput.Builder output(Task task, ObjectRef object) {
    var output = TaskOutput.newBuilder();
    if (task.hasMap()) {
      long section = OUTPUT_BYTES / task.getReducers();
      output
          .getMapBuilder()
          .setObject(object)
          .addAllSectionBytes(Collections.nCopies(task.getReducers(), section));
    } else {
      output.addChunksBuilder().setObject(object).setLength(OUTPUT_BYTES).setLine(1);
    }
    return output;
  }

  private void close(long attempt, AttemptDone.Builder done) {
    Agenda.Ticket ticket = tickets.remove(attempt);
    if (ticket != null) {
      ticket.close(done);
    }
  }

  private ListMapOutputs.Builder follow(long job) {
    return followed.computeIfAbsent(
        job,
        _ -> {
          loop.execute(() -> askForNews(job));
          return ListMapOutputs.newBuilder().setJob(job);
        });
  }

  private void askForNews(long job) {
    ListMapOutputs.Builder question = followed.get(job);
    if (question != null) {
      ask(
          Request.newBuilder().setJob(JobRequest.newBuilder().setMapOutputs(question)),
          reply -> {
            MapOutputs news = Feed.read(reply);
            question.setFrom(question.getFrom() + news.getMapsCount());
            question.setComplete(news.getComplete());
            loop.after(PAUSE_MILLIS, () -> askForNews(job));
          },
          () -> askForNews(job));
    }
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
        again);
  }
}
