package org.deskfarm.core.store.placement;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.transfer.ReedSolomon;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;

/** Says where an object can be read, or what it can be rebuilt from. */
public final class Locator {
  /** Who wants to read: a peer's name and floor, or no name and a client's site. */
  public record Reader(String name, String floor, Set<String> avoid) {
    public static Reader at(Member member) {
      return new Reader(member.name(), member.floor(), Set.of());
    }
  }

  /** A block of a parity group, with its present holders, nearest first. */
  public record Source(int block, long id, List<Member> holders) {}

  /** About how long a rebuild takes among PCs that are busy. */
  private static final double REBUILD_SECONDS = 3;

  /**
   * If so many of its sources are likely to go meanwhile, it gets spares (journal/rebuild-race.md).
   */
  private static final double TOLERATED_LOSSES = 0.25;

  private static final int TERMS_PER_SPARE = 8;

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private DoubleSupplier departureRate = () -> 0;

  public Locator(Loop loop, ObjectTable table, Members members) {
    this.loop = loop;
    this.table = table;
    this.members = members;
  }

  /** Tells it what part of the peers go in a second. */
  public void peersGoAt(DoubleSupplier rate) {
    departureRate = rate;
  }

  public List<Member> present(long id) {
    return table.contains(id) ? members.reconciled(table.holders(id)) : List.of();
  }

  public boolean readable(long id) {
    return table.contains(id) && (anyPresent(id) || rebuildable(id));
  }

  public boolean readableWithout(long id, Set<String> peers) {
    LongPredicate inReach =
        block ->
            table.anyHolder(block, each -> members.counts(each) && !peers.contains(each.name()));
    return inReach.test(id) || rebuildable(id, inReach);
  }

  /** Whether parity could rebuild it now without using any of its own copies. */
  public boolean rebuildable(long id) {
    return rebuildable(id, this::anyPresent);
  }

  public boolean rebuildableOnceAllReturn(long id) {
    return rebuildable(id, block -> table.copies(block) > 0);
  }

  private boolean rebuildable(long id, LongPredicate inReach) {
    ParityGroup group = table.group(id);
    if (group == null) {
      return false;
    }
    int lacking = group.width();
    for (int block = 0; block < group.blocks() && lacking > 0; block++) {
      lacking -= group.id(block) != id && inReach.test(group.id(block)) ? 1 : 0;
    }
    return lacking == 0;
  }

  public Health.Cover cover(long id) {
    ParityGroup group = table.group(id);
    return group == null ? Health.Cover.NONE : Health.Cover.of(spare(group, id), group.width());
  }

  /** How many of a group's blocks are present beyond those that a rebuild needs, this one aside. */
  public int spare(ParityGroup group, long aside) {
    int spare = -group.width();
    for (int block = 0; block < group.blocks(); block++) {
      spare += group.id(block) != aside && anyPresent(group.id(block)) ? 1 : 0;
    }
    return spare;
  }

  public boolean rebuildableOn(long id, String floor) {
    ParityGroup group = table.contains(id) ? table.group(id) : null;
    return group != null
        && group.all().filter(block -> block != id && handyOn(block, floor)).count()
            >= group.width();
  }

  public Locations recipesOn(List<Long> objects, String floor) {
    var locations = Locations.newBuilder();
    // Small files share objects.
    for (long id : new LinkedHashSet<>(objects)) {
      if (!onFloor(id, floor) && rebuildableOn(id, floor)) {
        Recipe recipe = recipeForPeer(id, ranked(id, new Reader("", floor, Set.of())));
        locations.addLocationsBuilder().setObject(table.ref(id)).setRecipe(recipe);
      }
    }
    return locations.build();
  }

  /** Present holders, nearest first, and otherwise in an order that shares out the readers. */
  public List<Member> nearest(long id, Reader reader) {
    return nearest(id, reader, nearestTo(reader));
  }

  private List<Member> nearest(long id, Reader reader, Comparator<Member> nearer) {
    var holders = new ArrayList<>(present(id));
    holders.removeIf(holder -> reader.avoid.contains(holder.name()));
    long now = loop.now();
    if (!holders.stream().allMatch(holder -> holder.session.quiet(now))) {
      // Readers choose by cost and not by order, so a suspect is named only if it must be.
      holders.removeIf(holder -> holder.session.quiet(now));
    }
    Collections.shuffle(holders, loop.random());
    holders.sort(nearer);
    return holders;
  }

  /** The nearest blocks that together give this object; none if too few are present. */
  public List<Source> sources(long id, Reader reader) {
    return needed(id, ranked(id, reader));
  }

  private List<Source> needed(long id, List<Source> ranked) {
    return ranked.isEmpty() ? ranked : ranked.subList(0, requireNonNull(table.group(id)).width());
  }

  /** All the other blocks that are present, the best first; none if they are too few. */
  private List<Source> ranked(long id, Reader reader) {
    ParityGroup group = table.group(id);
    if (group == null) {
      return List.of();
    }
    // Each other place sends a sum, so a group's terms keep to one of them as far as they can.
    // Which one changes with time, so that work that waits for a booked link soon tries another.
    long turn = group.key() + loop.now();
    Comparator<Member> nearer =
        nearestTo(reader)
            .thenComparingLong(holder -> ObjectIds.hash(turn + holder.session.site().hashCode()))
            .thenComparingLong(holder -> ObjectIds.hash(turn + holder.floor().hashCode()));
    var sources = new ArrayList<Source>();
    for (int block = 0; block < group.blocks(); block++) {
      List<Member> holders = nearest(group.id(block), reader, nearer);
      if (group.id(block) != id && !holders.isEmpty()) {
        holders.subList(1, holders.size()).removeIf(holder -> holder.onLeadersMachine);
        sources.add(new Source(block, group.id(block), holders));
      }
    }
    // A reader that asks again gets the same blocks, whose holders it is connected to.
    sources.sort(
        Comparator.comparingLong(
            source -> ObjectIds.hash(source.id + id + reader.name.hashCode())));
    sources.sort(Comparator.comparing(source -> source.holders.getFirst(), nearer));
    // One sleeper holds up the whole sum.
    long now = loop.now();
    sources.sort(
        Comparator.comparing(
            source -> source.holders.getFirst(),
            Comparator.comparing(holder -> holder.doubtful(now) || holder.session.late(now))));
    return sources.size() < group.width() ? List.of() : sources;
  }

  /** What to multiply each source by, so that their sum is this object. */
  public IntList coefficients(long id, List<Source> sources) {
    int[] blocks = sources.stream().mapToInt(Source::block).toArray();
    return IntList.of(ReedSolomon.coefficients(blocks, requireNonNull(table.group(id)).block(id)));
  }

  public Recipe recipe(long id, List<Source> sources) {
    IntList coefficients = coefficients(id, sources);
    var recipe = Recipe.newBuilder();
    for (int i = 0; i < sources.size(); i++) {
      recipe.addTerms(term(sources.get(i)).setCoefficient(coefficients.getInt(i)));
    }
    return recipe.build();
  }

  /** A sum waits for its slowest source, and begins again for each that goes. */
  private Recipe recipeForPeer(long id, List<Source> ranked) {
    List<Source> needed = needed(id, ranked);
    int width = needed.size();
    Recipe plain = recipe(id, needed);
    if (width == ranked.size()
        || width * departureRate.getAsDouble() * REBUILD_SECONDS < TOLERATED_LOSSES) {
      return plain;
    }
    Recipe.Builder recipe = plain.toBuilder().setBlock(requireNonNull(table.group(id)).block(id));
    for (int i = 0; i < width; i++) {
      recipe.getTermsBuilder(i).setBlock(needed.get(i).block);
    }
    ranked.stream()
        .skip(width)
        .limit(Math.ceilDiv(width, TERMS_PER_SPARE))
        .forEach(spare -> recipe.addSpares(term(spare).setBlock(spare.block)));
    return recipe.build();
  }

  private Term.Builder term(Source source) {
    return Term.newBuilder()
        .setObject(table.ref(source.id))
        .addAllHolders(source.holders.stream().map(Member::contact).toList());
  }

  public Locations locate(List<Long> objects, Reader reader) {
    var locations = Locations.newBuilder().setReaderSite(Floors.sitePath(reader.floor));
    var numbers = new HashMap<String, Integer>();
    ToIntFunction<Contact> number =
        contact ->
            numbers.computeIfAbsent(
                contact.getName(), _ -> locations.addPeers(contact).getPeersCount() - 1);
    for (long id : objects) {
      if (!table.contains(id)) {
        continue;
      }
      var location = Location.newBuilder().setObject(table.ref(id));
      List<PeerRecord> away = table.holders(id);
      List<Member> holders = nearest(id, reader);
      List<Source> ranked =
          holders.stream().allMatch(this::silent) ? ranked(id, reader) : List.of();
      List<Source> sources = needed(id, ranked);
      if (!sources.isEmpty()
          && sources.stream().noneMatch(each -> silent(each.holders.getFirst()))) {
        // The reader would wait for each sleeper in turn before it asked for a recipe.
        holders = List.of();
      }
      for (Member holder : holders) {
        location.addPresent(number.applyAsInt(holder.contact()));
        away.remove(holder.peer);
      }
      away.forEach(peer -> location.addAway(number.applyAsInt(peer.info.getContact())));
      if (holders.isEmpty() && !sources.isEmpty()) {
        location.setRecipe(reader.name.isEmpty() ? recipe(id, sources) : recipeForPeer(id, ranked));
      }
      locations.addLocations(location);
    }
    return locations.build();
  }

  private boolean silent(Member holder) {
    return holder.session.silent(loop.now());
  }

  private boolean onFloor(long id, String floor) {
    return present(id).stream().anyMatch(holder -> Floors.contains(floor, holder.floor()));
  }

  /** A recipe does without a doubtful holder, even if that means crossing floors. */
  private boolean handyOn(long id, String floor) {
    long now = loop.now();
    return present(id).stream()
        .anyMatch(each -> Floors.contains(floor, each.floor()) && !each.doubtful(now));
  }

  private boolean anyPresent(long id) {
    return members.anyCopyCounts(id, table);
  }

  /** The clock is read once: a sort throws if its order changes under it. */
  private Comparator<Member> nearestTo(Reader reader) {
    long now = loop.now();
    return Comparator.comparingInt(
        holder ->
            2 * distance(holder, reader, now)
                + (holder.onLeadersMachine || holder.session.late(now) ? 1 : 0));
  }

  private static int distance(Member holder, Reader reader, long now) {
    if (holder.name().equals(reader.name)) {
      return 0;
    }
    if (holder.doubtful(now)) {
      return 4;
    }
    return 1 + Floors.distance(holder.floor(), reader.floor);
  }
}
