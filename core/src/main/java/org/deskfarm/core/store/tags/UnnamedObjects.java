package org.deskfarm.core.store.tags;

import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ListUnnamed;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.TagPage;

/** Tells an administrator of the objects that a lost history may have named, with their tags. */
public final class UnnamedObjects {
  private static final int NAMED = 10;

  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final Members members;
  private final TagReader reader;
  private final TagCourier courier;

  UnnamedObjects(
      Catalogue catalogue,
      SessionManager sessionManager,
      Members members,
      TagReader reader,
      TagCourier courier) {
    this.courier = courier;
    this.sessionManager = sessionManager;
    this.catalogue = catalogue;
    this.members = members;
    this.reader = reader;
  }

  /** On present peers, and not in the catalogue at all. */
  public static long count(Catalogue catalogue, Members members) {
    long[] all =
        members.everyReconciled().stream()
            .flatMapToLong(member -> strays(catalogue, member))
            .sorted()
            .toArray();
    return IntStream.range(0, all.length).filter(i -> i == 0 || all[i] != all[i - 1]).count();
  }

  /**
   * Refuses to give up these peers while a lost history's file may need them. Repair doesn't hand
   * unnamed objects over, so {@code copies} others must be present already. A peer that is absent
   * may have every copy of a file that nothing else shows.
   *
   * @return their unnamed objects, each with its other holders, whose copies have yet to be read
   */
  public Map<Long, List<PeerRecord>> requireSpare(List<String> leaving, int copies) {
    List<Member> others = new ArrayList<>(members.everyReconciled());
    List<Member> present = others.stream().filter(peer -> leaving.contains(peer.name())).toList();
    others.removeIf(peer -> leaving.contains(peer.name()) || !peer.peer.stays());
    Map<Long, List<PeerRecord>> elsewhere = new LinkedHashMap<>();
    present.forEach(
        peer -> strays(catalogue, peer).forEach(id -> elsewhere.put(id, new ArrayList<>())));
    if (!elsewhere.isEmpty()) {
      others.forEach(
          peer ->
              strays(catalogue, peer)
                  .mapToObj(elsewhere::get)
                  .filter(Objects::nonNull)
                  .forEach(holders -> holders.add(peer.peer)));
    }
    boolean anyAbsent =
        leaving.stream()
            .map(catalogue.peers::named)
            .anyMatch(peer -> peer != null && !members.counts(peer));
    if (elsewhere.values().stream().anyMatch(holders -> holders.size() < copies)
        || hasScarceTag(present, others, copies)
        || present.stream().anyMatch(peer -> mayHaveUnseenTags(peer) && !courier.serves(peer))
        || (anyAbsent && catalogue.leases.anyUndecided())) {
      throw new Refused(
          UNAVAILABLE,
          "files that the catalogue lost may still need %s. First run `deskfarm admin recover` with every PC on that will return, and once nothing is missing, again with --discard-unnamed. `peer revoke --force` doesn't wait"
              .formatted(leaving.size() == 1 ? "peer " + leaving.getFirst() : "these PCs"));
    }
    return elsewhere;
  }

  /** Whether one of these peers may have a lost history's tag that no sweep has come to yet. */
  public boolean mayHaveUnseenTags(List<String> leaving) {
    return members.everyReconciled().stream()
        .anyMatch(peer -> leaving.contains(peer.name()) && mayHaveUnseenTags(peer));
  }

  private boolean mayHaveUnseenTags(Member peer) {
    return catalogue.leases.anyUndecided()
        && peer.session.disk().getTagsDigest() != 0
        && !peer.tagsAccountedFor;
  }

  /** No copy can be read without its tag, which alone has the key. */
  private boolean hasScarceTag(List<Member> leaving, List<Member> others, int copies) {
    var elsewhere = new Long2IntOpenHashMap();
    leaving.stream()
        .flatMapToLong(peer -> peer.unnamedTags.longStream())
        .filter(catalogue.leases::isUndecided)
        .forEach(id -> elsewhere.put(id, 0));
    if (!elsewhere.isEmpty()) {
      others.stream()
          .flatMapToLong(
              peer -> peer.unnamedTags.longStream().filter(elsewhere::containsKey).distinct())
          .forEach(id -> elsewhere.addTo(id, 1));
    }
    return elsewhere.values().intStream().anyMatch(count -> count < copies);
  }

  public void list(ListUnnamed request, Call call) {
    Member holder = members.named(request.getPeer());
    if (holder == null || !holder.reconciled) {
      throw silent(request.getPeer());
    }
    Runnable failed =
        () -> call.answer(Reply.newBuilder().setRefusal(silent(holder.name()).toMessage()));
    reader.list(
        holder, tagged -> readPage(holder, tagged, request.getAfter(), call, failed), failed);
  }

  /** A peer may have the tag of an object that only others hold, or a tag that has no object. */
  private void readPage(Member holder, LongList tagged, long after, Call call, Runnable failed) {
    var held = LongOpenHashSet.toSet(heldBy(holder));
    LongList objects =
        LongArrayList.toList(
            LongStream.concat(held.longStream(), tagged.longStream().filter(this::mayBeLost))
                .filter(id -> after == 0 || id > after)
                .sorted()
                .distinct());
    if (objects.isEmpty()) {
      answer(call, TagPage.getDefaultInstance());
      return;
    }
    reader.read(
        holder,
        objects,
        page -> {
          TagReader.tagsIn(page)
              .filter(tag -> ObjectIds.isObjectless(tag.getObject()))
              .filter(tag -> catalogue.holdings.eras.isForeign(tag.getEra()))
              .forEach(tag -> held.add(tag.getObject()));
          var notHeld = page.getObjectsList().stream().filter(id -> !held.contains((long) id));
          answer(call, page.toBuilder().addAllNotHeld(notHeld.toList()).build());
        },
        failed);
  }

  private boolean mayBeLost(long id) {
    return ObjectIds.isObjectless(id)
        ? !catalogue.leases.isSettled(id)
        : catalogue.leases.isUndecided(id) && !catalogue.holdings.isCommitted(id);
  }

  /**
   * Refuses a discard whose search passed over a PC that may be running. To a new leader, every PC
   * seems absent at first.
   */
  public void requireSearched(Set<String> searched) {
    List<String> missed =
        Stream.concat(
                catalogue.peers.all().stream().map(PeerRecord::name),
                sessionManager.present().stream().map(Session::name))
            .distinct()
            .filter(name -> !searched.contains(name) && mayHaveMoreToTell(name))
            .limit(NAMED)
            .toList();
    if (!missed.isEmpty()) {
      throw new Refused(
          UNAVAILABLE,
          "nothing was discarded, since the search missed PCs that have only just come or gone: %s. Run this again in a minute"
              .formatted(String.join(", ", missed)));
    }
  }

  private boolean mayHaveMoreToTell(String name) {
    PeerRecord peer = catalogue.peers.named(name);
    Member member = peer == null ? null : members.reconciled(peer);
    if (member != null) {
      return heldBy(member).findAny().isPresent() || member.session.disk().getTagsDigest() != 0;
    }
    return peer == null
        || sessionManager.session(name) != null
        || !(peer.lost || (peer.away && sessionManager.settled()));
  }

  /** The catalogue may have a put as unfinished that the lost history went on to commit. */
  private LongStream heldBy(Member holder) {
    LongStream unfinished =
        catalogue
            .objects
            .objectsOf(holder.peer, ObjectPurpose.UNCOMMITTED)
            .filter(catalogue.leases::isUndecided);
    return LongStream.concat(strays(catalogue, holder), unfinished);
  }

  private static LongStream strays(Catalogue catalogue, Member member) {
    return member.strays.longStream().filter(id -> isUnnamed(catalogue, id));
  }

  static boolean isUnnamed(Catalogue catalogue, long id) {
    return catalogue.leases.isUndecided(id) && !catalogue.objects.contains(id);
  }

  private static void answer(Call call, TagPage page) {
    call.answer(Reply.newBuilder().setStore(StoreReply.newBuilder().setUnnamed(page)));
  }

  private static Refused silent(String peer) {
    return new Refused(UNAVAILABLE, "peer " + peer + " doesn't answer");
  }
}
