package org.deskfarm.lab.sim.trial;

import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Release;

/**
 * A rollout of the next release, which a PC installs when it starts. That release is today's code
 * with one more feature level, so this tests the rules of an upgrade, and no new feature.
 */
final class Upgrade {
  static final Release OLD = Releases.own().toBuilder().setVersion("old").build();
  static final Release NEXT =
      OLD.toBuilder()
          .setVersion("next")
          .setHighestFeatureLevel(OLD.getHighestFeatureLevel() + 1)
          .build();

  private final Office office;

  /** The names of the PCs that the log knows, and that haven't been seen on the next release. */
  private final Set<String> lagging = new TreeSet<>();

  private final Set<String> everUpgraded = new TreeSet<>();
  private double chance;
  private int level = OLD.getHighestFeatureLevel();

  Upgrade(Office office) {
    this.office = office;
  }

  /** From now on, a PC that starts installs the next release with this chance. */
  void rollOut(double chance) {
    this.chance = chance;
  }

  boolean begun() {
    return chance > 0;
  }

  boolean finished() {
    return level == NEXT.getHighestFeatureLevel();
  }

  /** Until the last PC has been upgraded, any other may be rolled back. */
  Release install(Pc pc) {
    if (!begun()) {
      return pc.info.getRelease();
    }
    RandomGenerator random = office.timeline.random();
    if (finished() || random.nextDouble() < chance) {
      everUpgraded.add(pc.name());
      return NEXT;
    }
    boolean mayRollBack = lagging.stream().anyMatch(name -> !everUpgraded.contains(name));
    if (mayRollBack && random.nextInt(4) == 0 && office.pcs.size() - everUpgraded.size() > 3) {
      return OLD;
    }
    return pc.info.getRelease();
  }

  void committed(LogRecord record) {
    if (record.getStore().hasJoined()) {
      var joined = record.getStore().getJoined();
      String name = joined.getContact().getName();
      if (joined.getRelease().equals(NEXT)) {
        lagging.remove(name);
      } else {
        lagging.add(name);
      }
    } else if (record.getAccess().hasRaiseFeatureLevel()) {
      level = record.getAccess().getRaiseFeatureLevel();
      office.trace.require(lagging.isEmpty(), "the feature level rose without", lagging);
    }
  }
}
