package org.deskfarm.lab.pc;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.node.Work;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.format.wire.StartAttempt;
import org.jspecify.annotations.Nullable;

/**
 * A modelled peer's attempts and gatherings, after {@code TaskHost}.
 *
 * @param <G> how the ranges of one band are gathered
 */
public abstract class ModelTasks<G extends ModelTasks.Gatherer> implements Work {
  /** One attempt. */
  public interface Running {
    void start();

    /** Closes its ticket, unless it has ended. */
    void giveUp();
  }

  /** Gathers one peer's ranges of one band. */
  public interface Gatherer {
    /** Names the ranges that the leader wants here. */
    void order(List<Integer> ranges);

    /** Comes just before the order that names the range. */
    default void copyFrom(int range, Contact home) {}

    void heard(RunListing news);

    void close();
  }

  private final Loop loop;
  private final PeerChooser chooser;
  private final Map<Long, Running> attempts = new HashMap<>();
  private final Map<Long, Map<Band, G>> gatherers = new HashMap<>();

  protected ModelTasks(Loop loop, PeerChooser chooser) {
    this.chooser = chooser;
    this.loop = loop;
  }

  protected abstract Running newAttempt(StartAttempt order, TaskSlots.Ticket ticket);

  protected abstract G newGatherer(long job, Band band);

  @Override
  public final void start(StartAttempt order, TaskSlots.Ticket ticket) {
    Running attempt = newAttempt(order, ticket);
    attempts.put(order.getTask().getAttempt(), attempt);
    loop.execute(attempt::start);
  }

  @Override
  public final void stop(long id) {
    Running attempt = attempts.remove(id);
    if (attempt != null) {
      loop.execute(attempt::giveUp);
    }
  }

  @Override
  public final void gather(Gather order) {
    for (Band band : order.getBandsList()) {
      List<Integer> ranges = KeyRanges.within(band, order.getRangesList());
      if (!ranges.isEmpty() || gatherers.getOrDefault(order.getJob(), Map.of()).containsKey(band)) {
        G gatherer = gatherer(order.getJob(), band);
        order.getSourcesList().stream()
            .filter(source -> ranges.contains(source.getRange()))
            .forEach(source -> gatherer.copyFrom(source.getRange(), source.getHome()));
        gatherer.order(ranges);
      }
    }
  }

  @Override
  public final void listed(RunListing news) {
    gatherer(news.getJob(), news.getBand()).heard(news);
  }

  @Override
  public void keep(ListPages pages) {
    chooser.lists.keep(pages);
  }

  @Override
  public final void forget(long job) {
    chooser.forget(job);
    gatherers.getOrDefault(job, Map.of()).values().forEach(Gatherer::close);
    gatherers.remove(job);
  }

  public final @Nullable G existingGatherer(long job, Band band) {
    return gatherers.getOrDefault(job, Map.of()).get(band);
  }

  public final G gatherer(long job, Band band) {
    return gatherers
        .computeIfAbsent(job, _ -> new LinkedHashMap<>())
        .computeIfAbsent(band, _ -> newGatherer(job, band));
  }
}
