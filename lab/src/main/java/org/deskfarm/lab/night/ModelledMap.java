package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.jspecify.annotations.Nullable;

/** A modelled map, or a task that samples keys. */
final class ModelledMap extends TaskRun {
  private static final long SAMPLED_BYTES_PER_SPLIT = 1_000_000;

  private final LongList lacking = new LongArrayList();
  private final ClaimKeys.@Nullable Shares shares;
  private long inputBytes;
  private long localBytes;
  private long orphanBytes;
  private Locations recipes;

  ModelledMap(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work, order, ticket);
    boolean sample = order.getName().getSample();
    shares = sample ? null : site.shares(order.getTask(), ticket);
    for (Split split : order.getTask().getMap().getSplitsList()) {
      Chunk chunk = split.getChunks(0);
      long bytes = chunk.getLength() / split.getSlices();
      bytes =
          sample && !order.getName().getCheck() ? Math.min(bytes, SAMPLED_BYTES_PER_SPLIT) : bytes;
      inputBytes += bytes;
      if (pc.machineHolds(chunk.getObject().getId())) {
        localBytes += bytes;
      } else {
        lacking.add(chunk.getObject().getId());
      }
    }
    recipes = order.getRecipes();
  }

  @Override
  protected void getInput() {
    fetch(
        lacking,
        recipes,
        () -> {
          long rebuilt = lacking.longStream().filter(site.orphans::remove).count();
          orphanBytes = rebuilt * ChunkCutter.DEFAULT_CHUNK_SIZE;
          queue();
        });
    recipes = Locations.getDefaultInstance();
  }

  @Override
  double cost(ResourceDemand demand) {
    demand.add(pc.reads, localBytes * RiskCosts.STORED * RiskCosts.READ);
    double kept = shares == null ? 1 : bands().stream().mapToDouble(shares::of).sum();
    return work.warmUp((double) inputBytes) + site.costs.mapping((double) inputBytes, kept);
  }

  @Override
  TaskOutput output() {
    Task task = order.getTask();
    long emitted = (long) (inputBytes * site.costs.shuffled);
    var output = TaskOutput.newBuilder();
    if (order.getName().getCheck()) {
      return output.addSplitHashes(ObjectIds.hash(order.getName().getSplits(0))).build();
    } else if (shares == null) {
      int keys = task.getMap().getSampleKeys();
      output
          .getSampleBuilder()
          .setInputBytes(inputBytes)
          .setEmittedBytes(emitted)
          .addAllKeys(site.keys.sample(keys, task.getReducers(), station.loop.random()));
      return output.build();
    }
    order.getName().getSplitsList().forEach(split -> output.addSplitHashes(ObjectIds.hash(split)));
    for (Band band : bands()) {
      double bytes = emitted * shares.of(band);
      int runs = (int) Math.max(1, Math.ceil(bytes / RiskCosts.LARGEST_RUN_BYTES));
      for (int i = 0; i < runs; i++) {
        long id = task.getAttempt() + output.getRunsCount();
        MapOutput.Builder run = output.addRunsBuilder().setBand(band.getNumber());
        run.getObjectBuilder().setId(id).setSize((long) Math.ceil(bytes / runs));
        for (int range = 0; range < band.getRanges() && !order.getUnmeasured(); range++) {
          double share = shares.ofRange().getDouble(band.getFirstRange() + range);
          run.addSectionBytes((long) (emitted * share / runs));
        }
      }
    }
    return output.setEmittedBytes(emitted).build();
  }

  @Override
  protected void ended(AttemptDone.Builder result) {
    super.ended(result);
    if (result.hasResult() && shares != null && order.getPriority() == 0) {
      site.localInputBytes += localBytes;
      site.heldInputBytes += inputBytes - orphanBytes;
    }
  }

  private List<Band> bands() {
    return order.getTask().getMap().getBandsList();
  }
}
