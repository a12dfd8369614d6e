package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.ParityGroups;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ParityPlan;
import org.deskfarm.format.wire.StoreRecord;

/**
 * Decides which chunks share parity, and how many copies and how much parity they get, and logs it.
 */
public final class ParityPlanner {
  private final Catalogue catalogue;
  private final ParityGroups groups;
  private final Recorder recorder;
  private boolean busy;

  public ParityPlanner(Catalogue catalogue, Recorder recorder) {
    this.catalogue = catalogue;
    this.recorder = recorder;
    groups = catalogue.holdings.groups;
  }

  /** The plan that is due for chunks that were committed, or for a cluster that has grown. */
  public static StoreRecord.Builder nextPlan(Catalogue catalogue) {
    LongList batch = catalogue.holdings.groups.nextUnplanned();
    ParityPlan.Builder plan = planFor(catalogue, batch == null ? LongList.of() : batch);
    return StoreRecord.newBuilder().setParityPlan(plan.setSettlesBatch(batch != null));
  }

  /** Plans what is due, one batch at a time. It may be called while a record is applied. */
  public void planSoon() {
    if (!busy
        && (groups.anyUnplanned()
            || (catalogue.objects.count() > 0 && groups.tooFewPeers() != tooFewPeers(catalogue)))) {
      busy = true;
      recorder.loop().execute(() -> recorder.append(nextPlan(catalogue), this::planned));
    }
  }

  /** Gives new groups to the chunks of those that have been found sound, and are still due. */
  public void replan(List<Long> sound) {
    if (!sound.isEmpty()) {
      recorder
          .log()
          .decide(
              () ->
                  Regrouper.due(catalogue)
                      .filter(group -> sound.contains(group.key()))
                      .collect(
                          Collectors.groupingBy(
                              group -> ObjectIds.lease(group.key()),
                              TreeMap::new,
                              Collectors.toList()))
                      .values()
                      .forEach(this::replace));
    }
  }

  /** These were planned together, and so are of one put or one job's output. */
  private void replace(List<ParityGroup> old) {
    LongList survivors =
        LongArrayList.toList(
            old.stream()
                .flatMapToLong(ParityGroup::data)
                .filter(id -> catalogue.objects.holds(id) > 0));
    ParityPlan.Builder plan = planFor(catalogue, survivors);
    old.forEach(group -> plan.addDissolved(group.key()));
    recorder.append(StoreRecord.newBuilder().setParityPlan(plan), () -> {});
  }

  private void planned() {
    busy = false;
    planSoon();
  }

  private static ParityPlan.Builder planFor(Catalogue catalogue, LongList chunks) {
    return ParityPlan.newBuilder()
        .addAllGroups(
            Grouping.plan(
                catalogue.objects,
                chunks,
                catalogue.peers.members(),
                catalogue.holdings.diskLimit()))
        .setTooFewPeers(tooFewPeers(catalogue));
  }

  private static boolean tooFewPeers(Catalogue catalogue) {
    return catalogue.peers.members() < RedundancyPolicy.FEWEST_PEERS_FOR_PARITY;
  }
}
