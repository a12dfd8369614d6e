package org.deskfarm.lab.night;

import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.office.Prices;

/** A modelled reduce. */
final class ReduceRun extends TaskRun {
  private static final long OUTPUT_CHUNK_BYTES =
      (long) (ChunkCutter.DEFAULT_CHUNK_SIZE * RiskCosts.STORED);

  private final Home home;
  private Home.Input input = new Home.Input(0, 0, 0);

  ReduceRun(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work, order, ticket);
    home = work.home(order.getTask().getJob(), order.getBand());
  }

  @Override
  void fetch() {
    home.await(
        order.getTask().getAttempt(),
        order.getName().getRange(),
        whole -> {
          input = whole;
          queue();
        });
  }

  @Override
  double gatheredBytes() {
    return home.fetchedBytes();
  }

  @Override
  double cost(Demand demand) {
    double cached = Math.min(1, RiskCosts.CACHED_BYTES / Math.max(1, home.fetchedBytes()));
    demand.add(pc.disk, input.bytes() * (1 - cached));
    return work.warmUp(input.bytes() / RiskCosts.SHUFFLED)
        + site.costs.reducing(input.bytes())
        + site.costs.fixed(Prices.RANGE + Prices.PIECE * input.pieces());
  }

  @Override
  TaskOutput output() {
    var output = TaskOutput.newBuilder().setPiecesDigest(input.digest());
    long bytes = (long) (input.bytes() / RiskCosts.SHUFFLED * RiskCosts.OUTPUT);
    long chunks = Math.ceilDiv(bytes, OUTPUT_CHUNK_BYTES);
    for (long i = 0; i < chunks; i++) {
      int length = (int) (bytes / RiskCosts.STORED / chunks);
      output
          .addChunksBuilder()
          .setOffset(i * length)
          .setLength(length)
          .setLine(1 + i)
          .getObjectBuilder()
          .setId(order.getTask().getAttempt() + i)
          .setSize(bytes / chunks);
    }
    return output.build();
  }

  @Override
  void ended(boolean succeeded) {
    home.release(order.getTask().getAttempt());
  }
}
