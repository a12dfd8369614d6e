package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.placement.TagHolders;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.CommitDraft;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.StoreRecord;
import org.jspecify.annotations.Nullable;

/**
 * Nothing gets a name, and no client is told that something is stored, until three peers have
 * synced each of its tags. Only a number is logged beforehand. A new leader simply begins again,
 * since that takes one round trip and no particular peer.
 */
public final class Confirmations {
  private static final int NAMED = 10;

  /** A large commit's second round of tags holds up no answer but its own put's for longer. */
  private static final long LONGEST_HOLD_MILLIS = 500;

  /**
   * One wait for tags. Whoever began it closes it, once its commit has been applied or given up.
   */
  public final class Wait {
    private final long since = loop.now();
    private final Consumer<Wait> then;
    private Preparation preparation = Preparation.getDefaultInstance();
    private @Nullable Function<Preparation, CommitDraft> unnumbered;
    private @Nullable TagDelivery delivery;
    private @Nullable Refused refused;
    private boolean over;

    private Wait(Consumer<Wait> then) {
      this.then = then;
      waits.add(this);
      advanceSoon();
    }

    public boolean isOver() {
      return over;
    }

    /** For the record that commits, once the wait is over. Throws if the draft was refused. */
    public Preparation preparation() {
      if (refused != null) {
        throw refused;
      }
      return preparation;
    }

    /** For how long it has got nowhere. */
    public long idleMillis() {
      return loop.now() - (delivery == null ? since : delivery.progressAt());
    }

    public void close() {
      waits.remove(this);
    }

    private void end() {
      over = true;
      then.accept(this);
    }
  }

  private final Catalogue catalogue;
  private final Members members;
  private final Recorder recorder;
  private final Loop loop;
  private final TagHolders holders;
  private final TagCourier courier;
  private final BooleanSupplier eraBegun;
  private final Set<Wait> waits = new LinkedHashSet<>();

  /** The rounds that follow commits, and what is to run as each ends. */
  private final Map<Wait, List<Runnable>> announcing = new LinkedHashMap<>();

  /** By preparation, the rounds that are under way, and all those for earlier leaders' commits. */
  private final Map<Long, Wait> secondRounds = new HashMap<>();

  private long firstPreparation = Long.MAX_VALUE;
  private boolean advanceDue;

  /** {@code eraBegun} says whether this leader has appended the record that begins its era. */
  Confirmations(
      Catalogue catalogue,
      Members members,
      Recorder recorder,
      TagHolders holders,
      TagCourier courier,
      BooleanSupplier eraBegun) {
    this.catalogue = catalogue;
    this.members = members;
    this.recorder = recorder;
    this.holders = holders;
    this.courier = courier;
    this.eraBegun = eraBegun;
    loop = recorder.loop();
  }

  /** Tags what a commit would publish. {@code draft} may throw {@link Refused}. */
  public Wait prepare(Function<Preparation, CommitDraft> draft, Consumer<Wait> then) {
    var wait = new Wait(then);
    wait.unnumbered = draft;
    return wait;
  }

  /**
   * For restored files, and those that a put found unchanged, whose tagged holders may have been
   * replaced. The top folder stands for what only snapshots have, too.
   */
  public Wait confirm(String path, Consumer<Wait> then) {
    List<Inode> files = new ArrayList<>(catalogue.names.get(path).files().toList());
    if (path.equals(Paths.ROOT)) {
      NamedFiles.all(catalogue.names, file -> file.onlyInSnapshots)
          .forEach(named -> files.add(named.file()));
    }
    var objects = new LongOpenHashSet();
    files.forEach(file -> file.packed().forEachObject(objects::add));
    // A restore may name a file that has lost a chunk.
    objects.removeIf((long id) -> catalogue.objects.copies(id) == 0);
    var wait = new Wait(then);
    deliver(
        wait,
        NamedFiles.committedWith(files, catalogue.names),
        id -> objects.contains(id) || ObjectIds.isObjectless(id),
        COPIES);
    return wait;
  }

  /** For people: why a wait gets nowhere. */
  public String obstacle() {
    List<String> unable =
        catalogue.peers.all().stream()
            .filter(
                peer ->
                    !peer.lost
                        && members.reconciled(List.of(peer)).stream()
                            .noneMatch(courier::isWorthWaitingFor))
            .map(PeerRecord::name)
            .limit(NAMED)
            .toList();
    return "fewer than three PCs, or no holder, can sync its tags"
        + (unable.isEmpty()
            ? ""
            : ". These are away, or can't write: " + String.join(", ", unable));
  }

  /** Tells the holders that a prepared commit was made, sooner than a sweep would. */
  public void published(CommitDraft commit, long preparation) {
    Wait wait = announce(preparation, NamedFiles.of(commit, catalogue.names));
    announcing.put(wait, new ArrayList<>());
    loop.after(LONGEST_HOLD_MILLIS, () -> release(wait));
  }

  /**
   * Whether each tag of a commit has reached a peer without the mark {@code prepared}. Until then,
   * seats that are put back to a backup could take the commit for one that was given up. An earlier
   * leader may not have got so far, so asking about its commit begins that round again.
   */
  public boolean isAnnounced(long preparation) {
    Wait round = secondRounds.get(preparation);
    if (round == null && preparation < firstPreparation) {
      round =
          announce(
              preparation,
              NamedFiles.all(catalogue.names, file -> file.preparation == preparation));
    }
    return round == null || round.delivery == null || round.delivery.hasEachOnAPeer();
  }

  private Wait announce(long preparation, Deque<NamedFiles.Named> files) {
    var wait =
        new Wait(
            over -> {
              over.close();
              over.delivery = null;
              if (preparation >= firstPreparation) {
                secondRounds.remove(preparation);
              }
              release(over);
            });
    secondRounds.put(preparation, wait);
    deliver(wait, files, _ -> true, 1);
    return wait;
  }

  /** Holds an answer for a moment, so that a recovery can tell its commit from one that failed. */
  public void whenAnnounced(Runnable answer) {
    var rounds = new AtomicInteger(announcing.size() + 1);
    Runnable ended =
        () -> {
          if (rounds.decrementAndGet() == 0) {
            answer.run();
          }
        };
    announcing.values().forEach(held -> held.add(ended));
    ended.run();
  }

  /** Whether answers wait for the tags of a commit that may have been made at that time. */
  public boolean holdsAnswersSince(long time) {
    return !announcing.isEmpty() && loop.now() - time < LONGEST_HOLD_MILLIS;
  }

  private void release(Wait announcement) {
    Objects.requireNonNullElse(announcing.remove(announcement), List.<Runnable>of())
        .forEach(Runnable::run);
  }

  public void close() {
    waits.clear();
    announcing.clear();
    secondRounds.clear();
  }

  /** Whether a tag that has no object may be about to get a name. */
  boolean awaitsObjectless(long id) {
    return waits.stream()
        .anyMatch(wait -> wait.delivery != null && wait.delivery.hasObjectless(id));
  }

  void tick() {
    waits.stream().map(wait -> wait.delivery).filter(Objects::nonNull).forEach(TagDelivery::tick);
    advanceSoon();
  }

  void advanceSoon() {
    if (!advanceDue && !waits.isEmpty()) {
      advanceDue = true;
      loop.execute(this::advance);
    }
  }

  private void advance() {
    advanceDue = false;
    for (Wait wait : List.copyOf(waits)) {
      if (!wait.over && waits.contains(wait)) {
        advance(wait);
      }
    }
  }

  private void advance(Wait wait) {
    if (wait.unnumbered != null && eraBegun.getAsBoolean()) {
      number(wait, wait.unnumbered);
    } else if (!eraBegun.getAsBoolean() && !catalogue.holdings.eras.anyBegun()) {
      // No peer of this office has ever kept tags.
      wait.end();
    } else if (wait.delivery != null && wait.delivery.advance()) {
      advanceSoon();
    } else if (wait.delivery != null && wait.delivery.done()) {
      wait.end();
    }
  }

  private void number(Wait wait, Function<Preparation, CommitDraft> draft) {
    wait.unnumbered = null;
    recorder.ask(
        StoreRecord.newBuilder().setPrepare(true),
        reply -> {
          if (!waits.contains(wait)) {
            return;
          }
          wait.preparation = reply.getStore().getPrepared();
          firstPreparation = Math.min(firstPreparation, wait.preparation.getNumber());
          try {
            deliver(
                wait,
                NamedFiles.of(draft.apply(wait.preparation), catalogue.names),
                _ -> true,
                COPIES);
            advanceSoon();
          } catch (Refused refused) {
            wait.refused = refused;
            wait.end();
          }
        });
  }

  private void deliver(Wait wait, Deque<NamedFiles.Named> files, LongPredicate wanted, int copies) {
    wait.delivery =
        new TagDelivery(
            catalogue.holdings.eras,
            recorder,
            holders,
            courier,
            new TagWalk(catalogue, files),
            wanted,
            copies);
  }
}
