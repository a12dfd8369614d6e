package org.deskfarm.lab.pc;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.transfer.WritePlan;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.WriteOutcome;

/** Carries out the product's {@link WritePlan} on modelled chains, as {@code Replicator} does. */
public final class ModelWrite {
  final Activity activity;

  private final Station station;
  private final ObjectRef object;
  private final Place wish;
  private Runnable abandon = () -> {};
  private List<Copy> made = List.of();

  /** The writer's own copy goes to its disk while the next chain runs. */
  private boolean ownCopyUnsynced;

  public ModelWrite(Station station, ObjectRef object, Place wish) {
    this.station = station;
    this.object = object;
    this.wish = wish;
    activity = new Activity(station);
  }

  /** After a refusal it may be called again, and goes on from the copies that it has. */
  public void store(Consumer<StoredObject> stored, Runnable refused) {
    var plan = new WritePlan(station.chooser, object, wish, made);
    abandon = plan::abandon;
    if (station.storage != null && plan.beginsHere()) {
      keepHere(plan, station.storage);
    }
    new Tries(plan, stored, refused).next();
  }

  private void keepHere(WritePlan plan, ModelStorage own) {
    plan.keptHere(writeTo(own));
    ownCopyUnsynced = true;
  }

  void interrupt() {
    activity.interrupt();
    abandon.run();
  }

  private WriteOutcome writeTo(ModelStorage target) {
    return target.write(object)
        ? WriteOutcome.newBuilder().addCopies(target.identity).build()
        : failure(target.identity.getPeer());
  }

  private static WriteOutcome failure(String peer) {
    return WriteOutcome.newBuilder().setFailure(HolderFailure.newBuilder().setPeer(peer)).build();
  }

  /** Each target passes the bytes on. If a stream breaks, those before it still get the rest. */
  private void chain(
      List<Contact> targets, boolean hasty, long bytes, Consumer<WriteOutcome> done) {
    if (targets.isEmpty()) {
      done.accept(WriteOutcome.getDefaultInstance());
      return;
    }
    var outcome = WriteOutcome.newBuilder();
    var transfer = new ModelTransfer(activity);
    List<ModelTransfer.Hop> hops = new ArrayList<>();
    for (Station from = station;
        from != null && hops.size() < targets.size();
        from = hops.getLast().to) {
      hops.add(
          transfer.open(
              from,
              targets.get(hops.size()),
              hasty,
              target -> !outcome.mergeFrom(writeTo(target)).hasFailure()));
      hops.getLast().writes(bytes);
    }
    if (ownCopyUnsynced) {
      ownCopyUnsynced = false;
      transfer.route.writeDisk(station, object.getSize());
    }
    transfer.start(
        bytes,
        0,
        broken -> {
          if (broken == null) {
            done.accept(outcome.build());
            return;
          }
          broken.from.chooser.complainOf(broken.peer);
          chain(
              targets.subList(0, hops.indexOf(broken)),
              hasty,
              bytes - transfer.movedBytes(),
              before -> done.accept(failure(broken.peer).toBuilder().mergeFrom(before).build()));
        });
  }

  private final class Tries {
    private final WritePlan plan;
    private final Consumer<StoredObject> stored;
    private final Runnable refused;

    Tries(WritePlan plan, Consumer<StoredObject> stored, Runnable refused) {
      this.plan = plan;
      this.stored = stored;
      this.refused = refused;
    }

    void next() {
      boolean lacksCopies;
      try {
        lacksCopies = plan.needsAnotherTry();
      } catch (Refused _) {
        giveUp();
        return;
      }
      List<Contact> known = lacksCopies ? plan.known(plan.holders()) : null;
      if (known != null) {
        send(new ArrayList<>(known));
      } else if (lacksCopies) {
        ask(plan.questions(plan.holders()));
      } else {
        stored.accept(plan.stored());
      }
    }

    private void ask(List<Place> questions) {
      if (questions.isEmpty()) {
        giveUp();
        return;
      }
      var place = questions.getFirst().toBuilder().setCount(1).setSize(object.getSize());
      activity.ask(
          StoreRequest.newBuilder().setPlace(place),
          reply -> send(new ArrayList<>(reply.getPlacements().getPlacements(0).getTargetsList())),
          () -> ask(questions.subList(1, questions.size())));
    }

    private void send(List<Contact> targets) {
      if (station.storage != null
          && targets.removeIf(each -> each.getName().equals(station.name()))) {
        keepHere(plan, station.storage);
      }
      chain(
          targets,
          plan.beginChain(targets),
          object.getSize(),
          outcome -> {
            plan.chainEnded(outcome);
            next();
          });
    }

    private void giveUp() {
      made = plan.stored().getCopiesList();
      refused.run();
    }
  }
}
