package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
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

  private static final double ROUNDING = 1e-6;

  final class Flow {
    private final Runnable finished;
    private final Runnable failed;
    private BooleanSupplier waits = () -> false;
    private int row = flows.size();
    private double leftAtEnd;
    private boolean over;

    private Flow(Runnable finished, Runnable failed) {
      this.finished = finished;
      this.failed = failed;
    }

    /** From 0 to 1. */
    double progress() {
      return 1 - (over ? leftAtEnd : left[row]);
    }

    /** For as long as this holds, a resource that is down only makes it stand still. */
    Flow waitingWhile(BooleanSupplier condition) {
      waits = condition;
      return this;
    }

    void cancel() {
      if (!over) {
        over = true;
        leftAtEnd = left[row];
        live.clear(row);
        for (int need = starts[row]; need < starts[row + 1]; need++) {
          shares.users[resources[need]]--;
        }
      }
    }
  }

  private final Timeline timeline;
  private final FairShares shares = new FairShares();

  // By row, in arrays, since a step reads them all four times. Rates are parts of the whole flow.
  private final List<Flow> flows = new ArrayList<>();
  private final BitSet live = new BitSet();
  private double[] left = {};
  private float[] fastest = {};
  private float[] rates = {};

  // The flows' needs, end to end, and where each row's begin.
  private int[] starts = {0};
  private int[] resources = {};
  private float[] amounts = {};

  Flows(Timeline timeline) {
    this.timeline = timeline;
    timeline.after(STEP_MILLIS, this::step);
  }

  /** With so much to give in each second. */
  Resource newResource(double capacity) {
    return shares.add(capacity);
  }

  /** It has {@code failed} if one of its resources goes down first. */
  Flow start(ResourceDemand demand, Runnable finished, Runnable failed) {
    var flow = new Flow(finished, failed);
    flows.add(flow);
    live.set(flow.row);
    left = DoubleArrays.grow(left, flows.size());
    fastest = FloatArrays.grow(fastest, flows.size());
    rates = FloatArrays.grow(rates, flows.size());
    starts = IntArrays.grow(starts, flows.size() + 1);
    left[flow.row] = 1;
    fastest[flow.row] = (float) (1 / demand.leastSeconds);
    int needs = demand.resources.size();
    setNeeds(flow.row, demand.resources.elements(), demand.amounts.elements(), 0, needs);
    demand.resources.forEach(resource -> shares.users[resource]++);
    return flow;
  }

  private void setNeeds(int row, int[] someResources, float[] someAmounts, int from, int count) {
    starts[row + 1] = starts[row] + count;
    resources = IntArrays.grow(resources, starts[row + 1]);
    amounts = FloatArrays.grow(amounts, starts[row + 1]);
    System.arraycopy(someResources, from, resources, starts[row], count);
    System.arraycopy(someAmounts, from, amounts, starts[row], count);
  }

  private void step() {
    if (2 * live.cardinality() < flows.size()) {
      closeGaps();
    }
    int[] rows = live.stream().toArray();
    for (int round = 0; round < ROUNDS; round++) {
      shares.adjustLevels();
      for (int row : rows) {
        takeShare(row);
      }
    }
    shares.noteFull();
    for (int row : rows) {
      advance(row);
    }
    timeline.after(STEP_MILLIS, this::step);
  }

  private void closeGaps() {
    int to = 0;
    for (int row = live.nextSetBit(0); row >= 0; row = live.nextSetBit(row + 1), to++) {
      flows.set(to, flows.get(row));
      flows.get(to).row = to;
      left[to] = left[row];
      fastest[to] = fastest[row];
      setNeeds(to, resources, amounts, starts[row], starts[row + 1] - starts[row]);
    }
    flows.subList(to, flows.size()).clear();
    live.clear();
    live.set(0, to);
  }

  private void takeShare(int row) {
    int end = starts[row + 1];
    // Positive floats compare as their bits do, which takes a fifth of the instructions.
    int least = Float.floatToRawIntBits(Math.min(fastest[row], (float) (left[row] / STEP_SECONDS)));
    for (int need = starts[row]; need < end; need++) {
      float allowed = shares.level(resources[need]) / amounts[need];
      least = Math.min(least, Float.floatToRawIntBits(allowed));
    }
    float rate = Float.intBitsToFloat(least);
    for (int need = starts[row]; need < end; need++) {
      shares.book(resources[need], rate * amounts[need]);
    }
    rates[row] = rate;
  }

  /** The shares are approximate, so a flow is slowed by as much as any resource is overbooked. */
  private void advance(int row) {
    if (rates[row] == 0) {
      if (!flows.get(row).waits.getAsBoolean()) {
        end(row, flows.get(row).failed);
      }
      return;
    }
    int end = starts[row + 1];
    int most = Float.floatToRawIntBits(1);
    for (int need = starts[row]; need < end; need++) {
      most = Math.max(most, Float.floatToRawIntBits(shares.booked(resources[need])));
    }
    double part = rates[row] / Float.intBitsToFloat(most) * STEP_SECONDS;
    for (int need = starts[row]; need < end; need++) {
      shares.carried[resources[need]] += part * amounts[need];
    }
    left[row] -= part;
    if (left[row] < ROUNDING) {
      left[row] = 0;
      end(row, flows.get(row).finished);
    }
  }

  private void end(int row, Runnable outcome) {
    flows.get(row).cancel();
    timeline.after(0, outcome);
  }
}
