package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.placement.TagHolders;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.repair.TagRelay;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ObjectList;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagList;
import org.deskfarm.format.wire.TagOrder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every holder's tags true to the catalogue, whatever has changed: a name, a holder or a
 * disk. A sweep works out what the digests of each peer's tags should add up to. A peer whose sum
 * differs is asked for its list, which the next sweep corrects.
 */
public final class TagSweep {
  /** A few milliseconds of work. */
  private static final int CHUNKS_PER_TICK = 1_000;

  /**
   * A large job needs the leader. A sweep of so few objects is soon over, and doesn't slow down.
   */
  private static final int FEW_OBJECTS = 20_000;

  private static final int SHUFFLING_SLOWDOWN = 10;
  private static final long REST_MILLIS = 1_000;

  /** The lists of one sweep have about so many tags in all, unless one alone has more. */
  private static final int MOST_LISTED = 1_000_000;

  private static final class Account {
    /** The digests of the tags that it should have, as of the last sweep and so far in this one. */
    long due;

    long counted;

    /** And of those that it has, but that are {@link LooseTags loose} or a lost history's. */
    long foreign;

    boolean swept;
    long askedAt = Long.MIN_VALUE;
    boolean asked;

    /** Its tags' digests, by object, less those that the sweep has come to. */
    @Nullable Long2LongMap listed;

    /** Those of them that may get a name while the sweep goes on. */
    LongSet uncommitted = LongSet.of();
  }

  private record Round(TagWalk walk, TagParcels parcels) {}

  private final Catalogue catalogue;
  private final Members members;
  private final Recorder recorder;
  private final TagCourier courier;
  private final TagReader reader;
  private final Map<Member, Account> accounts = new LinkedHashMap<>();
  private final TagHolders holders;
  private final LooseTags loose;
  private final LongPredicate prepared;
  private @Nullable Round round;

  /** The tags with no object that the last sweep came to. */
  private LongSet objectless = LongSet.of();

  private long copyChanges;
  private long sweptState;
  private int discards;
  private long restUntil = Long.MIN_VALUE;
  private boolean listsAskedFor;
  public boolean shuffling;

  /** {@code prepared} knows the tags with no object whose commits are under way. */
  TagSweep(
      Catalogue catalogue,
      Members members,
      Recorder recorder,
      TagCourier courier,
      TagReader reader,
      TagHolders holders,
      TagRelay relay,
      LongPredicate prepared) {
    this.holders = holders;
    this.prepared = prepared;
    loose =
        new LooseTags(
            catalogue,
            holders,
            courier,
            relay,
            this::hasName,
            this::mayYetBeNamed,
            this::listAgain);
    this.reader = reader;
    this.catalogue = catalogue;
    this.members = members;
    this.recorder = recorder;
    this.courier = courier;
  }

  public void copiesChanged(long object) {
    copyChanges += catalogue.objects.kind(object).isTagged() ? 1 : 0;
  }

  void left(Member member) {
    accounts.remove(member);
    loose.left(member);
  }

  void listed(Member member, TagList list) {
    Account account = accounts.get(member);
    // A list that is newer than the sweep may have tags of files that the sweep doesn't know.
    if (account != null && account.asked && list.getObjectsCount() == list.getDigestsCount()) {
      account.asked = false;
      account.listed = new Long2LongOpenHashMap(list.getObjectsCount());
      for (int i = 0; i < list.getObjectsCount(); i++) {
        account.listed.put(list.getObjects(i), list.getDigests(i));
      }
    }
  }

  void tick() {
    long now = recorder.loop().now();
    loose.tick(now);
    if (round != null) {
      step(round.walk, round.parcels);
    } else if (!listsAskedFor && now >= restUntil) {
      askForLists(now);
    } else if (listsAskedFor
        && (now >= restUntil || accounts.values().stream().noneMatch(each -> each.asked))) {
      begin();
    }
  }

  private void step(TagWalk walk, TagParcels parcels) {
    if (parcels.awaitedBytes() < TagParcels.WINDOW_BYTES) {
      boolean yields = shuffling && catalogue.objects.count() > FEW_OBJECTS;
      walk.step(
          CHUNKS_PER_TICK / (yields ? SHUFFLING_SLOWDOWN : 1),
          made -> {
            List<Member> lacking = count(made);
            if (!lacking.isEmpty()) {
              SealedTag tag = parcels.seal(made);
              lacking.forEach(holder -> parcels.add(holder, tag));
            }
          });
      parcels.send();
    }
    if (walk.done() && parcels.awaitedBytes() == 0) {
      objectless = walk.objectless();
      finish();
    }
  }

  private void listAgain(Member member) {
    Account account = accounts.get(member);
    if (account != null) {
      account.foreign = 0;
    }
  }

  private void askForLists(long now) {
    if (discards != catalogue.leases.discards) {
      discards = catalogue.leases.discards;
      accounts.values().forEach(account -> account.foreign = 0);
    }
    List<Map.Entry<Member, Account>> differing = new ArrayList<>();
    for (Member member : members.everyReconciled()) {
      if (courier.serves(member)) {
        Account account = accounts.computeIfAbsent(member, _ -> new Account());
        long sum = member.session.disk().getTagsDigest();
        if (account.swept && sum != account.due + account.foreign) {
          differing.add(Map.entry(member, account));
        } else if (account.swept) {
          member.tagsAccountedFor = true;
        }
      }
    }
    differing.sort(Comparator.comparingLong(each -> each.getValue().askedAt));
    int room = MOST_LISTED;
    for (var each : differing) {
      if (room > 0) {
        room -= catalogue.objects.count(each.getKey().peer);
        each.getValue().asked = true;
        each.getValue().askedAt = now;
        each.getKey().order(TagOrder.newBuilder().setList(true));
      }
    }
    listsAskedFor =
        !differing.isEmpty()
            || accounts.values().stream().anyMatch(account -> !account.swept)
            || (!accounts.isEmpty() && state() != sweptState);
    restUntil = now + (listsAskedFor ? TagReader.STUCK_MILLIS : REST_MILLIS);
  }

  /** Changes when a tag or its holders may have. */
  private long state() {
    return catalogue.holdings.eras.edition()
        + copyChanges
        + ObjectIds.hash(catalogue.peers.members())
        + catalogue.names.trash.changes()
        + recorder.log().position().getChange().getIndex();
  }

  private void begin() {
    listsAskedFor = false;
    sweptState = state();
    accounts.forEach(
        (member, account) -> {
          account.asked = false;
          account.counted = 0;
          if (account.listed != null) {
            account.uncommitted =
                LongOpenHashSet.toSet(
                    account.listed.keySet().longStream().filter(this::mayYetBeNamed));
          }
        });
    round =
        new Round(
            TagWalk.ofAll(catalogue),
            new TagParcels(catalogue.holdings.eras, recorder.log(), courier, (_, _, _) -> {}));
  }

  private boolean hasName(long object) {
    return ObjectIds.isObjectless(object)
        ? objectless.contains(object)
        : catalogue.holdings.isCommitted(object) && catalogue.objects.holds(object) > 0;
  }

  private boolean mayYetBeNamed(long object) {
    return catalogue.leases.isUndecided(object)
        || (ObjectIds.isObjectless(object) && prepared.test(object))
        || (catalogue.objects.contains(object) && !catalogue.holdings.isCommitted(object));
  }

  /** Returns the holders that are known to lack this tag. */
  private List<Member> count(TagWalk.Made made) {
    List<Member> lacking = new ArrayList<>();
    for (Member holder : holders.present(made.object())) {
      Account account = accounts.get(holder);
      if (account != null) {
        account.counted += made.digest();
        if (account.listed != null
            && account.listed.remove(made.object()) != made.digest()
            && courier.serves(holder)) {
          lacking.add(holder);
        }
      }
    }
    return lacking;
  }

  private void finish() {
    for (var each : accounts.entrySet()) {
      Account account = each.getValue();
      if (account.listed != null) {
        dropUnneeded(each.getKey(), account, account.listed);
      }
      account.due = account.counted;
      account.swept = true;
      account.listed = null;
    }
    round = null;
    restUntil = recorder.loop().now() + REST_MILLIS;
  }

  /** Of the tags that it is not to hold, those that are not dropped count as foreign. */
  private void dropUnneeded(Member member, Account account, Long2LongMap unneeded) {
    account.foreign = unneeded.values().longStream().sum();
    var objects = unneeded.keySet().longStream().filter(id -> !catalogue.leases.isUndecided(id));
    member.tagsAccountedFor = true;
    member.unnamedTags.clear();
    unneeded
        .keySet()
        .longStream()
        .filter(catalogue.leases::isUndecided)
        .sorted()
        .forEach(member.unnamedTags::add);
    LongSet kept = loose.adopt(member, unneeded.keySet());
    for (long id : account.uncommitted) {
      if (kept.add(id) && unneeded.containsKey(id) && !catalogue.leases.isUndecided(id)) {
        // Its fate was decided during the sweep, so the next one is to look at it.
        account.foreign -= unneeded.get(id);
      }
    }
    reader.screen(
        member,
        LongArrayList.toList(objects.sorted()),
        own -> {
          var drop = ObjectList.newBuilder();
          own.longStream().filter(id -> !kept.contains(id)).forEach(drop::addObjects);
          account.foreign -=
              drop.getObjectsList().stream().mapToLong(id -> unneeded.get((long) id)).sum();
          member.order(TagOrder.newBuilder().setDrop(drop));
        },
        () -> listAgain(member));
  }
}
