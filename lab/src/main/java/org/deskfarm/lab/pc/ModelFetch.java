package org.deskfarm.lab.pc;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.deskfarm.core.transfer.ReadPlan;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreRequest;
import org.jspecify.annotations.Nullable;

/** Carries out the product's {@link ReadPlan} on modelled streams, as {@code Fetch} does. */
public final class ModelFetch {
  private final Activity activity;
  private final @Nullable ModelStorage local;
  private final ReadPlan plan;
  private final Turns reads = new Turns(ReadPlan.MOST_READS_AT_ONCE);
  private final Turns rebuilds = new Turns(ReadPlan.MOST_REBUILDS_AT_ONCE);
  private final Consumer<List<Long>> done;

  private ModelFetch(Activity activity, Collection<Long> objects, Consumer<List<Long>> done) {
    this.activity = activity;
    this.done = done;
    ModelStorage own = activity.station.storage;
    local = own;
    plan =
        new ReadPlan(
            activity.station.chooser,
            objects.stream().filter(id -> own == null || own.read(id).isEmpty()).toList());
  }

  /** {@code done} gets the objects that could not be had. */
  public static void fetch(Station reader, Collection<Long> objects, Consumer<List<Long>> done) {
    fetch(new Activity(reader), objects, Locations.getDefaultInstance(), done);
  }

  static void fetch(
      Activity activity, Collection<Long> objects, Locations known, Consumer<List<Long>> done) {
    new ModelFetch(activity, objects, done).use(known);
  }

  private void use(Locations locations) {
    Turns.together(
        plan.reads(locations),
        this::read,
        () ->
            Turns.together(
                plan.rebuilds(),
                (each, then) -> rebuilds.take(ended -> rebuild(each, ended), then),
                this::locate));
  }

  private void locate() {
    Locate question = plan.nextQuestion();
    Runnable end = () -> done.accept(plan.missing());
    if (question == null) {
      end.run();
    } else {
      activity.ask(
          StoreRequest.newBuilder().setLocate(question), reply -> use(reply.getLocations()), end);
    }
  }

  private void read(ReadPlan.Share share, Runnable then) {
    reads.take(
        ended -> readFromHolder(share, ended),
        () -> Turns.together(plan.after(share), this::read, then));
  }

  private void readFromHolder(ReadPlan.Share share, Runnable ended) {
    if (!plan.isWorthReading(share)) {
      ended.run();
      return;
    }
    List<Long> found = new ArrayList<>();
    Predicate<ModelStorage> serve =
        holder -> {
          share.objects().stream().filter(id -> holder.read(id).isPresent()).forEach(found::add);
          return true;
        };
    ModelPc holder = activity.station.world.at(share.holder());
    long bytes = holder == null ? 0 : share.objects().stream().mapToLong(holder.disk::size).sum();
    var transfer = new ModelTransfer(activity);
    transfer.open(activity.station, share.holder(), share.hasty(), serve).reads(bytes);
    transfer.start(
        bytes,
        0,
        broken -> {
          if (broken == null) {
            found.forEach(plan::arrived);
            plan.answered(share);
          } else {
            plan.broke(share);
          }
          ended.run();
        });
  }

  /** A peer keeps what it has rebuilt. */
  private void rebuild(Location location, Runnable ended) {
    ObjectRef object = location.getObject();
    new ModelSum(activity, object, location.getRecipe(), plan)
        .compute(
            bytes -> {
              plan.arrived(object.getId());
              if (local != null && local.write(object, bytes)) {
                local.announce(object.getId());
              }
              ended.run();
            },
            failure -> {
              plan.termFailed(location.getRecipe(), failure);
              ended.run();
            });
  }
}
