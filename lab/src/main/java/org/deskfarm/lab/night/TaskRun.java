package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.pc.AttemptSteps;
import org.jspecify.annotations.Nullable;

/** An attempt whose computing is a flow, at the risk job's costs. */
abstract class TaskRun extends AttemptSteps {
  final PcWork work;
  final Site site;
  final NightPc pc;
  final long begunAt;

  /** Without its splits, which would be most of the simulator's memory. */
  final StartAttempt order;

  private Flows.@Nullable Flow computing;
  private double cpuSeconds;

  TaskRun(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work.station, ticket);
    this.work = work;
    site = work.site;
    pc = NightPc.of(station);
    begunAt = site.timeline.millis();
    StartAttempt.Builder slim = order.toBuilder().clearRecipes();
    if (order.getTask().hasMap()) {
      slim.getTaskBuilder().getMapBuilder().clearSplits();
    }
    this.order = slim.build();
    site.attempts.add(this);
  }

  /** Adds what computing reads from disk, and returns the CPU seconds that it takes. */
  abstract double cost(ResourceDemand demand);

  abstract TaskOutput output();

  /** The CPU time that it has had. */
  final double computedSeconds() {
    return computing == null ? 0 : cpuSeconds * computing.progress();
  }

  @Override
  protected final void compute() {
    var demand = new ResourceDemand();
    double seconds = cost(demand);
    Runnable computed = () -> store(order, output());
    cpuSeconds = seconds;
    demand.add(pc.cores, seconds).add(pc.running, pc.running.equals(pc.cores) ? 0 : seconds);
    computing = site.run(station, demand.lasting(seconds), () -> after(0, computed));
  }

  @Override
  protected final void tellFraction() {
    ticket.progress(requireNonNull(computing).progress(), "");
  }

  @Override
  protected void ended(AttemptDone.Builder result) {
    site.attempts.remove(this);
    site.timesheet.ended(this, result);
    if (computing != null) {
      computing.cancel();
    }
  }
}
