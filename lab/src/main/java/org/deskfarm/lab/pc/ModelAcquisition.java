package org.deskfarm.lab.pc;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Delivery;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/** One order to get a copy, after {@code Acquisition}: from a source, or else by a recipe. */
final class ModelAcquisition {
  private final Station station;
  private final ModelStorage local;
  private final Acquire order;
  private final ObjectRef object;
  private final Activity activity;
  private final long pacedMillis;
  private @Nullable Runnable ended;
  private boolean wanted = true;

  ModelAcquisition(Station station, ModelStorage local, Acquire order) {
    this.station = station;
    this.local = local;
    this.order = order;
    long size = order.getObject().getSize();
    object =
        order.getObject().toBuilder()
            .setSize(order.getParity() ? ObjectWriter.paritySize(size) : size)
            .build();
    activity = new Activity(station);
    pacedMillis = 1_000 * size / order.getBytesPerSecond();
  }

  boolean begun() {
    return ended != null;
  }

  /** The object is to be deleted, so this must not result in a copy of it. */
  void cancelIfOf(long deleted) {
    wanted &= object.getId() != deleted;
  }

  void run(Runnable then) {
    ended = then;
    if (wanted && local.read(object.getId()).isEmpty()) {
      copy(station.chooser.suspectsLast(order.getSourcesList()));
    } else {
      end();
    }
  }

  private void copy(List<Contact> sources) {
    if (sources.isEmpty()) {
      rebuild();
      return;
    }
    List<Optional<Long>> answer = new ArrayList<>();
    var transfer = new ModelTransfer(activity);
    transfer
        .open(station, sources.getFirst(), false, holder -> answer.add(holder.read(object.getId())))
        .reads(object.getSize());
    transfer.route.writeDisk(station, object.getSize());
    transfer.start(
        object.getSize(),
        pacedMillis,
        broken -> {
          if (broken != null) {
            station.chooser.complainOf(broken.peer);
          } else if (answer.getFirst().isPresent()) {
            keep(answer.getFirst().orElseThrow());
            return;
          }
          copy(sources.subList(1, sources.size()));
        });
  }

  private void rebuild() {
    if (!order.hasRecipe()) {
      end();
      return;
    }
    var sum = new ModelSum(activity, order, pacedMillis);
    sum.compute(
        bytes ->
            Turns.together(
                wanted ? order.getDeliveriesList() : List.<Delivery>of(),
                (delivery, done) ->
                    deliver(delivery, sum.with(delivery.getCoefficientsList()), done),
                () -> keep(bytes)),
        _ -> end());
  }

  private void deliver(Delivery delivery, long bytes, Runnable done) {
    ObjectRef parity = object.toBuilder().setId(delivery.getObject()).build();
    Predicate<ModelStorage> serve =
        target -> {
          if (target.write(parity, bytes)) {
            target.announce(parity.getId());
          }
          return true;
        };
    var transfer = new ModelTransfer(activity);
    transfer.open(station, delivery.getTarget(), false, serve).writes(parity.getSize());
    transfer.start(
        parity.getSize(),
        0,
        broken -> {
          if (broken != null) {
            station.chooser.complainOf(broken.peer);
          }
          done.run();
        });
  }

  private void keep(long bytes) {
    if (wanted) {
      local.write(object, bytes);
    }
    end();
  }

  private void end() {
    requireNonNull(ended).run();
  }
}
