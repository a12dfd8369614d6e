package org.deskfarm.lab.sim.trial;

import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.lab.pc.ModelTasks;
import org.deskfarm.lab.pc.Station;

/** A peer's tasks, which compute on numbered records. */
final class ModelWork extends ModelTasks<ModelGathering> {
  final Office office;
  final Pc pc;
  final Station station;

  ModelWork(Office office, Pc pc, Station station) {
    super(station.loop, station.chooser);
    this.office = office;
    this.pc = pc;
    this.station = station;
    office.works.put(pc.name(), this);
  }

  @Override
  protected ModelAttempt newAttempt(StartAttempt order, TaskSlots.Ticket ticket) {
    office.attempts.add(new ModelAttempt(this, ticket.withBoundaries(order), ticket));
    return office.attempts.getLast();
  }

  @Override
  protected ModelGathering newGatherer(long job, Band band) {
    return new ModelGathering(job, band, pc.info.getContact(), station, office);
  }
}
