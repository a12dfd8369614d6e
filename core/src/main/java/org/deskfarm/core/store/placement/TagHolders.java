package org.deskfarm.core.store.placement;

import static org.deskfarm.format.Replication.COPIES;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.ObjectIds;
import org.jspecify.annotations.Nullable;

/** Says which peers are to keep a tag. */
public final class TagHolders {
  /** Orders another copy, unless one is on its way. */
  public interface CopyOrderer {
    void order(long object, List<PeerRecord> toOneOf);
  }

  /** As many as a small file has copies. */
  private static final int OF_OBJECTLESS = 5;

  private final Catalogue catalogue;
  private final Members members;
  private final Placer placer;
  private final CopyOrderer copy;

  /** Every peer, by a hash of its number. */
  private final NavigableMap<Long, PeerRecord> circle = new TreeMap<>();

  public TagHolders(Catalogue catalogue, Members members, Placer placer, CopyOrderer copy) {
    this.copy = copy;
    this.catalogue = catalogue;
    this.members = members;
    this.placer = placer;
  }

  /**
   * Those that are present of the object's holders. A tag with no object is placed by consistent
   * hashing, so the catalogue need not list its holders.
   */
  public List<Member> present(long id) {
    if (!ObjectIds.isObjectless(id)) {
      ObjectTable table = catalogue.objects;
      return members.reconciled(table.contains(id) ? table.holders(id) : List.of());
    }
    List<PeerRecord> peers = catalogue.peers.all();
    peers
        .subList(circle.size(), peers.size())
        .forEach(peer -> circle.put(ObjectIds.hash(peer.number), peer));
    boolean desktopsSuffice = catalogue.peers.seatable() >= COPIES;
    long start = ObjectIds.hash(id);
    return members.reconciled(
        Stream.of(circle.tailMap(start, true), circle.headMap(start, false))
            .flatMap(arc -> arc.values().stream())
            .filter(peer -> !peer.lost && peer.stays())
            .filter(peer -> peer.info.getMayHoldSeat() || !desktopsSuffice)
            .limit(OF_OBJECTLESS)
            .toList());
  }

  /** Whether none of these holds the object, and a present peer does. */
  public boolean lackAHolder(List<PeerRecord> peers, long id) {
    ObjectTable table = catalogue.objects;
    return table.contains(id)
        && peers.stream().noneMatch(peer -> table.heldBy(id, peer))
        && !present(id).isEmpty();
  }

  /** Makes one of these stand-ins a holder, if holders answer but none is able to write a tag. */
  public void promoteOneOf(List<PeerRecord> standIns, long id, Predicate<Member> able) {
    List<Member> answering =
        present(id).stream().filter(holder -> members.answers(holder.peer)).toList();
    if (!answering.isEmpty() && answering.stream().noneMatch(able)) {
      copy.order(id, standIns);
    }
  }

  /** A peer that keeps a tag in place of a holder that can't, beside the others that have it. */
  public @Nullable Member standIn(Collection<Member> others, Predicate<Member> eligible) {
    var spread = new Spread(others.stream().map(other -> other.peer).toList());
    return placer.choose(
        0,
        member -> spread.onPeer(member.peer) == 0 && eligible.test(member),
        member -> Spread.rank(spread.onMachine(member.peer), spread.onSwitch(member.peer)),
        Member.Load.CHUNKS);
  }
}
