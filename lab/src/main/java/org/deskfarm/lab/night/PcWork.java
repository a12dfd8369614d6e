package org.deskfarm.lab.night;

import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.lab.office.Prices;
import org.deskfarm.lab.office.Scenario;
import org.deskfarm.lab.pc.ModelTasks;
import org.deskfarm.lab.pc.Station;

/** A peer's tasks of the risk job. */
final class PcWork extends ModelTasks<Home> {
  final Site site;
  final Station station;

  private boolean hasWorker;
  private double inputBytes;

  PcWork(Site site, Station station, Scenario.Start start) {
    super(station.loop, station.chooser);
    this.site = site;
    this.station = station;

    hasWorker = start != Scenario.Start.COLD;
    inputBytes = start == Scenario.Start.WARM ? Double.MAX_VALUE : 0;
  }

  /** The CPU seconds that a task with this much input loses to a new worker and to cold code. */
  double warmUp(double bytes) {
    double seconds = Prices.warming(inputBytes + bytes) - Prices.warming(inputBytes);
    seconds += hasWorker ? 0 : Prices.WORKER;
    hasWorker = true;
    inputBytes += bytes;
    return site.costs.fixed(seconds);
  }

  @Override
  protected TaskRun newAttempt(StartAttempt order, TaskSlots.Ticket ticket) {
    return order.getTask().hasMap()
        ? new ModelledMap(this, order, ticket)
        : order.getTask().getReduce().getMerges()
            ? new ModelledMerge(this, order, ticket)
            : new ModelledReduce(this, order, ticket);
  }

  @Override
  public void keep(ListPages pages) {
    site.stream(pages.getName().getJob(), pages.getName().getBand()).learn(pages);
  }

  @Override
  protected Home newGatherer(long job, Band band) {
    return new Home(site, station, job, band);
  }
}
