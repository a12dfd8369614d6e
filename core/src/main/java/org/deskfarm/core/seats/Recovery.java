package org.deskfarm.core.seats;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Refound;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/**
 * The administrator's side of starting a new epoch when a majority of the seats is destroyed. It
 * must be handed every message, after the {@link Directory}. Everything runs on the loop.
 */
public final class Recovery implements Network.Receiver {
  /**
   * The newest state of the catalogue that a peer holds.
   *
   * @param sealed it is a sealed copy, not a seat's or standby's log
   */
  public record Source(Contact peer, CopyHead head, boolean sealed) {}

  /**
   * What the peers have.
   *
   * @param leader set if the coordinator works, so that there is nothing to recover
   * @param sources the newest first
   * @param seen the newest commit that anyone who answered has seen
   * @param desktops those that answered and may hold a seat
   * @param silentHolders seats, standbys and keepers that did not answer, and may hold more
   */
  public record Survey(
      @Nullable String leader,
      List<Source> sources,
      Position seen,
      boolean contradicted,
      int answers,
      List<Contact> desktops,
      List<String> silentHolders) {
    /** Whether someone has seen a commit that this source lacks. */
    public boolean lacksCommits(Source source) {
      return contradicted || Positions.before(source.head().getPosition(), seen);
    }

    /** Who can begin a new epoch from this source. */
    public Optional<Contact> founder(Source source) {
      return !source.sealed() || desktops.contains(source.peer())
          ? Optional.of(source.peer())
          : desktops.stream().findFirst();
    }
  }

  /** Together, longer than a leader takes to notice that it has no quorum. */
  private static final int SURVEY_ROUNDS = 8;

  private static final long ROUND_MILLIS = 500;
  private static final int REFOUND_ROUNDS = 120;

  private final Loop loop;
  private final Network network;
  private final Directory directory;
  private final Map<String, Holdings> holdings = new TreeMap<>();
  private final Map<String, Contact> asked = new TreeMap<>();
  private final Map<String, Link> answeredOn = new TreeMap<>();
  private @Nullable CopyDownload download;
  private @Nullable Link founding;
  private CatalogueCopy opened = CatalogueCopy.getDefaultInstance();

  public Recovery(Loop loop, Network network, Directory directory) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
  }

  /** Asks every peer that is known, or becomes known. It changes nothing. */
  public void survey(Consumer<Survey> done) {
    holdings.clear();
    surveyRound(SURVEY_ROUNDS, done);
  }

  /** Fetches a sealed source. {@code done} gets nothing if its peer stops answering. */
  public void fetch(Source source, Consumer<Optional<CatalogueCopy>> done) {
    download = new CopyDownload(loop, network.to(source.peer()), source.head(), done);
  }

  /**
   * Has the founder begin a new epoch, and tells whether that was seen to happen.
   *
   * @param copy a sealed source, opened; for a log, an empty copy
   */
  public void refound(Source source, Contact founder, CatalogueCopy copy, Consumer<Boolean> done) {
    // From the clock, so that a second attempt outranks a first that nobody here has heard of.
    long epoch =
        Math.max(
            Math.max(directory.epoch(), source.head().getPosition().getEpoch()) + 1,
            loop.wallClock() / 1_000);
    var order = Refound.newBuilder().setEpoch(epoch);
    if (source.sealed()) {
      order.setCopy(copy.getHead().toBuilder().setParts(copy.getPartsCount()));
      opened = copy.toBuilder().setHead(order.getCopy()).build();
    }
    refoundRound(founder, order.build(), REFOUND_ROUNDS, done);
  }

  @Override
  public void receive(Link from, Message message) {
    RecoveryMessage recovery = message.getRecovery();
    if (recovery.hasHoldings() && asked.containsKey(from.remote().name())) {
      answeredOn.put(from.remote().name(), from);
      holdings.put(from.remote().name(), recovery.getHoldings());
    } else if (recovery.hasPull() && from.equals(founding)) {
      CopyDownload.serve(from, recovery.getPull(), opened);
    } else if (recovery.hasPart() && download != null) {
      download.receive(from, recovery.getPart());
    }
  }

  @Override
  public void broken(Link link) {
    if (link.equals(answeredOn.get(link.remote().name()))) {
      holdings.remove(link.remote().name());
    }
  }

  private void surveyRound(int left, Consumer<Survey> done) {
    if (left == 0) {
      done.accept(conclude());
      return;
    }
    directory.addresses().all().forEach(peer -> asked.put(peer.getName(), peer));
    for (Contact peer : asked.values()) {
      directory.ask(peer);
      CopyDownload.send(network.to(peer), RecoveryMessage.newBuilder().setSurvey(directory.seen()));
    }
    loop.after(ROUND_MILLIS, () -> surveyRound(left - 1, done));
  }

  private Survey conclude() {
    String leader = null;
    List<Source> sources = new ArrayList<>();
    List<Contact> desktops = new ArrayList<>();
    for (var answer : holdings.entrySet()) {
      Contact peer = requireNonNull(asked.get(answer.getKey()));
      Holdings held = answer.getValue();
      leader = held.getLeading() && !held.getContradicted() ? peer.getName() : leader;
      if (held.getMayHoldSeat()) {
        desktops.add(peer);
      }
      if (held.hasLog()) {
        sources.add(new Source(peer, held.getLog(), false));
      }
      if (held.hasCopy()) {
        sources.add(new Source(peer, held.getCopy(), true));
      }
    }
    Comparator<Source> worth =
        Comparator.comparing((Source source) -> source.head().getPosition(), Positions.ORDER)
            .thenComparing(source -> !source.sealed());
    Seating seating = directory.seating();
    List<String> silent =
        Stream.of(seating.getSeatsList(), seating.getStandbysList(), seating.getKeepersList())
            .flatMap(List::stream)
            .map(Contact::getName)
            .filter(name -> !holdings.containsKey(name))
            .toList();
    sources.sort(worth.reversed());
    boolean contradicted = holdings.values().stream().anyMatch(Holdings::getContradicted);
    return new Survey(
        leader, sources, directory.rumoured(), contradicted, holdings.size(), desktops, silent);
  }

  private void refoundRound(Contact founder, Refound order, int left, Consumer<Boolean> done) {
    if (directory.epoch() >= order.getEpoch() || left == 0) {
      done.accept(directory.epoch() == order.getEpoch());
      return;
    }
    founding = network.to(founder);
    CopyDownload.send(founding, RecoveryMessage.newBuilder().setRefound(order));
    directory.ask(founder);
    loop.after(ROUND_MILLIS, () -> refoundRound(founder, order, left - 1, done));
  }
}
