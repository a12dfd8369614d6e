package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.TagHolders;
import org.deskfarm.format.wire.TagBatch;
import org.jspecify.annotations.Nullable;

/**
 * Copies tags from the peers that have them to holders that lack them. They stay sealed, so this
 * also serves objects of which the catalogue can't say what file they are.
 */
public final class TagRelay {
  private static final Comparator<TagBatch> AGE =
      Comparator.comparing(batch -> batch.getLabel().getPosition(), Positions.ORDER);

  private static final class Whereabouts {
    final Set<Member> peers = new LinkedHashSet<>();
    @Nullable TagBatch newest;

    /** A peer that may have had the only tag did not answer. */
    boolean unknown;
  }

  private final TagHolders holders;
  private final TagReader reader;
  private final TagCourier courier;
  private final Set<Member> handedOverFrom = new LinkedHashSet<>();

  public TagRelay(TagHolders holders, TagReader reader, TagCourier courier) {
    this.holders = holders;
    this.reader = reader;
    this.courier = courier;
  }

  /**
   * Gives the tags of these objects to all their present holders that stay.
   *
   * @param leaving they are asked for the tags too, and don't count
   * @param lacking hears of the objects that have a tag, but on fewer than {@code copies} peers
   */
  public void toHolders(
      LongList objects, List<Member> leaving, int copies, Consumer<LongSet> lacking) {
    new Round(holders::present, leaving, copies, false, lacking).begin(objects);
  }

  /** The same, but other peers stand in for holders that can't take them. */
  void toAnyone(LongList objects, List<Member> leaving, int copies, Consumer<LongSet> lacking) {
    handedOverFrom.addAll(leaving);
    new Round(holders::present, leaving, copies, true, lacking).begin(objects);
  }

  /** The present peers that an administrator may have been told it is safe to give up. */
  public List<Member> handedOverFrom() {
    handedOverFrom.removeIf(peer -> !peer.reconciled);
    return List.copyOf(handedOverFrom);
  }

  /** The same for unnamed objects, among the peers that have each of them or its tag. */
  public void among(Long2ObjectMap<List<Member>> peers, int copies, Runnable done) {
    var round =
        new Round(
            id -> Stream.concat(peers.get(id).stream(), holders.present(id).stream()).toList(),
            List.of(),
            copies,
            true,
            _ -> done.run());
    round.unnamed = true;
    round.begin(new LongArrayList(peers.keySet()));
  }

  /** Every tag that a peer has, or none if it doesn't answer. */
  void list(Member peer, Consumer<LongList> listed) {
    if (peer.session.disk().hasTagsDigest()) {
      reader.list(peer, listed, () -> listed.accept(LongList.of()));
    } else {
      listed.accept(LongList.of());
    }
  }

  private final class Round {
    private final LongFunction<List<Member>> involved;
    private final List<Member> leaving;
    private final int copies;
    private final boolean standIns;
    private final Consumer<LongSet> lacking;
    private final Long2ObjectMap<Whereabouts> tags = new Long2ObjectLinkedOpenHashMap<>();
    private int unanswered = 1;
    private boolean writing;
    private boolean unnamed;

    Round(
        LongFunction<List<Member>> involved,
        List<Member> leaving,
        int copies,
        boolean standIns,
        Consumer<LongSet> lacking) {
      this.involved = involved;
      this.leaving = leaving;
      this.copies = copies;
      this.standIns = standIns;
      this.lacking = lacking;
    }

    void begin(LongList objects) {
      Map<Member, LongList> questions = new LinkedHashMap<>();
      for (long id : objects) {
        tags.put(id, new Whereabouts());
        Stream.concat(leaving.stream(), involved.apply(id).stream())
            .distinct()
            .filter(peer -> peer.session.disk().hasTagsDigest())
            .forEach(peer -> questions.computeIfAbsent(peer, _ -> new LongArrayList()).add(id));
      }
      questions.forEach(this::read);
      answered();
    }

    private void read(Member peer, LongList objects) {
      unanswered++;
      reader.read(
          peer,
          objects,
          page -> {
            TagReader.oneByOne(page).forEach(tag -> found(peer, tag));
            if (page.getObjectsCount() < objects.size()) {
              read(peer, objects.subList(page.getObjectsCount(), objects.size()));
            }
            answered();
          },
          () -> {
            objects.forEach((long id) -> tags.get(id).unknown = true);
            answered();
          });
    }

    private void found(Member peer, TagBatch tag) {
      Whereabouts known = tags.get(tag.getTags(0).getObject());
      if (known != null) {
        known.peers.add(peer);
        known.newest =
            known.newest == null || AGE.compare(tag, known.newest) > 0 ? tag : known.newest;
      }
    }

    private void answered() {
      if (--unanswered > 0) {
        return;
      } else if (writing) {
        lacking.accept(LongOpenHashSet.toSet(tags.keySet().longStream().filter(this::lacks)));
        return;
      }
      writing = true;
      unanswered++;
      record Parcel(Member to, TagBatch head) {}
      Map<Parcel, TagBatch.Builder> parcels = new LinkedHashMap<>();
      for (Whereabouts known : tags.values()) {
        TagBatch tag = known.newest;
        if (tag != null) {
          TagBatch head = tag.toBuilder().clearTags().build();
          for (Member to : recipients(tag.getTags(0).getObject(), known)) {
            parcels
                .computeIfAbsent(new Parcel(to, head), _ -> head.toBuilder())
                .addTags(tag.getTags(0));
          }
        }
      }
      parcels.forEach((parcel, batch) -> write(parcel.to, batch.build()));
      answered();
    }

    private Set<Member> recipients(long id, Whereabouts known) {
      Set<Member> keepers = new LinkedHashSet<>(known.peers);
      involved.apply(id).stream().filter(courier::serves).forEach(keepers::add);
      keepers.removeIf(peer -> !counts(peer));
      while (standIns && keepers.size() < copies) {
        Member standIn =
            holders.standIn(keepers, peer -> counts(peer) && courier.isWorthWaitingFor(peer));
        if (standIn == null) {
          break;
        }
        keepers.add(standIn);
      }
      keepers.removeAll(known.peers);
      return keepers;
    }

    private void write(Member to, TagBatch batch) {
      unanswered++;
      courier.send(
          to,
          batch,
          synced -> {
            if (synced) {
              batch.getTagsList().forEach(tag -> tags.get(tag.getObject()).peers.add(to));
            }
            if (synced && unnamed) {
              // In a large store its next list may be minutes away.
              batch.getTagsList().forEach(tag -> to.unnamedTags.add(tag.getObject()));
            }
            answered();
          });
    }

    private boolean lacks(long id) {
      Whereabouts known = tags.get(id);
      return (known.newest != null || known.unknown)
          && known.peers.stream().filter(this::counts).count() < copies;
    }

    private boolean counts(Member peer) {
      return peer.peer.stays() && !leaving.contains(peer);
    }
  }
}
