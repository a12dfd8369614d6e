package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.repair.TagReader;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.Sealed;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagOrder;

/** Seals tags, takes them to their holders, and knows which have yet to be answered for. */
public final class TagCourier {
  /** And one that has no heartbeat either is taken to be away after this long. */
  private static final long SILENT_MILLIS = 1_000;

  private static final int BATCH_BYTES = 500_000;

  /** No piece of a copy has this number, so a tag can't be passed off as one. */
  private static final int LABEL_NUMBER = -1;

  private record Sent(Member holder, LongList objects, long sum, int bytes, long at, Round round) {}

  private final Catalogue catalogue;
  private final Recorder recorder;
  private final Map<Member, Deque<Sent>> unanswered = new LinkedHashMap<>();

  /** Those that have lately failed to write tags. */
  private final Map<Member, Long> failedAt = new LinkedHashMap<>();

  TagCourier(Catalogue catalogue, Recorder recorder) {
    this.catalogue = catalogue;
    this.recorder = recorder;
  }

  /** Whether it keeps tags, and has neither failed to write some nor sat on some for long. */
  boolean serves(Member member) {
    return member.session.disk().hasTagsDigest() && !stuck(member) && !failedAt.containsKey(member);
  }

  void kept(Member holder, long sum, boolean failed) {
    if (failed) {
      failedAt.put(holder, recorder.loop().now());
    }
    Deque<Sent> sent = unanswered.get(holder);
    // The answer may be to an order of an earlier session.
    if (sent != null && sent.getFirst().sum == sum) {
      Sent first = sent.removeFirst();
      if (!failed && first.round.awaited.contains(first)) {
        first.objects.forEach(first.round.synced);
      }
      forget(first);
      if (sent.isEmpty()) {
        unanswered.remove(holder);
      }
    }
  }

  void left(Member holder) {
    Deque<Sent> sent = unanswered.remove(holder);
    if (sent != null) {
      sent.forEach(this::forget);
    }
  }

  void stopWaitingForStuck() {
    long now = recorder.loop().now();
    failedAt.values().removeIf(at -> now - at > TagReader.STUCK_MILLIS);
    unanswered.forEach(
        (holder, sent) -> {
          boolean asleep = now - sent.getFirst().at > SILENT_MILLIS && holder.session.quiet(now);
          if (asleep || stuck(holder)) {
            sent.forEach(this::forget);
          }
        });
  }

  private boolean stuck(Member holder) {
    Deque<Sent> sent = unanswered.get(holder);
    return sent != null && recorder.loop().now() - sent.getFirst().at > TagReader.STUCK_MILLIS;
  }

  private void forget(Sent sent) {
    if (sent.round.awaited.remove(sent)) {
      sent.round.awaitedBytes -= sent.bytes;
    }
  }

  /** The deliveries of one walk, which must begin at the same place in the log. */
  final class Round {
    private static final long MOST_AWAITED_BYTES = 8_000_000;

    private final TagWalk walk;
    private final LongConsumer synced;
    private final CopyLabel label;
    private final Set<Sent> awaited = new HashSet<>();
    private long awaitedBytes;

    /** {@code synced} hears of an object once for each holder that has its tag in time. */
    Round(TagWalk walk, LongConsumer synced) {
      this.synced = synced;
      this.walk = walk;
      var position = recorder.log().position().toBuilder().clearChange();
      label = CopyLabel.newBuilder().setNumber(LABEL_NUMBER).setPosition(position).build();
    }

    boolean canStep() {
      return !walk.done() && awaitedBytes < MOST_AWAITED_BYTES;
    }

    boolean done() {
      return walk.done() && awaited.isEmpty();
    }

    /** Sends each of the next tags to those who need it. */
    void step(int chunks, Function<TagWalk.Made, List<Member>> needers) {
      Map<Member, Parcel> parcels = new LinkedHashMap<>();
      walk.step(
          chunks,
          made -> {
            List<Member> holders = new ArrayList<>(needers.apply(made));
            holders.removeIf(holder -> !serves(holder));
            if (!holders.isEmpty()) {
              Sealed sealed = recorder.log().seal(label, made.tag()).getContent();
              holders.forEach(
                  holder -> parcels.computeIfAbsent(holder, Parcel::new).add(made, sealed));
            }
          });
      parcels.values().forEach(Parcel::send);
    }

    private final class Parcel {
      private final Member holder;
      private final TagBatch.Builder batch = TagBatch.newBuilder().setLabel(label);
      private long sum;
      private int bytes;

      Parcel(Member holder) {
        this.holder = holder;
      }

      void add(TagWalk.Made made, Sealed sealed) {
        if (bytes > BATCH_BYTES) {
          send();
        }
        var tag = SealedTag.newBuilder().setObject(made.object()).setDigest(made.digest());
        tag.setEra(catalogue.holdings.eras.after(made.birth()));
        batch.setKey(sealed.getKey()).addTags(tag.setContent(sealed.toBuilder().clearKey()));
        sum += made.digest();
        bytes += made.tag().size();
      }

      void send() {
        holder.order(TagOrder.newBuilder().setKeep(batch));
        var objects =
            LongArrayList.toList(batch.getTagsList().stream().mapToLong(SealedTag::getObject));
        var sent = new Sent(holder, objects, sum, bytes, recorder.loop().now(), Round.this);
        unanswered.computeIfAbsent(holder, _ -> new ArrayDeque<>()).add(sent);
        awaited.add(sent);
        awaitedBytes += bytes;
        batch.clearTags();
        sum = 0;
        bytes = 0;
      }
    }
  }
}
