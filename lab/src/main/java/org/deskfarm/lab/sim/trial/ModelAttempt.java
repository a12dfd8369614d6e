package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.pc.AttemptSteps;
import org.deskfarm.lab.sim.VirtualLoop;

/** An attempt that computes on numbered records, and fails as its code or its PC makes it. */
final class ModelAttempt extends AttemptSteps {
  private static final int STEPS = 4;
  private static final int SAMPLE_SPEEDUP = 10;

  final Pc pc;
  final Task task;
  final TaskName name;
  final long startedAt;
  final boolean leased;
  BitFlip flip;

  /** How many times longer than its PC's others it computes. */
  int slowness = 1;

  /** It uses no core. */
  boolean waits;

  boolean lacksInterpreter;

  /** How the attempt failed while it was hermetic, if it did. */
  String hermeticFailure = "";

  private final ModelWork work;
  private final Office office;
  private final VirtualLoop loop;
  private final Code code;
  private final StartAttempt order;
  private List<FetchPlanner.Want> pieces = List.of();
  private Runnable stopGathering = () -> {};
  private LongSupplier gatheredBytes = () -> 0;
  private long stepMillis;

  ModelAttempt(ModelWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work.station, ticket);
    this.work = work;
    pc = work.pc;
    office = work.office;
    loop = work.station.loop;
    task = order.getTask();
    name = order.getName();
    code = Code.of(task.getProgram());
    this.order = order;
    startedAt = office.now();
    leased = order.getLeaseWindow() > 0;
    flip = pc.defect == Pc.Defect.BAD_MEMORY ? BitFlip.draw(loop.random()) : BitFlip.NONE;
  }

  /** Whether its task had been finished before. */
  boolean isRerun() {
    return order.getReplaces() != 0;
  }

  /** Whether its code, or its PC, made it fail. */
  boolean failed() {
    return done.getResult().hasFailure();
  }

  @Override
  protected void getInput() {
    note("starts");
    Stream<Chunk> chunks =
        Stream.concat(
            task.getShippedList().stream().flatMap(f -> f.getManifest().getChunksList().stream()),
            task.getMap().getSplitsList().stream().flatMap(s -> s.getChunksList().stream()));
    List<Long> objects = new ArrayList<>(Books.objects(chunks));
    task.getReduce().getBaseList().forEach(run -> objects.add(run.getObject().getId()));
    fetch(objects, order.getRecipes(), order.hasBand() ? this::gather : this::queue);
  }

  @Override
  protected long gatheredBytes() {
    return gatheredBytes.getAsLong();
  }

  @Override
  protected void ended(AttemptDone.Builder result) {
    note(!result.hasResult() ? "gives up" : result.getResult().hasOutput() ? "finishes" : "fails");
    stopGathering.run();
  }

  private void gather() {
    ModelGathering gathering = work.gatherer(task.getJob(), order.getBand());
    stopGathering =
        gathering.await(
            name.getRange(),
            whole -> {
              pieces = whole;
              queue();
            });
    gatheredBytes = gathering::fetchedBytes;
  }

  @Override
  protected void compute() {
    if (code.taskMillis() > pc.longestTaskMillis) {
      after(1, () -> fail(TaskFailure.Blame.HOST, "this PC has no interpreter"));
      return;
    }
    int items = task.getProgram().getShares() > 0 ? name.getSplitsCount() : 1;
    int factor = items * slowness * (pc.defect == Pc.Defect.CRAWLS ? 50 : pc.slowness);
    long millis =
        factor
            * (code.taskMillis() / 2 + loop.random().nextLong(code.taskMillis()))
            / (name.getSample() ? SAMPLE_SPEEDUP : 1);
    stepMillis = millis / STEPS;
    after(stepMillis, () -> compute(1));
  }

  private void compute(int step) {
    ticket.waiting(waits);
    ticket.progress((double) step / STEPS, "");
    if (lacksInterpreter || pc.defect == Pc.Defect.LACKS_INTERPRETER) {
      fail(TaskFailure.Blame.HOST, "this PC has no interpreter");
    } else if (pc.defect == Pc.Defect.CRASHES_TASKS || pc.lockedOut.test(name)) {
      fail(TaskFailure.Blame.PROGRAM, "this PC is broken");
    } else if (pc.losesOwnObjects) {
      done.getResultBuilder()
          .getFailureBuilder()
          .setDamagedObject(task.getAttempt() + ObjectIds.PER_ATTEMPT / 2);
      fail(TaskFailure.Blame.NOBODY, "its own run is damaged");
    } else if (Code.fails(task.getProgram())
        && (code.kind() == Code.Kind.BROKEN || step == STEPS)
        && flip == BitFlip.NONE
        && name.getSplitsList().contains(task.getProgram().getShares() * 3 / 4)) {
      fail(TaskFailure.Blame.PROGRAM, "the code is broken");
    } else if (step == STEPS && ModelQuery.overflows(task, loop.random())) {
      done.getResultBuilder().getFailureBuilder().setGoStepwise(true);
      fail(TaskFailure.Blame.INPUT, "a step doesn't fit");
    } else if (step < STEPS) {
      after(stepMillis, () -> compute(step + 1));
    } else if (flip.failure().isPresent()) {
      done.getResultBuilder().setFailure(flip.failure().orElseThrow());
      close(done);
    } else {
      var engine = new ModelEngine(flip.distort(task), office.contents, loop.random());
      TaskOutput output =
          task.hasReduce()
              ? engine.reduce(name.getRange() - order.getBand().getFirstRange(), pieces)
              : engine.map(name.getCheck());
      done.getResultBuilder()
          .setHermeticFailure(hermeticFailure)
          .addAllDoubts(pc.doubts.apply(name));
      store(
          order,
          output.toBuilder()
              .addAllFiles(engine.keptFiles())
              .setOutputRecords(output.getOutputRecords() + pc.extraRecords.applyAsInt(name))
              .build());
    }
  }

  private void fail(TaskFailure.Blame blame, String message) {
    done.getResultBuilder().getFailureBuilder().setBlame(blame).setMessage(message);
    close(done);
  }

  private void note(String verb) {
    office.trace.note(pc, verb, TrialLog.object(task.getAttempt()), "of job", task.getJob(), name);
  }
}
