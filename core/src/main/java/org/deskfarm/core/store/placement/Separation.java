package org.deskfarm.core.store.placement;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an object's copies off peers that fail together. They are gathered if they are on fewer
 * than three machines, or on one switch. No trim gathers them, no move leaves them in fewer places,
 * and gathered ones get another. See journal/separation.md.
 */
public final class Separation {
  private enum Level {
    MACHINE(COPIES),
    SWITCH(2);

    private static final List<Level> ALL = List.of(values());

    private final int enough;

    Level(int enough) {
      this.enough = enough;
    }

    long of(PeerRecord peer) {
      return this == MACHINE ? peer.placeKeys().machine() : peer.placeKeys().networkSwitch();
    }

    /** How many of these peers are in that one's place. */
    int beside(PeerRecord peer, List<PeerRecord> peers) {
      int count = 0;
      for (PeerRecord other : peers) {
        count += of(other) == of(peer) ? 1 : 0;
      }
      return count;
    }

    int places(List<PeerRecord> peers) {
      int count = 0;
      for (int i = 0; i < peers.size(); i++) {
        count += beside(peers.get(i), peers.subList(0, i)) == 0 ? 1 : 0;
      }
      return count;
    }
  }

  private final ObjectTable table;

  /** By level, peers that could take a copy, each in another place, and no more than enough. */
  private final Map<Level, List<PeerRecord>> takers = new EnumMap<>(Level.class);

  Separation(ObjectTable table) {
    this.table = table;
  }

  /** These peers are present, and have room for optional copies. */
  void review(List<PeerRecord> open) {
    for (Level level : Level.ALL) {
      List<PeerRecord> some = new ArrayList<>();
      takers.put(level, some);
      for (int i = 0; i < open.size() && some.size() < level.enough; i++) {
        if (level.beside(open.get(i), some) == 0) {
          some.add(open.get(i));
        }
      }
    }
  }

  /** Where one more copy would spread these out. Null unless they are gathered, and one can. */
  public @Nullable Predicate<PeerRecord> remedy(List<PeerRecord> holders) {
    for (Level level : Level.ALL) {
      if (level.places(holders) < Math.min(level.enough, holders.size())) {
        Predicate<PeerRecord> elsewhere = peer -> level.beside(peer, holders) == 0;
        if (takers.getOrDefault(level, List.of()).stream().anyMatch(elsewhere)) {
          return elsewhere;
        }
      }
    }
    return null;
  }

  /** Whether the keepers alone would be gathered, and more so than with this other holder. */
  public static boolean needs(List<PeerRecord> keepers, PeerRecord holder) {
    return Level.ALL.stream()
        .anyMatch(
            level -> level.beside(holder, keepers) == 0 && level.places(keepers) < level.enough);
  }

  /** Whether the keepers are all on one machine, switch or floor, and this other holder is not. */
  public static boolean isLastElsewhere(List<PeerRecord> keepers, PeerRecord holder) {
    long floor = keepers.getFirst().placeKeys().floor();
    return Level.ALL.stream()
            .anyMatch(level -> level.beside(holder, keepers) == 0 && level.places(keepers) == 1)
        || (holder.placeKeys().floor() != floor
            && keepers.stream().allMatch(keeper -> keeper.placeKeys().floor() == floor));
  }

  /** Where one holder's copy may move to, while the {@code others} keep theirs. */
  public Predicate<PeerRecord> movesOf(long id, PeerRecord from, List<PeerRecord> others) {
    if (table.kind(id) != ObjectPurpose.PARITY) {
      return to ->
          Level.ALL.stream()
              .allMatch(level -> level.beside(to, others) <= level.beside(from, others));
    }
    // It has one copy, so it is the group's parity that must not fail together.
    ParityGroup group = requireNonNull(table.group(id));
    List<PeerRecord> rest = new ArrayList<>(others);
    group.parity().filter(each -> each != id).forEach(each -> rest.addAll(table.holders(each)));
    int half = group.parityCount() / 2;
    return to ->
        Level.ALL.stream()
            .allMatch(
                level -> level.beside(to, rest) <= Math.max(half - 1, level.beside(from, rest)));
  }
}
