package org.deskfarm.core.jobs.shuffle;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * A job's finished outputs, grouped by the peers that hold them. It finds those whose reach may
 * have changed. A holder that comes or goes costs a look at each of its groups, and at no output
 * that another holder serves.
 */
final class OutputShelves {
  /** What a holder's copies are worth. */
  enum Standing {
    SERVES,
    /** It is present, but silent or doubted. */
    MUTE,
    /** It has a session, but its copies don't count yet. */
    ARRIVING,
    MAY_BE_ASLEEP,
    GONE
  }

  /** Hears of an output to look at. It is {@code deserted} if it lacks a holder and none serves. */
  interface Surveyor {
    void look(Winner winner, boolean deserted);
  }

  private static final class Holder {
    final String name;
    final Set<Shelf> shelves = new LinkedHashSet<>();
    Standing standing;

    Holder(String name, Standing standing) {
      this.name = name;
      this.standing = standing;
    }
  }

  private static final class Shelf {
    final List<Holder> holders;
    final LongSet objects = new LongOpenHashSet(1);
    boolean served;

    Shelf(List<Holder> holders) {
      this.holders = holders;
      served = isServed();
    }

    boolean isServed() {
      return holders.stream().anyMatch(holder -> holder.standing == Standing.SERVES);
    }

    boolean isDeserted() {
      return !served
          && (holders.isEmpty()
              || holders.stream().anyMatch(holder -> holder.standing != Standing.MUTE));
    }
  }

  private record Place(Winner winner, Shelf shelf) {}

  private final ObjectLocations store;
  private final Function<String, Standing> standings;
  private final Surveyor surveyor;
  private final Map<String, Holder> holders = new LinkedHashMap<>();
  private final Map<List<Holder>, Shelf> shelves = new HashMap<>();
  private final Long2ObjectMap<Place> places = new Long2ObjectOpenHashMap<>();
  private final SequencedSet<Shelf> changed = new LinkedHashSet<>();

  OutputShelves(ObjectLocations store, Function<String, Standing> standings, Surveyor surveyor) {
    this.store = store;
    this.standings = standings;
    this.surveyor = surveyor;
  }

  /** It may have been added before. */
  void add(Winner winner) {
    for (long object : Tasks.objects(winner.getOutput())) {
      if (!places.containsKey(object) && put(object, winner).isDeserted()) {
        surveyor.look(winner, true);
      }
    }
  }

  void remove(Winner winner) {
    Tasks.objects(winner.getOutput()).forEach(this::take);
  }

  /** Of any object, whether or not it is this job's. */
  void copiesChanged(long object) {
    Place old = take(object);
    if (old != null) {
      surveyor.look(old.winner, put(object, old.winner).isDeserted());
    }
  }

  /** Names about so many outputs at most. The rest follow at later reviews. */
  void review(int most) {
    for (Holder holder : holders.values()) {
      Standing standing = standings.apply(holder.name);
      if (standing != holder.standing) {
        holder.standing = standing;
        holder.shelves.forEach(this::review);
      }
    }
    for (int named = 0; named < most && !changed.isEmpty(); ) {
      Shelf shelf = changed.removeFirst();
      boolean deserted = shelf.isDeserted();
      shelf.objects.forEach(object -> surveyor.look(places.get(object).winner, deserted));
      named += shelf.objects.size();
    }
  }

  private void review(Shelf shelf) {
    boolean was = shelf.served;
    shelf.served = shelf.isServed();
    if (!was || !shelf.served) {
      changed.add(shelf);
    }
  }

  private Shelf put(long object, Winner winner) {
    List<String> names = new ArrayList<>(store.awayHolders(object));
    store.presentHolders(object).forEach(holder -> names.add(holder.name()));
    Shelf shelf =
        shelves.computeIfAbsent(names.stream().sorted().map(this::holder).toList(), this::open);
    shelf.objects.add(object);
    places.put(object, new Place(winner, shelf));
    return shelf;
  }

  private Shelf open(List<Holder> its) {
    var shelf = new Shelf(its);
    its.forEach(holder -> holder.shelves.add(shelf));
    return shelf;
  }

  private Holder holder(String name) {
    return holders.computeIfAbsent(name, _ -> new Holder(name, standings.apply(name)));
  }

  private @Nullable Place take(long object) {
    Place place = places.remove(object);
    if (place != null) {
      Shelf shelf = place.shelf;
      shelf.objects.remove(object);
      if (shelf.objects.isEmpty()) {
        shelves.remove(shelf.holders);
        shelf.holders.forEach(holder -> holder.shelves.remove(shelf));
        changed.remove(shelf);
      }
    }
    return place;
  }
}
