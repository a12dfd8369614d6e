package org.deskfarm.lab.pc;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.deskfarm.core.transfer.ReadPlan;
import org.deskfarm.core.transfer.Resumption;
import org.deskfarm.core.transfer.SumPlan;
import org.deskfarm.format.parity.Galois;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Term;
import org.jspecify.annotations.Nullable;

/** Computes a recipe over GF(256) where the product's {@link SumPlan} says, as {@code Sum} does. */
final class ModelSum {
  private final Activity activity;
  private final ObjectRef object;
  private final Long2LongMap terms = new Long2LongOpenHashMap();
  private Recipe recipe;
  private long leastMillis;
  private boolean everyTermHere;

  /** The fetch that it is for, if it is no repair. */
  private final @Nullable ReadPlan reader;

  ModelSum(Activity activity, ObjectRef object, Recipe recipe, @Nullable ReadPlan reader) {
    this.reader = reader;
    this.activity = activity;
    this.object = object;
    this.recipe = recipe;
  }

  /** As {@code SharedSum}, if the order is for other peers' parity too. */
  ModelSum(Activity activity, Acquire order, long leastMillis) {
    this(activity, order.getObject(), order.getRecipe(), null);
    this.leastMillis = leastMillis;
    everyTermHere = order.getDeliveriesCount() > 0;
  }

  /** Tries all the recipe's holders. */
  void compute(LongConsumer summed, Consumer<HolderFailure> failed) {
    Recipe first = recipe;
    carryOn(
        reader == null ? null : reader.resumption(object.getId(), first),
        object.getSize(),
        () -> {
          long sum = with(recipe.getTermsList().stream().map(Term::getCoefficient).toList());
          Station here = activity.station;
          here.world.observer().summed(object.getId(), sum, here.name());
          summed.accept(sum);
        },
        failure -> {
          recipe = SumPlan.after(failure, first);
          if (recipe.equals(first)) {
            failed.accept(failure);
          } else {
            compute(summed, failed);
          }
        });
  }

  /** As {@code ResumedSum} does for a reader. */
  private void carryOn(
      @Nullable Resumption resumption,
      long length,
      Runnable summed,
      Consumer<HolderFailure> failed) {
    recipe = resumption == null ? recipe : resumption.recipe();
    Run attempt =
        resumption != null && recipe.getSparesCount() > 0
            ? new Race(length, resumption)
            : new Try(recipe.getTermsList(), length, resumption != null && resumption.hasty());
    attempt.run(
        summed,
        failure -> {
          if (resumption == null || !resumption.survives(failure)) {
            failed.accept(failure);
            return;
          }
          Runnable rest =
              () -> carryOn(resumption, Math.max(1, length - attempt.reached()), summed, failed);
          Runnable giveUp = () -> failed.accept(failure);
          Locate question = resumption.question();
          if (question == null) {
            rest.run();
          } else {
            activity.ask(
                StoreRequest.newBuilder().setLocate(question),
                reply -> (resumption.learn(reply.getLocations()) ? rest : giveUp).run(),
                giveUp);
          }
        });
  }

  /** Adds up the terms that have been read, with these coefficients. */
  long with(List<Integer> coefficients) {
    long sum = 0;
    for (int i = 0; i < coefficients.size(); i++) {
      long term = terms.get(recipe.getTerms(i).getObject().getId());
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        sum ^= (long) Galois.multiply(coefficients.get(i), (int) (term >>> shift) & 0xff) << shift;
      }
    }
    return sum;
  }

  private interface Run {
    void run(Runnable summed, Consumer<HolderFailure> failed);

    /** The bytes that it had given when it failed. */
    long reached();
  }

  /** As {@code BlockRace}, but the same blocks give every stretch. */
  private final class Race implements Run {
    private final long length;
    private final Resumption resumption;
    private final List<Term> arrived = new ArrayList<>();
    private final List<Try> running = new ArrayList<>();
    private long reached;

    Race(long length, Resumption resumption) {
      this.length = length;
      this.resumption = resumption;
    }

    @Override
    public void run(Runnable summed, Consumer<HolderFailure> failed) {
      int width = recipe.getTermsCount();
      for (Term term : SumPlan.runners(recipe)) {
        running.add(new Try(List.of(term), length, true));
      }
      for (Try runner : List.copyOf(running)) {
        runner.run(
            () -> {
              if (running.remove(runner)
                  && arrived.addAll(runner.wanted)
                  && arrived.size() == width) {
                end();
                decode();
                summed.run();
              }
            },
            failure -> {
              if (!running.remove(runner)) {
                return;
              } else if (arrived.size() + running.size() >= width) {
                resumption.doesWithout(failure);
              } else {
                end();

                failed.accept(failure);
              }
            });
      }
    }

    @Override
    public long reached() {
      return reached;
    }

    private void end() {
      running.forEach(runner -> runner.transfer.cancel());
      reached = running.stream().mapToLong(Try::reached).min().orElse(0);
      running.clear();
    }

    private void decode() {
      int[] coefficients = SumPlan.coefficients(recipe, arrived);
      var decoded = Recipe.newBuilder();
      for (int i = 0; i < coefficients.length; i++) {
        decoded.addTerms(arrived.get(i).toBuilder().setCoefficient(coefficients[i]));
      }
      recipe = decoded.build();
    }
  }

  private final class Try implements Run {
    private final List<Term> wanted;
    private final ModelTransfer transfer = new ModelTransfer(activity);
    private final long length;
    private final boolean hasty;
    private @Nullable HolderFailure failure;

    Try(List<Term> wanted, long length, boolean hasty) {
      this.wanted = wanted;
      this.hasty = hasty;
      this.length = length;
    }

    @Override
    public long reached() {
      return transfer.endedWith;
    }

    @Override
    public void run(Runnable summed, Consumer<HolderFailure> failed) {
      Station here = activity.station;
      LongList own = new LongArrayList();
      open(here, wanted, own, everyTermHere);
      HolderFailure atOnce = failure;
      if (atOnce != null) {
        activity.after(1, () -> failed.accept(atOnce));
        return;
      }
      transfer.start(
          length,
          leastMillis,
          broken -> {
            if (broken != null) {
              broken.from.chooser.suspect(broken.peer);
              failure = failure(broken.peer, 0);
            } else if (here.storage != null) {
              read(here.storage, own);
            }
            if (failure == null) {
              summed.run();
            } else {
              failed.accept(failure);
            }
          });
    }

    /** Has a process add up some terms. It puts those that it holds itself in {@code own}. */
    private void open(Station adder, List<Term> addends, LongList own, boolean oneByOne) {
      List<Term> elsewhere = new ArrayList<>();
      for (Term term : addends) {
        long id = term.getObject().getId();
        if (adder.pc != null && adder.pc.disk.holds(id)) {
          own.add(id);
          transfer.route.readDisk(adder, adder.pc.disk.size(id));
          continue;
        }
        elsewhere.add(SumPlan.without(adder.name(), term));
        if (elsewhere.getLast().getHoldersCount() == 0) {
          failure = failure(adder.name(), id);
          return;
        }
      }
      for (List<Term> some :
          oneByOne ? elsewhere.stream().map(List::of).toList() : List.of(elsewhere)) {
        if (!some.isEmpty()) {
          SumPlan.shares(adder.chooser, some, hasty)
              .forEach((peer, share) -> ask(adder, peer, share));
        }
      }
    }

    private void ask(Station adder, Contact peer, List<Term> share) {
      LongList theirs = new LongArrayList(1);
      ModelTransfer.Hop hop = transfer.open(adder, peer, false, holder -> read(holder, theirs));
      hop.receives(length);
      if (hop.to != null) {
        open(hop.to, share, theirs, false);
      }
    }

    private boolean read(ModelStorage holder, LongList objects) {
      for (long id : objects) {
        Optional<Long> bytes = holder.read(id);
        if (bytes.isEmpty()) {
          failure = failure(holder.identity.getPeer(), id);
          return false;
        }
        terms.put(id, (long) bytes.get());
      }
      return true;
    }
  }

  private static HolderFailure failure(String peer, long object) {
    return HolderFailure.newBuilder().setPeer(peer).setObject(object).build();
  }
}
