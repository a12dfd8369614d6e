package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.node.Work;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.lab.office.Prices;
import org.deskfarm.lab.office.Scenario;

/** A modelled peer's attempts and gatherings. */
final class PcWork implements Work {
  private record Place(long job, int band) {}

  final PeerProcess process;

  private final Map<Long, TaskRun> attempts = new HashMap<>();
  private final Map<Place, Home> homes = new LinkedHashMap<>();
  private boolean hasWorker;
  private double inputBytes;

  PcWork(PeerProcess process) {
    this.process = process;
    Scenario.Start start = process.site.scenario.job().start();
    hasWorker = start != Scenario.Start.COLD;
    inputBytes = start == Scenario.Start.WARM ? Double.MAX_VALUE : 0;
  }

  @Override
  public void start(StartAttempt order, TaskSlots.Ticket ticket) {
    TaskRun attempt =
        order.getTask().hasMap()
            ? new ModelledMap(this, order, ticket)
            : new ModelledReduce(this, order, ticket);
    attempts.put(order.getTask().getAttempt(), attempt);
    process.loop.execute(attempt::start);
  }

  @Override
  public void stop(long attempt) {
    process.loop.execute(requireNonNull(attempts.remove(attempt))::giveUp);
  }

  @Override
  public void gather(Gather order) {
    for (Band band : order.getBandsList()) {
      List<Integer> ranges = KeyRanges.within(band, order.getRangesList());
      if (!ranges.isEmpty() || homes.containsKey(new Place(order.getJob(), band.getNumber()))) {
        home(order.getJob(), band).order(ranges);
      }
    }
  }

  @Override
  public void forget(long job) {
    for (Place place : List.copyOf(homes.keySet())) {
      if (place.job == job) {
        requireNonNull(homes.remove(place)).close();
      }
    }
  }

  Home home(long job, Band band) {
    return homes.computeIfAbsent(
        new Place(job, band.getNumber()), _ -> new Home(process, job, band));
  }

  /** The CPU seconds that a task with this much input loses to a new worker and to cold code. */
  double warmUp(double bytes) {
    double seconds = Prices.warming(inputBytes + bytes) - Prices.warming(inputBytes);
    seconds += hasWorker ? 0 : Prices.WORKER;
    hasWorker = true;
    inputBytes += bytes;
    return process.site.costs.fixed(seconds);
  }
}
