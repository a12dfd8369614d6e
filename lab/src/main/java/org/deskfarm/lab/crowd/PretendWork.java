package org.deskfarm.lab.crowd;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.node.OutputPlace;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.core.transfer.WritePlan;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.pc.ModelTasks;

/** Tasks that take time, and ask and tell the leader what real ones do, but compute nothing. */
final class PretendWork extends ModelTasks<PretendWork.Cursor> {

  private static final long PAUSE_MILLIS = 150;
  private static final long STORE_MILLIS = 100;
  private static final long PATIENCE_MILLIS = 30_000;
  private static final int OUTPUT_BYTES = 3_000_000;

  private final StandIn self;
  private final Loop loop;
  private final Caller caller;
  private final PeerChooser chooser;

  PretendWork(StandIn self, Loop loop, Caller caller, PeerChooser chooser) {
    super(loop, chooser);
    this.self = self;
    this.loop = loop;
    this.caller = caller;
    this.chooser = chooser;
  }

  @Override
  protected ModelTasks.Running newAttempt(StartAttempt order, TaskSlots.Ticket ticket) {
    return new Pretence(order, ticket);
  }

  @Override
  protected Cursor newGatherer(long job, Band band) {
    return new Cursor();
  }

  private final class Pretence implements ModelTasks.Running {
    private final StartAttempt order;
    private final TaskSlots.Ticket ticket;
    private final AttemptDone.Builder done = AttemptDone.newBuilder();
    private boolean over;

    Pretence(StartAttempt order, TaskSlots.Ticket ticket) {
      this.order = order;
      this.ticket = ticket;
    }

    @Override
    public void start() {
      if (over) {
        return;
      }
      Task task = order.getTask();
      if (task.hasReduce() && !gatherer(task.getJob(), order.getBand()).complete) {
        ticket.moved(gatherer(task.getJob(), order.getBand()).heard);
        loop.after(PAUSE_MILLIS, this::start);
      } else {
        long millis = self.workplace.taskMillis(task, loop.random());
        ticket.ready(() -> compute(0, millis));
      }
    }

    @Override
    public void giveUp() {
      close(AttemptDone.newBuilder());
    }

    private void compute(long spent, long millis) {
      if (over) {
        return;
      }
      if (spent < millis) {
        ticket.progress((double) spent / millis, "");
        long step = Math.min(PAUSE_MILLIS, millis - spent);
        loop.after(step, () -> compute(spent + step, millis));
      } else {
        ticket.computed();
        done.getTimesBuilder().setRunMillis(millis);
        TaskOutput output = output(order);
        done.getResultBuilder().setOutput(output);
        var objects = OutputPlace.of(order, output, self.info.getContact().getFloor());
        loop.after(STORE_MILLIS, () -> store(objects));
      }
    }

    private void store(List<OutputPlace> objects) {
      if (done.getStoredCount() == objects.size()) {
        if (!over && !order.getName().getSample()) {
          Room.count(order.getTask().hasReduce() ? Tallies.REDUCES : Tallies.MAPS, 1);
        }
        close(done);
        return;
      }
      OutputPlace next = objects.get(done.getStoredCount());
      List<String> holders = next.crosses() ? List.of() : List.of(self.info.getContact().getName());
      Consumer<List<Contact>> write =
          targets -> {
            StoredObject.Builder stored = done.addStoredBuilder().setObject(next.object());
            if (!next.crosses()) {
              stored.addCopies(self.write(next.object()));
            }
            stored.addAllCopies(StandIn.write(next.object(), targets, Room::tell));
            store(objects);
          };
      List<Contact> depots =
          new WritePlan(chooser, next.object(), next.place(), List.of()).known(holders);
      if (depots != null) {
        write.accept(depots);
        return;
      }
      var place = next.place().toBuilder().setCount(1).setSize(OUTPUT_BYTES).addAllHolders(holders);
      ask(
          Request.newBuilder().setStore(StoreRequest.newBuilder().setPlace(place)),
          reply -> write.accept(reply.getStore().getPlacements().getPlacements(0).getTargetsList()),
          () -> store(objects));
    }

    private void close(AttemptDone.Builder result) {
      if (!over) {
        over = true;
        ticket.close(result.build());
      }
    }
  }

  /** The runs hold no records, so each reduce has read all of them. */
  private TaskOutput output(StartAttempt order) {
    Task task = order.getTask();
    var output = TaskOutput.newBuilder().setEmittedBytes(OUTPUT_BYTES);
    var object = ObjectRef.newBuilder().setId(task.getAttempt()).setSize(OUTPUT_BYTES);
    if (task.hasReduce()) {
      output.setPiecesDigest(gatherer(task.getJob(), order.getBand()).digest);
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

  /** Hears where one band's lists end, and reads none of them. */
  static final class Cursor implements ModelTasks.Gatherer {
    private int heard;
    private long digest;
    private boolean complete;

    @Override
    public void order(List<Integer> ranges) {}

    @Override
    public void heard(RunListing news) {
      heard++;
      digest = news.getDigest();
      complete = news.getComplete();
    }

    @Override
    public void close() {}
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
