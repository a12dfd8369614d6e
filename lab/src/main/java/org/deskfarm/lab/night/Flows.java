package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.deskfarm.lab.sim.Timeline;

/**
 * Work in progress, as fluids. In each step, every resource is shared max-min fairly between the
 * flows that use it, and a flow advances as fast as its scarcest resource lets it.
 */
final class Flows {
  static final long STEP_MILLIS = 100;

  private static final double STEP_SECONDS = STEP_MILLIS / 1_000.0;

  /** Each step starts from the shares of the last one, so a few rounds are enough. */
  private static final int ROUNDS = 3;

  private static final double FULL = 0.98;
  private static final double ROUNDING = 1e-9;

  static final class Flow {
    private final Resource[] resources;
    private final double[] amounts;
    private final double fastest;
    private final Runnable finished;
    private final Runnable failed;
    private BooleanSupplier waits = () -> false;
    private boolean stalled;
    private double left = 1;
    private double rate;
    private boolean over;

    private Flow(ResourceDemand demand, Runnable finished, Runnable failed) {
      resources = demand.amounts.keySet().toArray(Resource[]::new);
      amounts = demand.amounts.values().toDoubleArray();
      fastest = 1 / demand.leastSeconds;
      this.finished = finished;
      this.failed = failed;
    }

    /** From 0 to 1. */
    double progress() {
      return 1 - left;
    }

    /** For as long as this holds, a resource that is down only makes it stand still. */
    Flow waitingWhile(BooleanSupplier condition) {
      waits = condition;
      return this;
    }

    void cancel() {
      over = true;
    }
  }

  private final Timeline timeline;
  private final List<Flow> flows = new ArrayList<>();
  private final List<Resource> inUse = new ArrayList<>();

  Flows(Timeline timeline) {
    this.timeline = timeline;
    timeline.after(STEP_MILLIS, this::step);
  }

  /** It has {@code failed} if one of its resources goes down first. */
  Flow start(ResourceDemand demand, Runnable finished, Runnable failed) {
    var flow = new Flow(demand, finished, failed);
    flows.add(flow);
    return flow;
  }

  private void step() {
    enlist();
    for (int round = 0; round < ROUNDS; round++) {
      inUse.forEach(Flows::adjustLevel);
      flows.forEach(Flows::takeShare);
    }
    for (Resource resource : inUse) {
      resource.full = resource.load >= FULL * resource.capacity;
      resource.fullMillis += resource.full ? STEP_MILLIS : 0;
    }
    flows.forEach(this::advance);
    timeline.after(STEP_MILLIS, this::step);
  }

  private void enlist() {
    for (Resource resource : inUse) {
      resource.users = 0;
      resource.full = false;
    }
    inUse.clear();
    flows.removeIf(flow -> flow.over);
    for (Flow flow : flows) {
      flow.stalled = false;
      for (Resource resource : flow.resources) {
        if (resource.users++ == 0) {
          inUse.add(resource);
        }
        flow.stalled |= resource.down;
      }
      if (flow.stalled && !flow.waits.getAsBoolean()) {
        end(flow, flow.failed);
      }
    }
  }

  /** By a factor, and not by what is left over, which swings wildly where flows are many. */
  private static void adjustLevel(Resource resource) {
    double level = resource.load == 0 ? 0 : resource.largestUse * resource.capacity / resource.load;
    resource.level = Math.clamp(level, resource.capacity / resource.users, resource.capacity);
    resource.load = 0;
    resource.largestUse = 0;
  }

  private static void takeShare(Flow flow) {
    double rate = flow.stalled ? 0 : Math.min(flow.fastest, flow.left / STEP_SECONDS);
    for (int i = 0; i < flow.resources.length; i++) {
      if (rate * flow.amounts[i] > flow.resources[i].level) {
        rate = flow.resources[i].level / flow.amounts[i];
      }
    }
    for (int i = 0; i < flow.resources.length; i++) {
      Resource resource = flow.resources[i];
      double use = rate * flow.amounts[i];
      resource.load += use;
      resource.largestUse = use > resource.largestUse ? use : resource.largestUse;
    }
    flow.rate = rate;
  }

  /** The shares are approximate, so a flow is slowed by as much as any resource is overbooked. */
  private void advance(Flow flow) {
    double scale = 1;
    for (Resource resource : flow.resources) {
      if (resource.load * scale > resource.capacity) {
        scale = resource.capacity / resource.load;
      }
    }
    double part = flow.rate * scale * STEP_SECONDS;
    for (int i = 0; i < flow.resources.length; i++) {
      flow.resources[i].carried += part * flow.amounts[i];
    }
    flow.left -= part;
    if (flow.left < ROUNDING) {
      end(flow, flow.finished);
    }
  }

  private void end(Flow flow, Runnable outcome) {
    if (!flow.over) {
      flow.over = true;
      timeline.after(0, outcome);
    }
  }
}
