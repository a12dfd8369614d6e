package org.deskfarm.core.quorum.recovery;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.member.CopyDownload;
import org.deskfarm.core.quorum.recovery.Survey.Source;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Readiness;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Refound;
import org.jspecify.annotations.Nullable;

/**
 * The administrator's side of starting a new epoch when a majority of the seats is destroyed. It
 * must be handed every message, after the {@link Directory}. Everything runs on the loop.
 */
public final class Recovery implements Network.Receiver {
  /** How an attempt to begin a new epoch ended. */
  public enum Outcome {
    FOUNDED,
    /** A leader or a newer catalogue has turned up. Nothing was changed. */
    OVERTAKEN,
    /** The founder never became ready. Nothing was changed. */
    UNANSWERED,
    /** The founder was told to begin, and was not heard to. */
    UNKNOWN
  }

  /** Together, longer than a leader takes to notice that it has no quorum. */
  private static final int SURVEY_ROUNDS = 8;

  /** A survey goes on for up to so many rounds, until its last news is this many rounds old. */
  private static final int MOST_SURVEY_ROUNDS = 120;

  private static final int QUIET_ROUNDS = 6;

  private static final long ROUND_MILLIS = 500;
  private static final int REFOUND_ROUNDS = 120;
  private static final long EPOCHS_A_SECOND = 1_000_000;

  private final Loop loop;
  private final Network network;
  private final Directory directory;
  private final Map<String, Holdings> holdings = new TreeMap<>();
  private final Map<String, Contact> asked = new TreeMap<>();
  private final Map<String, Link> answeredOn = new TreeMap<>();

  /** The peers that have shown that they run, and may still be reading their disks. */
  private final Set<String> running = new TreeSet<>();

  private @Nullable CopyDownload download;
  private @Nullable Link founding;

  /** The epoch to be founded, while the peers are kept frozen. */
  private long frozenFor;

  private Set<Position> considered = Set.of();
  private @Nullable Source chosen;
  private Outcome outcome = Outcome.UNANSWERED;
  private int roundsLeft;
  private CatalogueCopy opened = CatalogueCopy.getDefaultInstance();

  public Recovery(Loop loop, Network network, Directory directory) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
  }

  /** Asks every peer that is known, or becomes known. It changes nothing. */
  public void survey(Consumer<Survey> done) {
    holdings.clear();
    running.clear();
    gather(
        this::askEveryone,
        (round, quiet) ->
            round >= SURVEY_ROUNDS
                && (heardAll(asked.keySet()) || (quiet >= QUIET_ROUNDS && heardAll(running))),
        () -> done.accept(conclude()));
  }

  /**
   * Asks again, and has the peers hold still until {@link #refound} ends or this process does. So
   * nothing that they report can be added to meanwhile.
   */
  public void freeze(Consumer<Survey> done) {
    long newest =
        conclude().sources().stream()
            .mapToLong(source -> source.head().getPosition().getEpoch())
            .max()
            .orElse(0);
    // From the clock, so that a second attempt outranks a first that nobody here has heard of. And
    // by lot, since the peers would take two attempts at the same epoch for one.
    long byClock = loop.wallClock() / 1_000 * EPOCHS_A_SECOND;
    frozenFor =
        Math.max(Math.max(directory.epoch(), newest) + 1, byClock)
            + loop.random().nextLong(EPOCHS_A_SECOND);
    Set<String> awaited = Set.copyOf(holdings.keySet());
    holdings.clear();
    running.clear();
    keepFrozen(frozenFor);
    gather(
        () -> {},
        (_, quiet) -> heardAll(awaited) || (quiet >= SURVEY_ROUNDS && heardAll(running)),
        () -> {
          Survey survey = conclude();
          considered =
              survey.sources().stream().map(Source::lastChange).collect(Collectors.toSet());
          done.accept(survey);
        });
  }

  /** Fetches a sealed source. {@code done} gets nothing if its peer stops answering. */
  public void fetch(Source source, Consumer<Optional<CatalogueCopy>> done) {
    download = new CopyDownload(loop, network.to(source.peer()), source.head(), done);
  }

  /**
   * Has the founder begin a new epoch. The source must be one that {@link #freeze} found.
   *
   * @param copy a sealed source, opened; for a log, an empty copy
   * @param before unless 0, a log's entries from this index on are left out
   */
  public void refound(
      Source source, Contact founder, CatalogueCopy copy, long before, Consumer<Outcome> done) {
    var order = Refound.newBuilder().setEpoch(frozenFor).setBefore(before);
    if (source.sealed()) {
      order.setCopy(copy.getHead().toBuilder().setParts(copy.getPartsCount()));
      opened = copy.toBuilder().setHead(order.getCopy()).build();
    }
    chosen = source;
    outcome = Outcome.UNANSWERED;
    roundsLeft = REFOUND_ROUNDS;
    refoundRound(founder, order.build(), done);
  }

  @Override
  public void receive(Link from, Message message) {
    RecoveryMessage recovery = message.getRecovery();
    if (message.hasSeating() && from.remote().role() == Identity.Role.PEER) {
      running.add(from.remote().name());
      // In a large office, the directory may have forgotten them by the next round.
      Survey.holdersIn(message.getSeating())
          .forEach(holder -> asked.putIfAbsent(holder.getName(), holder));
    } else if (recovery.hasHoldings() && asked.containsKey(from.remote().name())) {
      answeredOn.put(from.remote().name(), from);
      holdings.put(from.remote().name(), recovery.getHoldings());
    } else if (recovery.hasPull() && from.equals(founding)) {
      roundsLeft = REFOUND_ROUNDS;
      CopyDownload.serve(from, recovery.getPull(), opened);
    } else if (recovery.hasReady() && from.equals(founding)) {
      confirm(from, recovery.getReady());
    } else if (recovery.hasPart() && download != null) {
      download.receive(from, recovery.getPart());
    }
  }

  @Override
  public void broken(Link link) {
    running.remove(link.remote().name());
    if (link.equals(answeredOn.get(link.remote().name()))) {
      holdings.remove(link.remote().name());
    }
  }

  @Override
  public void found(Contact peer) {
    asked.put(peer.getName(), peer);
  }

  /** {@code enough} is given the rounds so far, and those since the last new answer. */
  private void gather(Runnable ask, BiPredicate<Integer, Integer> enough, Runnable done) {
    new Runnable() {
      private int round;
      private int quiet = -1;
      private int most;

      @Override
      public void run() {
        quiet = holdings.size() > most ? 0 : quiet + 1;
        most = Math.max(most, holdings.size());
        if (enough.test(round, quiet) || round++ == MOST_SURVEY_ROUNDS) {
          done.run();
        } else {
          ask.run();
          loop.after(ROUND_MILLIS, this);
        }
      }
    }.run();
  }

  private boolean heardAll(Set<String> peers) {
    return peers.stream().allMatch(peer -> holdings.containsKey(peer) || !asked.containsKey(peer));
  }

  private void askEveryone() {
    directory.addresses().all().forEach(peer -> asked.put(peer.getName(), peer));
    for (Contact peer : asked.values()) {
      directory.ask(peer);
      CopyDownload.send(
          network.to(peer),
          RecoveryMessage.newBuilder().setSurvey(directory.seen()).setFreezeFor(frozenFor));
    }
  }

  private Survey conclude() {
    return Survey.of(holdings, asked, directory.seating());
  }

  private void keepFrozen(long epoch) {
    if (frozenFor == epoch) {
      askEveryone();
      loop.after(ROUND_MILLIS, () -> keepFrozen(epoch));
    }
  }

  /** Peers may have been switched on since the source was chosen. */
  private void confirm(Link founder, Readiness ready) {
    Survey now = conclude();
    Source source = requireNonNull(chosen);
    if (outcome == Outcome.UNANSWERED) {
      boolean overtaken =
          now.leader() != null
              || now.sources().stream()
                  .anyMatch(
                      other -> !source.covers(other) && !considered.contains(other.lastChange()));
      outcome = overtaken ? Outcome.OVERTAKEN : Outcome.UNKNOWN;
    }
    if (outcome == Outcome.UNKNOWN) {
      CopyDownload.send(founder, RecoveryMessage.newBuilder().setConfirmed(ready));
    }
  }

  private void refoundRound(Contact founder, Refound order, Consumer<Outcome> done) {
    // A seating shows that the founder leads, and so has its log on disk.
    long epoch = directory.published().getEpoch();
    // One more round of questions shows the founder that it was heard. See LoneEpoch.
    boolean founded = outcome == Outcome.FOUNDED;
    if (epoch >= order.getEpoch()) {
      outcome = epoch == order.getEpoch() ? Outcome.FOUNDED : Outcome.OVERTAKEN;
    }
    if (founded || outcome == Outcome.OVERTAKEN || roundsLeft-- == 0) {
      frozenFor = 0;
      founding = null;
      done.accept(outcome);
      return;
    }
    founding = network.to(founder);
    CopyDownload.send(founding, RecoveryMessage.newBuilder().setRefound(order));
    directory.ask(founder);
    loop.after(ROUND_MILLIS, () -> refoundRound(founder, order, done));
  }
}
