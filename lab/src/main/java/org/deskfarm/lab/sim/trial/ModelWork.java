package org.deskfarm.lab.sim.trial;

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

/** A peer's tasks, after {@code TaskHost}. */
final class ModelWork implements Work {
  final Pc pc;
  final Station station;
  final ModelStorage storage;
  private final Map<Long, ModelAttempt> attempts = new HashMap<>();
  private final Map<Long, Map<Band, ModelGathering>> gatherings = new HashMap<>();

  ModelWork(Pc pc, Station station, ModelStorage storage) {
    this.pc = pc;
    this.station = station;
    this.storage = storage;
  }

  @Override
  public void start(StartAttempt order, TaskSlots.Ticket ticket) {
    var attempt = new ModelAttempt(this, order, ticket);
    attempts.put(order.getTask().getAttempt(), attempt);
    station.office.attempts.add(attempt);
    station.loop.execute(attempt::start);
  }

  @Override
  public void stop(long id) {
    ModelAttempt attempt = attempts.remove(id);
    if (attempt != null) {
      station.loop.execute(attempt::giveUp);
    }
  }

  @Override
  public void gather(Gather order) {
    for (Band band : order.getBandsList()) {
      List<Integer> ranges = KeyRanges.within(band, order.getRangesList());
      if (!ranges.isEmpty()
          || gatherings.getOrDefault(order.getJob(), Map.of()).containsKey(band)) {
        gathering(order.getJob(), band).order(ranges);
      }
    }
  }

  @Override
  public void forget(long job) {
    gatherings.getOrDefault(job, Map.of()).values().forEach(ModelGathering::close);
    gatherings.remove(job);
  }

  ModelGathering gathering(long job, Band band) {
    return gatherings
        .computeIfAbsent(job, _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            band, _ -> new ModelGathering(job, band, pc.info.getContact(), station, storage));
  }
}
