package org.deskfarm.core.store.repair;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.placement.Headroom;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reliance;
import org.jspecify.annotations.Nullable;

/**
 * Tells an administrator what the store would miss without some peers, going by the other copies
 * that have been read since the asking began. Each asking has more of them read.
 */
public final class DecommissionCheck {
  /** After this long without an asking, what was read is old news. */
  private static final long FORGOTTEN_MILLIS = 10_000;

  /** A count takes a look at every object. */
  private static final long RECOUNT_MILLIS = 5_000;

  /** The other holders of one object, by what has become of their reading. */
  private static final class Readers {
    final List<PeerRecord> asked = new ArrayList<>();
    final List<PeerRecord> sound = new ArrayList<>();
    final List<PeerRecord> failed = new ArrayList<>();
  }

  private record Question(boolean drain, List<String> peers) {}

  private static final class Handover {
    final Long2ObjectMap<Readers> objects = new Long2ObjectOpenHashMap<>();
    final Map<Member, LongSet> heldAtFirst = new HashMap<>();
    @Nullable TagHandover tags;
    long askedAt;
    long lacking;
    long recountAt = Long.MIN_VALUE;

    boolean wasHeldAtFirst(long id) {
      return heldAtFirst.values().stream().anyMatch(held -> held.contains(id));
    }
  }

  private final Loop loop;
  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final ReplicaVerifier verifier;
  private final TagRelay relay;
  private final Map<Question, Handover> decommissions = new HashMap<>();

  DecommissionCheck(
      Loop loop,
      Catalogue catalogue,
      Members members,
      Locator locator,
      ReplicaVerifier verifier,
      TagRelay relay) {
    this.relay = relay;
    this.loop = loop;
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.verifier = verifier;
    table = catalogue.objects;
  }

  void tick() {
    decommissions.values().removeIf(each -> loop.now() - each.askedAt > FORGOTTEN_MILLIS);
  }

  /**
   * For a drain, which needs three sound copies of everything on peers that stay, with any tags.
   * {@code unnamed} has the other holders of what the peer holds outside the catalogue.
   */
  public Reliance ofDraining(String name, Map<Long, List<PeerRecord>> unnamed) {
    PeerRecord peer = catalogue.peers.named(name);
    Handover handover = handover(true, List.of(name));
    if (peer == null) {
      return Reliance.getDefaultInstance();
    }
    long wanting = lackingSoundCopies(unnamed, COPIES, handover);
    boolean moreToCopy = false;
    for (long id : table.objectsOf(peer)) {
      if (servesOnlyItsGroup(id)) {
        wanting += restingOn(id).anyMatch(locator::rebuildableOnceAllReturn) ? 1 : 0;
      } else {
        List<PeerRecord> staying =
            table.holders(id).stream()
                .filter(other -> other.stays() && !other.equals(peer))
                .toList();
        wanting += lacksSoundCopies(id, staying, COPIES, handover) ? 1 : 0;
        moreToCopy |= staying.size() < COPIES;
      }
    }
    if (moreToCopy) {
      requireRoomWithout(peer);
    }
    if (wanting == 0 && mayHaveUnlisted(peer)) {
      wanting = mayBeAmongUnlisted(List.of(peer), COPIES, handover);
    }
    if (wanting > 0) {
      return Reliance.newBuilder().setShortOfCopies(wanting).build();
    }
    Reliance tags = tags(handover, List.of(peer), COPIES, _ -> true);
    return Reliance.newBuilder()
        .setShortOfCopies(tags.getShortOfCopies() + tags.getUnread())
        .setOfTags(true)
        .build();
  }

  /**
   * For a revocation, which is refused if the peers have every copy of something, or of its tag.
   * Another copy of each is read first, so that the catalogue no longer lists those that have
   * rotted. A peer that is absent may have been stolen, and is not kept waiting for that, once it
   * is known to be absent. What a peer is given meanwhile has just been written or read elsewhere,
   * and reading that too would never end.
   */
  public Reliance ofRevoked(List<String> names, Map<Long, List<PeerRecord>> unnamed) {
    List<PeerRecord> leaving =
        names.stream().map(catalogue.peers::named).filter(Objects::nonNull).toList();
    Handover handover = handover(false, names);
    Set<String> without = Set.copyOf(names);
    long unread =
        leaving.stream().filter(members::mayBeArriving).count()
            + lackingSoundCopies(unnamed, 1, handover);
    long only = 0;
    for (Member member : members.reconciled(leaving)) {
      LongSet old =
          handover.heldAtFirst.computeIfAbsent(
              member, _ -> new LongOpenHashSet(table.objectsOf(member.peer)));
      for (long id : table.objectsOf(member.peer)) {
        if (servesOnlyItsGroup(id)) {
          only +=
              restingOn(id)
                      .anyMatch(
                          chunk ->
                              locator.rebuildableOnceAllReturn(chunk)
                                  && !locator.readableWithout(chunk, without))
                  ? 1
                  : 0;
        } else {
          List<PeerRecord> others = table.holders(id);
          others.removeAll(leaving);
          Readers readers = handover.objects.computeIfAbsent(id, _ -> new Readers());
          if (old.contains(id) && read(id, readers, others, 1)) {
            unread++;
          } else if (readers.sound.isEmpty() && restsOnAbsentHolders(id, others, without)) {
            only++;
          }
        }
      }
    }
    only +=
        leaving.stream()
            .filter(peer -> !members.counts(peer))
            .flatMapToLong(peer -> LongStream.of(table.objectsOf(peer)))
            .filter(
                id ->
                    !servesOnlyItsGroup(id) && restsOnAbsentHolders(id, table.holders(id), without))
            .count();
    if (leaving.stream().anyMatch(this::mayHaveUnlisted)) {
      only += mayBeAmongUnlisted(leaving, 1, handover);
    }
    List<PeerRecord> present = leaving.stream().filter(members::counts).toList();
    return unread + only == 0 && !present.isEmpty()
        ? tags(handover, present, 1, handover::wasHeldAtFirst)
        : Reliance.newBuilder().setUnread(unread).setShortOfCopies(only).build();
  }

  private Reliance tags(
      Handover handover, List<PeerRecord> leaving, int copies, LongPredicate matters) {
    if (handover.tags == null) {
      handover.tags = new TagHandover(table, members, relay, leaving, copies);
    }
    return handover.tags.ask(matters);
  }

  /**
   * Extra copies and parity make way, so only three copies of the data must fit, on three different
   * disks. A peer that is away is taken to lend as much as the others do.
   */
  private void requireRoomWithout(PeerRecord leaver) {
    List<PeerRecord> staying =
        catalogue.peers.all().stream()
            .filter(peer -> peer.takesCopies() && !peer.equals(leaver))
            .toList();
    long data = table.dataBytes();
    double roomOfEach =
        members.reconciled(staying).stream()
            .mapToLong(member -> Math.min(data, Headroom.usableBytes(member)))
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    double lacking = (double) (COPIES * data) - staying.size() * roomOfEach;
    if (lacking > 0 && staying.size() >= COPIES) {
      throw new Refused(
          Reason.FULL,
          "without %s, the PCs that stay lack about %d MB for three copies of everything; join a PC, lend more disk or empty the trash%s"
              .formatted(
                  leaver.name(),
                  (long) Math.ceil(lacking / 1e6),
                  leaver.info.getDraining()
                      ? ", or call the drain off with `peer drain --cancel`"
                      : ""));
    }
  }

  /** Their disks may be gone, so they are no reason to shut out a copy that can be read. */
  private boolean restsOnAbsentHolders(long id, List<PeerRecord> others, Set<String> without) {
    return !others.isEmpty()
        && table.kind(id) != ObjectPurpose.MAP_OUTPUT
        && !locator.readableWithout(id, without);
  }

  /**
   * The catalogue lists neither a lost peer's copies nor those that a peer has set aside, and only
   * a peer that is present can say that it has none. Any other may have whatever is short of
   * copies.
   */
  private boolean mayHaveUnlisted(PeerRecord peer) {
    Member present = members.reconciled(peer);
    return present == null || present.session.disk().getSetAside() > 0;
  }

  /** Nothing is listed of a peer that is lost or takes no calls. */
  private boolean isLikelyToHaveUnlisted(PeerRecord peer) {
    return members.counts(peer)
        ? mayHaveUnlisted(peer)
        : table.count(peer) == 0 && !peer.info.getStoresNothing();
  }

  private long mayBeAmongUnlisted(List<PeerRecord> leaving, int copies, Handover handover) {
    if (loop.now() >= handover.recountAt || handover.lacking == 0) {
      boolean likely = leaving.stream().anyMatch(this::isLikelyToHaveUnlisted);
      handover.recountAt = loop.now() + RECOUNT_MILLIS;
      handover.lacking =
          IntStream.range(0, table.rows())
              .mapToLong(table::idAt)
              .filter(id -> id != 0 && table.holds(id) > 0)
              .filter(id -> table.copies(id) < copies || (likely && !locator.readable(id)))
              .filter(
                  id ->
                      table.kind(id) != ObjectPurpose.PARITY
                          && table.kind(id) != ObjectPurpose.MAP_OUTPUT)
              .count();
    }
    return handover.lacking;
  }

  private Handover handover(boolean drain, List<String> names) {
    Handover handover =
        decommissions.computeIfAbsent(new Question(drain, List.copyOf(names)), _ -> new Handover());
    handover.askedAt = loop.now();
    return handover;
  }

  /** Parity, or a removed chunk that parity still needs. Neither is copied. */
  private boolean servesOnlyItsGroup(long id) {
    return table.kind(id) == ObjectPurpose.PARITY || table.holds(id) == 0;
  }

  /** The chunks of this block's group that have no copy in reach. Absent disks may be dead. */
  private LongStream restingOn(long block) {
    ParityGroup group = table.group(block);
    return group == null
        ? LongStream.empty()
        : group.data().filter(id -> table.holds(id) > 0 && !members.anyCopyCounts(id, table));
  }

  private long lackingSoundCopies(
      Map<Long, List<PeerRecord>> holders, int needed, Handover handover) {
    long lacking = 0;
    for (var object : holders.entrySet()) {
      lacking += lacksSoundCopies(object.getKey(), object.getValue(), needed, handover) ? 1 : 0;
    }
    return lacking;
  }

  private boolean lacksSoundCopies(
      long id, List<PeerRecord> holders, int needed, Handover handover) {
    Readers readers = handover.objects.computeIfAbsent(id, _ -> new Readers());
    if (!read(id, readers, holders, needed)) {
      readers.failed.clear();
    }
    return readers.sound.size() < needed;
  }

  /** Has more of these holders read, if need be. False if there is nothing more to wait for. */
  private boolean read(long id, Readers readers, List<PeerRecord> holders, int needed) {
    readers.sound.retainAll(holders);
    List<PeerRecord> untried = new ArrayList<>(holders);
    List.of(readers.asked, readers.sound, readers.failed).forEach(untried::removeAll);
    int more = Math.max(0, needed - readers.sound.size() - readers.asked.size());
    List<Member> next = verifier.among(untried, more);
    if (!next.isEmpty() && verifier.haveTime(next)) {
      for (Member reader : next) {
        readers.asked.add(reader.peer);
        verifier.read(
            id,
            List.of(reader),
            sound -> {
              readers.asked.remove(reader.peer);
              (sound ? readers.sound : readers.failed).add(reader.peer);
            });
      }
    }
    return !next.isEmpty() || !readers.asked.isEmpty();
  }
}
