package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.node.OutputPlace;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.sim.VirtualLoop;

/** One attempt, after {@code AttemptRun}: fetch the input, compute in a slot, store the output. */
final class ModelAttempt {
  private static final int FETCH_TRIES = 3;
  private static final long RETRY_MILLIS = 250;
  private static final int STEPS = 4;
  private static final int SAMPLE_SPEEDUP = 10;

  final Pc pc;
  final Task task;
  final TaskName name;
  final long startedAt;
  Stage stage = Stage.FETCHING;
  BitFlip flip;

  /** How many times longer than its PC's others it computes. */
  int slowness = 1;

  boolean lacksInterpreter;

  /** How the attempt failed while it was hermetic, if it did. */
  String hermeticFailure = "";

  private final ModelWork work;
  private final Office office;
  private final VirtualLoop loop;
  private final TaskSlots.Ticket ticket;
  private final Code code;
  private final StartAttempt order;
  private final AttemptDone.Builder done = AttemptDone.newBuilder();
  private List<FetchPlanner.Want> pieces = List.of();
  private Runnable stopGathering = () -> {};
  private long fetchedBytes;
  private boolean over;

  ModelAttempt(ModelWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    this.work = work;
    this.ticket = ticket;
    pc = work.pc;
    office = work.station.office;
    loop = work.station.loop;
    task = order.getTask();
    name = order.getName();
    code = Code.of(task.getProgram());
    this.order = order;
    startedAt = office.now();
    flip = pc.defect == Pc.Defect.BAD_MEMORY ? BitFlip.draw(loop.random()) : BitFlip.NONE;
  }

  boolean running() {
    return !over && !loop.dead();
  }

  void start() {
    note("starts");
    Stream<Chunk> chunks =
        Stream.concat(
            task.getShippedList().stream().flatMap(f -> f.getManifest().getChunksList().stream()),
            task.getMap().getSplitsList().stream().flatMap(s -> s.getChunksList().stream()));
    List<Long> objects = new ArrayList<>(Books.objects(chunks));
    task.getReduce().getBaseList().forEach(run -> objects.add(run.getObject().getId()));
    fetch(objects, FETCH_TRIES);
  }

  /** With no result, the attempt counts against nobody. */
  void giveUp() {
    close("gives up", AttemptDone.newBuilder());
  }

  private void fetch(Collection<Long> objects, int tries) {
    new Reader(work.station, work.storage)
        .reportingTo(bytes -> tellFetched(fetchedBytes + bytes))
        .fetch(
            objects,
            Locations.getDefaultInstance(),
            missing -> {
              if (missing.isEmpty()) {
                after(0, task.hasReduce() ? this::gather : this::queue);
              } else {
                after(RETRY_MILLIS, tries > 1 ? () -> fetch(missing, tries - 1) : this::giveUp);
              }
            });
  }

  private void gather() {
    ModelGathering gathering = work.gathering(task.getJob(), order.getBand());
    stopGathering =
        gathering.await(
            name.getRange(),
            whole -> {
              pieces = whole;
              queue();
            });
    watch(gathering);
  }

  private void watch(ModelGathering gathering) {
    if (stage == Stage.FETCHING) {
      tellFetched(gathering.fetchedBytes());
      after(RETRY_MILLIS, () -> watch(gathering));
    }
  }

  private void tellFetched(long total) {
    fetchedBytes = total;
    ticket.moved(total);
  }

  private void queue() {
    stage = Stage.QUEUED;
    ticket.ready(
        () -> {
          stage = Stage.COMPUTING;
          int factor = slowness * (pc.defect == Pc.Defect.CRAWLS ? 50 : pc.slowness);
          long millis =
              factor
                  * (code.taskMillis() / 2 + loop.random().nextLong(code.taskMillis()))
                  / (name.getSample() ? SAMPLE_SPEEDUP : 1);
          done.getTimesBuilder().setRunMillis(millis);
          after(millis / STEPS, () -> compute(1));
        });
  }

  private void compute(int step) {
    ticket.progress((double) step / STEPS, "");
    if (lacksInterpreter || pc.defect == Pc.Defect.LACKS_INTERPRETER) {
      fail(TaskFailure.Blame.HOST, "this PC has no interpreter");
    } else if (pc.defect == Pc.Defect.CRASHES_TASKS) {
      fail(TaskFailure.Blame.PROGRAM, "this PC is broken");
    } else if (Code.fails(task.getProgram())
        && (code.kind() == Code.Kind.BROKEN || step == STEPS)
        && flip == BitFlip.NONE
        && name.getSplitsList().contains(0)) {
      fail(TaskFailure.Blame.PROGRAM, "the code is broken");
    } else if (step < STEPS) {
      after(done.getTimes().getRunMillis() / STEPS, () -> compute(step + 1));
    } else if (flip.failure().isPresent()) {
      done.getResultBuilder().setFailure(flip.failure().orElseThrow());
      close("fails", done);
    } else {
      var engine = new ModelEngine(flip.distort(task), office.contents, loop.random());
      TaskOutput output =
          task.hasReduce()
              ? engine.reduce(name.getRange() - order.getBand().getFirstRange(), pieces)
              : engine.map(name.getCheck());
      done.getResultBuilder().setOutput(output).setHermeticFailure(hermeticFailure);
      stage = Stage.STORING;
      ticket.computed();
      store(OutputPlace.of(order, output, pc.info.getContact().getFloor()));
    }
  }

  private void store(List<OutputPlace> objects) {
    if (done.getStoredCount() == objects.size()) {
      close("finishes", done);
      return;
    }
    List<OutputPlace> left = objects.subList(done.getStoredCount(), objects.size());
    ticket.crossing(
        left.stream()
            .filter(OutputPlace::crosses)
            .mapToLong(each -> each.object().getSize())
            .sum());
    OutputPlace next = left.getFirst();
    new Writer(work.station, next.crosses() ? null : work.storage, next.object(), next.place())
        .store(
            stored -> {
              done.addStored(stored);
              after(0, () -> store(objects));
            },
            () -> after(RETRY_MILLIS, () -> store(objects)));
  }

  private void fail(TaskFailure.Blame blame, String message) {
    done.getResultBuilder().getFailureBuilder().setBlame(blame).setMessage(message);
    close("fails", done);
  }

  private void close(String how, AttemptDone.Builder result) {
    if (!over) {
      over = true;
      note(how);
      stopGathering.run();
      ticket.close(result);
    }
  }

  private void after(long millis, Runnable step) {
    loop.after(
        millis,
        () -> {
          if (!over) {
            step.run();
          }
        });
  }

  private void note(String verb) {
    office.trace.note(pc, verb, TrialLog.object(task.getAttempt()), "of job", task.getJob(), name);
  }
}
