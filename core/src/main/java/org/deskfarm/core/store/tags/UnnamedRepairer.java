package org.deskfarm.core.store.tags;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.placement.Spread;
import org.deskfarm.core.store.repair.Budget;
import org.deskfarm.core.store.repair.Repairer;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.repair.TagRelay;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.tags.UnnamedSurvey.Found;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagOrder;
import org.deskfarm.format.wire.TagPage;
import org.jspecify.annotations.Nullable;

/**
 * Makes more copies of the objects that wait for {@code admin recover}, with their tags. It logs
 * nothing and deletes nothing, so whatever is cut short is simply found again by a later survey. An
 * object with no tag is passed over: it is parity, or of no file that could be brought back.
 */
public final class UnnamedRepairer {
  /** Just after a recovery, peers are still arriving and most files are about to get names. */
  private static final long FIRST_REST_MILLIS = 30_000;

  private static final long REST_MILLIS = 5_000;
  private static final long PATIENCE_MILLIS = 60_000;
  private static final int MOST_AT_ONCE = 16;
  private static final int MOST_TAGS_AT_ONCE = 5_000;

  private enum Step {
    /** The source reads its copy through, and tells its size. */
    READING,
    /** The tag goes first, since a copy without it would count and yet be of no use. */
    TAGGING,
    AWAITING_LINKS,
    COPYING
  }

  private static final class Rescue {
    final Found object;
    final Member source;
    final TagBatch tag;
    Step step = Step.READING;
    @Nullable Member target;
    long size;
    long deadline;

    Rescue(Found object, Member source, TagBatch tag) {
      this.object = object;
      this.source = source;
      this.tag = tag;
    }
  }

  private record Unasked(Member source, Long2ObjectMap<Found> objects) {}

  private final Loop loop;
  private final Placer placer;
  private final TagReader tags;
  private final TagRelay relay;
  private final Repairer repairer;
  private final UnnamedSurvey survey;
  private final Deque<Unasked> unasked = new ArrayDeque<>();
  private final Deque<Rescue> waiting = new ArrayDeque<>();
  private final Long2ObjectMap<Rescue> underway = new Long2ObjectLinkedOpenHashMap<>();

  /** The sizes of those that no disk had room for, so that they are not read again in vain. */
  private final Long2LongMap unplaced = new Long2LongOpenHashMap();

  private int asking;
  private boolean relaying;
  private long surveyAt;

  public UnnamedRepairer(
      Loop loop,
      Catalogue catalogue,
      Members members,
      Placer placer,
      TagReader tags,
      TagRelay relay,
      Repairer repairer) {
    this.relay = relay;
    this.loop = loop;
    this.placer = placer;
    this.tags = tags;
    this.repairer = repairer;
    survey = new UnnamedSurvey(catalogue, members);
    surveyAt = loop.now() + FIRST_REST_MILLIS;
  }

  public void tick() {
    long now = loop.now();
    underway.values().removeIf(rescue -> hopeless(rescue, now));
    underway.values().stream()
        .filter(rescue -> rescue.step == Step.AWAITING_LINKS)
        .forEach(this::copyIfLinksAreFree);
    for (int room = MOST_AT_ONCE - underway.size(); room > 0 && !waiting.isEmpty(); room--) {
      begin(waiting.remove());
    }
    while (waiting.isEmpty() && asking < MOST_AT_ONCE && !unasked.isEmpty()) {
      askForTags(unasked.remove());
    }
    if (asking > 0 || !waiting.isEmpty() || !underway.isEmpty()) {
      surveyAt = now + REST_MILLIS;
    } else if (now >= surveyAt) {
      surveyAt = now + REST_MILLIS;
      survey();
    }
  }

  public void foundSound(Member holder, long id, long size) {
    Rescue rescue = underway.get(id);
    if (rescue == null || rescue.step != Step.READING || !holder.equals(rescue.source)) {
      return;
    }
    Member target = targetFor(rescue.object, size);
    if (target == null || !repairer.mayRescueUnwanted()) {
      unplaced.put(id, size);
      underway.remove(id);
      return;
    }
    unplaced.remove(id);
    rescue.step = Step.TAGGING;
    rescue.size = size;
    rescue.target = target;
    placer.charge(target, Member.Load.CHUNKS);
    target.order(TagOrder.newBuilder().setKeep(rescue.tag));
    tags.read(
        target,
        LongList.of(id),
        page -> {
          if (page.getBatchesList().stream().anyMatch(batch -> batch.getTagsCount() > 0)) {
            rescue.step = Step.AWAITING_LINKS;
          } else {
            underway.remove(id, rescue);
          }
        },
        () -> underway.remove(id, rescue));
  }

  /** It could not read its copy, or could not get one. */
  public void failed(Member member, long id) {
    Rescue rescue = underway.get(id);
    if (rescue != null
        && member.equals(rescue.step == Step.READING ? rescue.source : rescue.target)) {
      underway.remove(id);
    }
  }

  public void acquired(Member member, long id) {
    Rescue rescue = underway.get(id);
    if (rescue != null && member.equals(rescue.target)) {
      underway.remove(id);
      // Its next inventory may come after the next survey.
      if (!member.strays.contains(id)) {
        member.strays.add(id);
      }
    }
  }

  /** The source is drawn at random, since some holders may lack the tag. */
  private void survey() {
    List<Found> slice = survey.next();
    spreadTags(slice);
    Map<Member, Unasked> bySource = new LinkedHashMap<>();
    for (Found object :
        slice.stream()
            .filter(each -> repairer.mayRescueUnwanted() && survey.lacksCopies(each))
            .toList()) {
      Member source = object.holders().get(loop.random().nextInt(object.holders().size()));
      bySource
          .computeIfAbsent(source, _ -> new Unasked(source, new Long2ObjectOpenHashMap<>()))
          .objects
          .put(object.id(), object);
    }
    unasked.addAll(bySource.values());
  }

  private void spreadTags(List<Found> slice) {
    Long2ObjectMap<List<Member>> peers = new Long2ObjectLinkedOpenHashMap<>();
    slice.stream()
        .filter(survey::lacksTags)
        .limit(MOST_TAGS_AT_ONCE)
        .forEach(
            each ->
                peers.put(
                    each.id(),
                    Stream.concat(each.tagged().stream(), each.holders().stream()).toList()));
    if (!relaying && !peers.isEmpty()) {
      relaying = true;
      relay.among(peers, survey.enough(), () -> relaying = false);
    }
  }

  private void askForTags(Unasked question) {
    asking++;
    tags.read(
        question.source,
        LongArrayList.toList(question.objects.keySet().longStream().sorted()),
        page -> heardTags(question, page),
        () -> asking--);
  }

  private void heardTags(Unasked question, TagPage page) {
    asking--;
    for (TagBatch tag : TagReader.oneByOne(page).toList()) {
      Found object = question.objects.remove(tag.getTags(0).getObject());
      if (object != null) {
        waiting.add(new Rescue(object, question.source, tag));
      }
    }
    page.getObjectsList().forEach(id -> question.objects.remove((long) id));
    if (!question.objects.isEmpty()) {
      unasked.add(question);
    }
  }

  private void begin(Rescue rescue) {
    long id = rescue.object.id();
    rescue.deadline = loop.now() + PATIENCE_MILLIS;
    if (!hopeless(rescue, loop.now())
        && repairer.mayRescueUnwanted()
        && targetFor(rescue.object, unplaced.get(id)) != null) {
      underway.put(id, rescue);
      rescue.source.session.order(StoreOrder.newBuilder().setVerify(id).build());
    }
  }

  /** It leaves each disk's headroom alone: nothing could make an unnamed copy give way. */
  private @Nullable Member targetFor(Found object, long size) {
    var holders = new Spread(object.holders().stream().map(holder -> holder.peer).toList());
    return placer.choose(
        size,
        member ->
            holders.onPeer(member.peer) == 0
                && member.session.disk().hasTagsDigest()
                && placer.headroom.hasSpare(member, size),
        member -> Spread.rank(holders.onMachine(member.peer), holders.onSwitch(member.peer)),
        Member.Load.CHUNKS);
  }

  private void copyIfLinksAreFree(Rescue rescue) {
    Member target = requireNonNull(rescue.target);
    OptionalDouble millis =
        repairer.bookRescue(new Budget.Flow(rescue.source, target, rescue.size));
    rescue.deadline = loop.now() + PATIENCE_MILLIS + 4 * (long) millis.orElse(0);
    if (millis.isPresent()) {
      rescue.step = Step.COPYING;
      var acquire =
          Acquire.newBuilder()
              .addSources(rescue.source.contact())
              .setBytesPerSecond(Budget.rate(rescue.size, millis.getAsDouble()));
      acquire.getObjectBuilder().setId(rescue.object.id()).setSize(rescue.size);
      target.session.order(StoreOrder.newBuilder().setAcquire(acquire).build());
    }
  }

  private boolean hopeless(Rescue rescue, long now) {
    return now > rescue.deadline
        || !survey.isUnnamed(rescue.object.id())
        || !rescue.source.reconciled
        || (rescue.target != null && !rescue.target.reconciled);
  }
}
