package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskOutput;
import org.jspecify.annotations.Nullable;

/** A modelled map, or a task that samples keys. */
final class ModelledMap extends TaskRun {
  private static final int FETCH_TRIES = 3;

  /** A batch ends once it uses so many disks and links, as a few rebuilds do. */
  private static final int MOST_RESOURCES = 320;

  private static final long SAMPLED_BYTES_PER_SPLIT = 1_000_000;

  private final LongList lacking = new LongArrayList();
  private final Map<Long, Recipe> recipes = new HashMap<>();
  private final ClaimKeys.@Nullable Shares shares;
  private long inputBytes;
  private long localBytes;
  private long orphanBytes;
  private int tries;

  /** A real peer keeps the chunks that have arrived, so failures make the batches smaller. */
  private int atOnce = 64;

  ModelledMap(PcWork work, StartAttempt order, TaskSlots.Ticket ticket) {
    super(work, order, ticket);
    boolean sample = order.getName().getSample();
    shares = sample ? null : site.shares(order.getTask());
    for (Split split : order.getTask().getMap().getSplitsList()) {
      Chunk chunk = split.getChunks(0);
      long bytes = chunk.getLength() / split.getSlices();
      bytes =
          sample && !order.getName().getCheck() ? Math.min(bytes, SAMPLED_BYTES_PER_SPLIT) : bytes;
      inputBytes += bytes;
      if (pc.holds(chunk.getObject().getId())) {
        localBytes += bytes;
      } else {
        lacking.add(chunk.getObject().getId());
      }
    }
    for (Location location : order.getRecipes().getLocationsList()) {
      recipes.put(location.getObject().getId(), location.getRecipe());
    }
  }

  @Override
  void fetch() {
    if (lacking.isEmpty()) {
      queue();
    } else if (tries++ == FETCH_TRIES) {
      giveUp();
    } else {
      var locate =
          Locate.newBuilder().addAllObjects(lacking.subList(0, Math.min(lacking.size(), atOnce)));
      ask(StoreRequest.newBuilder().setLocate(locate), r -> fetch(r.getLocations()), this::fetch);
    }
  }

  /** A chunk that no present PC had is kept where it was rebuilt. */
  private void fetch(Locations found) {
    Runnable again =
        () -> {
          atOnce = Math.max(1, atOnce / 4);
          process.later(whileRunning(this::fetch));
        };
    var reading = new Reading(site, pc);
    List<ObjectRef> orphans = new ArrayList<>();
    double bytes = 0;
    List<Long> batch = new ArrayList<>();
    for (Location location : found.getLocationsList()) {
      if (reading.demand.amounts.size() > MOST_RESOURCES) {
        break;
      }
      ObjectRef object = location.getObject();
      Recipe recipe = recipes.remove(object.getId());
      List<Contact> holders = location.getPresentList().stream().map(found::getPeers).toList();
      if (!(recipe != null && reading.rebuild(recipe))
          && !reading.copy(object, holders)
          && !reading.rebuild(location.getRecipe())) {
        again.run();
        return;
      } else if (holders.isEmpty()) {
        orphans.add(object);
        reading.demand.add(pc.disk, (double) object.getSize());
      }
      bytes += (double) object.getSize();
      batch.add(object.getId());
    }
    transfer(
        reading.demand,
        bytes,
        false,
        () -> {
          orphans.forEach(pc::acquire);
          orphanBytes +=
              (long) (orphans.stream().mapToLong(ObjectRef::getSize).sum() / RiskCosts.STORED);
          lacking.removeElements(0, batch.size());
          tries = 0;
          fetch();
        },
        again);
  }

  @Override
  double cost(ResourceDemand demand) {
    demand.add(pc.disk, localBytes * RiskCosts.STORED);
    double kept = shares == null ? 1 : bands().stream().mapToDouble(shares::of).sum();
    return work.warmUp((double) inputBytes) + site.costs.mapping((double) inputBytes, kept);
  }

  @Override
  TaskOutput output() {
    Task task = order.getTask();
    long emitted = (long) (inputBytes * RiskCosts.SHUFFLED);
    var output = TaskOutput.newBuilder();
    if (order.getName().getCheck()) {
      return output.addSplitHashes(ObjectIds.hash(order.getName().getSplits(0))).build();
    } else if (shares == null) {
      int keys = task.getMap().getSampleKeys();
      output
          .getSampleBuilder()
          .setInputBytes(inputBytes)
          .setEmittedBytes(emitted)
          .addAllKeys(site.keys.sample(keys, task.getReducers(), process.loop.random()));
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
        for (int range = 0; range < band.getRanges(); range++) {
          double share = shares.ofRange().getDouble(band.getFirstRange() + range);
          run.addSectionBytes((long) (emitted * share / runs));
        }
      }
    }
    return output.setEmittedBytes(emitted).build();
  }

  @Override
  void ended(boolean succeeded) {
    if (succeeded && shares != null && order.getPriority() == 0) {
      site.localInputBytes += localBytes;
      site.heldInputBytes += inputBytes - orphanBytes;
    }
  }

  private List<Band> bands() {
    return order.getTask().getMap().getBandsList();
  }
}
