package org.deskfarm.lab.night;

import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.GroupSummaries;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.office.Prices;

/** The modelled merge of a busy key, which writes one line. */
final class ModelledMerge extends TaskRun {
  /** Of a sealed line, and of a sealed summary. */
  static final int BYTES = 200;

  ModelledMerge(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work, order, ticket);
  }

  @Override
  protected void getInput() {
    after(0, this::queue);
  }

  @Override
  double cost(ResourceDemand demand) {
    return work.warmUp(BYTES) + site.costs.fixed(Prices.RANGE);
  }

  @Override
  TaskOutput output() {
    var output =
        TaskOutput.newBuilder()
            .setPiecesDigest(GroupSummaries.digest(order.getTask().getReduce().getSummariesList()));
    output
        .addChunksBuilder()
        .setLength(BYTES)
        .setLine(1)
        .getObjectBuilder()
        .setId(order.getTask().getAttempt())
        .setSize(BYTES);
    return output.build();
  }
}
