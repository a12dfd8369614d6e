package org.deskfarm.lab.night;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.deskfarm.core.node.OutputPlace;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TaskOutput;
import org.jspecify.annotations.Nullable;

/** One modelled attempt: it fetches its input, computes in a slot, and stores its output. */
abstract class TaskRun {
  private static final long PROGRESS_MILLIS = 500;
  private static final int MOST_STORED_AT_ONCE = 4;

  private record Transfer(Flows.Flow flow, double bytes, boolean crosses) {}

  final PcWork work;
  final PeerProcess process;
  final Site site;
  final NightPc pc;

  /** Without its splits and boundaries, which would be most of the simulator's memory. */
  final StartAttempt order;

  private final TaskSlots.Ticket ticket;
  private final AttemptDone.Builder done = AttemptDone.newBuilder();
  private final List<Transfer> transfers = new ArrayList<>();
  private final Deque<OutputPlace> unstored = new ArrayDeque<>();
  private final NavigableMap<Long, StoredObject> stored = new TreeMap<>();
  private Flows.@Nullable Flow computing;
  private int objects;
  private long lapStart;
  private boolean over;

  TaskRun(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    this.work = work;
    this.ticket = ticket;
    process = work.process;
    site = process.site;
    pc = process.pc;
    StartAttempt.Builder slim = order.toBuilder().clearRecipes();
    if (order.getTask().hasMap()) {
      slim.getTaskBuilder().getMapBuilder().clearSplits().clearBoundaries();
    }
    this.order = slim.build();
    lapStart = process.loop.now();
  }

  /** Ends with {@link #queue} or {@link #giveUp}. */
  abstract void fetch();

  /** Adds what computing reads from disk, and returns the CPU seconds that it takes. */
  abstract double cost(ResourceDemand demand);

  abstract TaskOutput output();

  /** What has arrived other than by {@link #transfer}. */
  double gatheredBytes() {
    return 0;
  }

  void ended(boolean succeeded) {}

  final void start() {
    fetch();
    tellProgress();
  }

  final void giveUp() {
    close(AttemptDone.newBuilder());
  }

  final void queue() {
    done.getTimesBuilder().setFetchMillis(lap());
    ticket.ready(this::compute);
  }

  final void transfer(
      ResourceDemand demand, double bytes, boolean crosses, Runnable finished, Runnable failed) {
    Flows.Flow flow = process.run(demand, whileRunning(finished), whileRunning(failed));
    transfers.add(new Transfer(flow, bytes, crosses));
  }

  final void ask(StoreRequest.Builder request, Consumer<StoreReply> answered, Runnable again) {
    process.ask(
        Request.newBuilder().setStore(request),
        reply -> whileRunning(() -> answered.accept(reply.getStore())).run(),
        whileRunning(again));
  }

  final Runnable whileRunning(Runnable step) {
    return () -> {
      if (!over) {
        step.run();
      }
    };
  }

  private void compute() {
    lap();
    var demand = new ResourceDemand();
    double seconds = cost(demand);
    computing =
        process.run(
            demand.add(pc.cores, seconds).lasting(seconds),
            whileRunning(this::computed),
            this::giveUp);
  }

  private void computed() {
    computing = null;
    transfers.clear();
    done.getTimesBuilder().setRunMillis(lap());
    TaskOutput output = output();
    done.getResultBuilder().setOutput(output);
    unstored.addAll(OutputPlace.of(order, output, pc.info.getContact().getFloor()));
    objects = unstored.size();
    ticket.crossing(crossingBytes());
    ticket.computed();
    IntStream.range(0, MOST_STORED_AT_ONCE).forEach(_ -> storeNext());
  }

  private void storeNext() {
    if (!unstored.isEmpty()) {
      store(unstored.remove());
    } else if (stored.size() == objects && !over) {
      done.addAllStored(stored.values()).getTimesBuilder().setStoreMillis(lap());
      close(done);
    }
  }

  private void store(OutputPlace output) {
    Place.Builder place = output.place().toBuilder().setCount(1).setSize(output.object().getSize());
    if (!output.crosses()) {
      place.addHolders(pc.name());
    }
    ask(
        StoreRequest.newBuilder().setPlace(place),
        reply -> store(output, reply.getPlacements().getPlacements(0).getTargetsList()),
        () -> store(output));
  }

  /** The bytes pass along a chain of the targets. If one leaves, they are all sent again. */
  private void store(OutputPlace output, List<Contact> targets) {
    ObjectRef object = output.object();
    double bytes = (double) object.getSize();
    List<NightPc> holders = new ArrayList<>(output.crosses() ? List.of() : List.of(pc));
    var demand = new ResourceDemand();
    for (Contact target : targets) {
      site.carry(demand, holders.isEmpty() ? pc : holders.getLast(), site.pc(target), bytes);
      holders.add(site.pc(target));
    }
    holders.forEach(holder -> demand.add(holder.disk, bytes));
    transfer(
        demand,
        bytes,
        output.crosses(),
        () -> {
          holders.forEach(holder -> holder.write(object.getId(), object.getSize()));
          var copies = holders.stream().map(NightPc::copy).toList();
          stored.put(
              object.getId(),
              StoredObject.newBuilder().setObject(object).addAllCopies(copies).build());
          storeNext();
        },
        () -> process.later(whileRunning(() -> store(output))));
  }

  private void tellProgress() {
    if (over) {
      return;
    } else if (computing != null) {
      ticket.progress(computing.progress(), "");
    } else {
      double moved = transfers.stream().mapToDouble(t -> t.bytes * t.flow.progress()).sum();
      ticket.moved((long) (gatheredBytes() + moved));
      ticket.crossing(crossingBytes());
    }
    process.loop.after(PROGRESS_MILLIS, this::tellProgress);
  }

  private long crossingBytes() {
    String floor = pc.info.getContact().getFloor();
    long all =
        OutputPlace.of(order, done.getResult().getOutput(), floor).stream()
            .mapToLong(each -> each.crosses() ? each.object().getSize() : 0)
            .sum();
    double sent =
        transfers.stream().mapToDouble(t -> t.crosses ? t.bytes * t.flow.progress() : 0).sum();
    return Math.max(0, all - (long) sent);
  }

  private void close(AttemptDone.Builder result) {
    if (!over) {
      over = true;
      transfers.forEach(transfer -> transfer.flow.cancel());
      if (computing != null) {
        computing.cancel();
      }
      ended(result.hasResult());
      ticket.close(result);
    }
  }

  private long lap() {
    long start = lapStart;
    lapStart = process.loop.now();
    return lapStart - start;
  }
}
