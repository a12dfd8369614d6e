package org.deskfarm.lab.night;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.lab.office.Prices;

/** A modelled reduce. */
final class ModelledReduce extends TaskRun {
  private static final long OUTPUT_CHUNK_BYTES =
      (long) (ChunkCutter.DEFAULT_CHUNK_SIZE * RiskCosts.STORED);

  private final Home home;
  private double fetchedBaseBytes;
  private Home.Input input = new Home.Input(0, 0, 0, 0);
  private double foldedBytes;

  ModelledReduce(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work, order, ticket);
    home = work.gatherer(order.getTask().getJob(), order.getBand());
  }

  @Override
  protected void getInput() {
    List<ObjectRef> lacking =
        base().map(MapOutput::getObject).filter(run -> !pc.disk.holds(run.getId())).toList();
    fetchedBaseBytes = (double) lacking.stream().mapToLong(ObjectRef::getSize).sum();
    fetch(
        lacking.stream().map(ObjectRef::getId).toList(),
        Locations.getDefaultInstance(),
        this::gather);
  }

  private void gather() {
    home.await(
        order.getTask().getAttempt(),
        order.getName().getRange(),
        whole -> {
          input = whole;
          foldedBytes = folds() ? Math.max(0, input.bytes() - apartBytes()) : 0;
          queue();
        });
  }

  @Override
  protected long gatheredBytes() {
    return (long) home.fetchedBytes();
  }

  @Override
  double cost(ResourceDemand demand) {
    demand.add(
        pc.reads,
        input.bytes() * RiskCosts.uncached(home.spilledBytes()) / Math.max(1, home.fetchedBytes()));
    demand.add(pc.reads, baseBytes() + RiskCosts.uncached(fetchedBaseBytes));
    double folding = folds() ? site.costs.folding(foldedBytes + baseBytes()) : 0;
    return work.warmUp((input.bytes() + baseBytes()) / site.costs.shuffled)
        + folding
        + site.costs.reducing(input.bytes() - foldedBytes)
        + site.costs.reducingBase(
            newBaseBytes(), site.shares(order.getTask().getJob()).busy(order.getName().getRange()))
        + site.costs.fixed(Prices.RANGE + Prices.PIECE * input.pieces());
  }

  @Override
  TaskOutput output() {
    var output =
        TaskOutput.newBuilder()
            .setPiecesDigest(input.digest() + base().mapToLong(MapOutput::getDigest).sum());
    if (folds()) {
      addFold(output);
    }
    for (ByteString group : order.getTask().getReduce().getSplitGroupsList()) {
      output
          .addSummariesBuilder()
          .setGroup(group)
          .setDigest(order.getName().getRange())
          .setSealed(ByteString.copyFrom(new byte[ModelledMerge.BYTES]));
    }
    long bytes =
        (long)
            ((input.bytes() + baseBytes() / RiskCosts.FOLDED)
                / site.costs.shuffled
                * RiskCosts.OUTPUT);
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
  protected void ended(AttemptDone.Builder result) {
    super.ended(result);
    home.release(order.getTask().getAttempt());
  }

  private void addFold(TaskOutput.Builder output) {
    long direct =
        order.getTask().getReduce().getFold().getApartList().stream()
            .mapToLong(Long::longValue)
            .sum();
    TaskOutput.Builder fold =
        output.getFoldBuilder().setPiecesDigest(output.getPiecesDigest() - direct);
    // A fold has half of the memory to write with.
    int runs = (int) Math.max(1, Math.ceil(2 * newBaseBytes() / RiskCosts.LARGEST_RUN_BYTES));
    for (int i = 0; i < runs; i++) {
      long id = order.getTask().getAttempt() + ObjectIds.PER_ATTEMPT / 2 + i;
      fold.addRunsBuilder()
          .setDigest(ObjectIds.hash(id))
          .getObjectBuilder()
          .setId(id)
          .setSize(1 + (long) (newBaseBytes() / runs));
      direct += ObjectIds.hash(id);
    }
    output.setPiecesDigest(direct);
  }

  private boolean folds() {
    return order.getTask().getReduce().hasFold();
  }

  private Stream<MapOutput> base() {
    return order.getTask().getReduce().getBaseList().stream();
  }

  private double baseBytes() {
    return (double) base().mapToLong(run -> run.getObject().getSize()).sum();
  }

  private double apartBytes() {
    RunStream stream = site.stream(order.getTask().getJob(), order.getBand().getNumber());
    return input.share() * stream.bytesOf(order.getTask().getReduce().getFold().getApartList());
  }

  private double newBaseBytes() {
    return baseBytes() + foldedBytes * RiskCosts.FOLDED;
  }
}
