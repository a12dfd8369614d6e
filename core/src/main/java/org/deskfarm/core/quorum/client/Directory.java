package org.deskfarm.core.quorum.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.WhoLeads;
import org.jspecify.annotations.Nullable;

/**
 * Where the leader is, as far as one process knows. It must be handed every message and every
 * broken link. Everything runs on the loop.
 */
public final class Directory implements Network.Receiver {
  /** Keeps what was learned for the next process. */
  public interface Memory {
    /** What was last saved, or an empty seating. */
    Seating load();

    /** Called often, so it must not block. It may skip all but the newest. */
    void save(Seating seating);
  }

  /** The leader is quiet once a beat is this late. */
  private static final long LATE_MILLIS = 50;

  private static final long DOUBT_MILLIS = 200;
  private static final long ANSWER_MILLIS = 700;
  private static final long ROLL_CALL_MILLIS = 1_500;

  /** A leader of another branch is turned to after a search of this length, for its refusal. */
  private static final long STRAY_MILLIS = 2_000;

  private static final Comparator<Seating> AGE =
      Comparator.comparingLong(Seating::getEpoch)
          .thenComparingLong(Seating::getTerm)
          .thenComparingLong(Seating::getRevision);

  public final Heirs heirs;

  private final Loop loop;
  private final Network network;
  private final Memory memory;
  private final AddressBook addresses = new AddressBook();
  private final List<Consumer<Contact>> listeners = new ArrayList<>();
  private final List<QuorumStatus.Sheet> rollCalls = new ArrayList<>();
  private final Search search;
  private final VoidEpochs voidEpochs = new VoidEpochs();
  private Runnable epochVoided = () -> {};
  private Runnable switched = () -> {};
  private ReleaseSwitch lastSwitch;
  private WhoLeads question = WhoLeads.getDefaultInstance();
  private Seating seating;
  private Seating saved;
  private Position seen;
  private Position rumoured;
  private boolean trusted;
  private boolean checking;
  private boolean saveDue;
  private long heardAt;
  private long orderedAt = Long.MIN_VALUE / 2;
  private Runnable branchChanged = () -> {};

  /** The last reign that this process followed on a branch that it has left. */
  private long forsakenReign;

  /** The last peer that claimed to lead a history which lacks {@link #seen}. */
  private @Nullable Contact stray;

  /** What this process knew before the epoch that it is trying out. */
  private @Nullable Seating beforeTrial;

  /** {@code seeds} are configured peers. Their addresses are tried before remembered ones. */
  public Directory(Loop loop, Network network, Memory memory, List<Contact> seeds) {
    this.loop = loop;
    this.network = network;
    this.memory = memory;
    search = new Search(loop, this);
    heirs = new Heirs(loop, this);
    seating = memory.load();
    saved = seating;
    lastSwitch = seating.getLastSwitch();
    voidEpochs.add(seating.getVoidEpochsList());
    seen = seating.getSeen();
    rumoured = seen;
    addresses.neverForget(seating);
    contactsIn(seating).forEach(addresses::put);
    addresses.configure(seeds);
    trusted = seating.hasLeader();
    heardAt = loop.now();
  }

  /** The presumed leader. If there is none, a search begins, and listeners hear how it ends. */
  public @Nullable Contact leader() {
    if (!trusted) {
      search.begin();
      return stray != null && search.lastedMillis() >= STRAY_MILLIS
          ? addresses.current(stray)
          : null;
    }
    return addresses.current(seating.getLeader());
  }

  /** The listener is called whenever a leader is learned, or a suspected one answers after all. */
  public void onLeader(Consumer<Contact> listener) {
    listeners.add(listener);
  }

  /** The newest commit that this process has seen. Every leader must have it. */
  public Position seen() {
    return seen;
  }

  /** Roughly how many peers may be doing what this process does. A client is on its own. */
  public int size() {
    return question.hasSender() ? seating.getSize() : 0;
  }

  /** For the pauses of a loaded seat, whose load grows with the peers. */
  public long allowanceMillis() {
    return Math.min(4L * size(), 1_400);
  }

  /** The newest known seating, with the newest addresses, and no leader if it is suspected. */
  public Seating seating() {
    var current = seating.toBuilder().clearLeader().clearSeats().clearStandbys().clearPeers();
    if (trusted) {
      current.setLeader(addresses.current(seating.getLeader()));
    }
    seating.getSeatsList().forEach(seat -> current.addSeats(addresses.current(seat)));
    seating.getStandbysList().forEach(standby -> current.addStandbys(addresses.current(standby)));
    return current
        .addAllPeers(addresses.all())
        .setSeen(seen)
        .clearVoidEpochs()
        .addAllVoidEpochs(voidEpochs.list())
        .setLastSwitch(lastSwitch)
        .clearSeated()
        .clearFollowed()
        .clearAbstention()
        .clearElectorate()
        .build();
  }

  /** The leader is silent or unreachable. Only its own word, or a later term, will name one. */
  public void suspect() {
    trusted = false;
    search.begin();
  }

  /**
   * For those who wait on the leader: if it has been quiet, asks it, and suspects it if need be.
   */
  public void check() {
    Contact leader = leader();
    long askedAt = loop.now();
    if (leader == null
        || checking
        || askedAt - heardAt
            < Math.max(Timing.busyBeatMillis(size()), Timing.leaderBeatMillis(size()))
                + LATE_MILLIS
                + heirs.deferenceMillis()) {
      return;
    }
    checking = true;
    ask(leader, true);
    loop.after(
        DOUBT_MILLIS,
        () -> {
          if (heardAt < askedAt) {
            // They will then tell this process of a successor as soon as there is one.
            search.askSomeSeats();
          }
        });
    loop.after(
        ANSWER_MILLIS + allowanceMillis(),
        () -> {
          checking = false;
          if (heardAt < askedAt) {
            suspect();
          }
        });
  }

  /** Finds out which seats answer. It needs no leader. */
  public void rollCall(Consumer<QuorumStatus> result) {
    var sheet = new QuorumStatus.Sheet();
    rollCalls.add(sheet);
    search.askEveryone(); // The first answers may name seats that this process had not heard of.
    loop.after(ROLL_CALL_MILLIS / 2, search::askEveryone);
    loop.after(
        ROLL_CALL_MILLIS,
        () -> {
          rollCalls.remove(sheet);
          result.accept(sheet.result(seating, rumoured(), lastSwitch));
        });
  }

  @Override
  public void receive(Link from, Message message) {
    if (from.remote().role() != Identity.Role.PEER) {
      return;
    }
    String sender = from.remote().name();
    addresses.answered(sender);
    switch (message.getKindCase()) {
      case SEATING -> {
        rollCalls.forEach(
            sheet ->
                sheet.answered(sender, message.getSeating(), forkedFrom(message.getSeating())));
        if (message.getSeating().getSeated()) {
          search.seatAnswered();
        }
        learn(sender, message.getSeating());
        if (forkedFrom(message.getSeating()) && outgrows(seating(), message.getSeating())) {
          tell(from);
        }
      }
      case REPLY -> {
        see(message.getReply().getSeen());
        if (message.getReply().hasRedirect()) {
          learn(sender, message.getReply().getRedirect());
        }
      }
      case ORDERS -> {
        orderedAt = leads(sender) ? loop.now() : orderedAt;
        see(message.getOrders().getSeen());
        if (message.getOrders().hasSeating()) {
          learn(sender, message.getOrders().getSeating());
        }
      }
      case WHO_LEADS -> meet(sender, message.getWhoLeads().getSender());
      case SEAT -> meet(sender, message.getSeat().getSender());
      default -> {}
    }
    if (leads(sender)) {
      heardAt = loop.now();
    }
  }

  @Override
  public void broken(Link link) {
    if (link.remote().role() == Identity.Role.PEER) {
      addresses.failed(link.remote().name());
      heirs.broken(link);
      forgetStray(link.remote().name());
      if (leads(link.remote().name())) {
        suspect();
      }
    }
  }

  @Override
  public void found(Contact peer) {
    Contact contact = addresses.proved(peer);
    save();
    if (!trusted && !contact.getName().equals(question.getSender().getName())) {
      ask(contact);
    }
  }

  /** Makes this a peer's directory, which tells those that it asks where the peer is. */
  public void speakFor(Contact self) {
    question = WhoLeads.newBuilder().setSender(self).build();
    addresses.pin(self);
  }

  /** What is learned from now on is not saved, until the trial is kept. */
  public void beginTrial() {
    beforeTrial = beforeTrial == null ? seating() : beforeTrial;
  }

  public void keepTrial() {
    if (beforeTrial != null) {
      beforeTrial = null;
      save();
    }
  }

  public void undoTrial() {
    if (beforeTrial != null) {
      seating = beforeTrial;
      seen = seating.getSeen();
      rumoured = seen;
      beforeTrial = null;
      addresses.neverForget(seating);
      suspect();
    }
  }

  /** Asks a few peers who leads, even if that is known. */
  public void askAround() {
    search.askEveryone();
  }

  public AddressBook addresses() {
    return addresses;
  }

  /** The newest known seating as it came, with its leader even if that is suspected. */
  public Seating published() {
    return seating;
  }

  boolean hasLeader() {
    return trusted;
  }

  /** Whether the leader has given this peer orders within the last {@code millis}. */
  public boolean orderedWithin(long millis) {
    return trusted && loop.now() - orderedAt <= millis;
  }

  /** The listener is called when this process has left one branch of history for another. */
  public void onBranchChange(Runnable listener) {
    branchChanged = listener;
  }

  /** Shows a peer on another branch what it lacks. */
  public void tell(Link peer) {
    peer.send(Message.newBuilder().setSeating(seating()).build());
  }

  public long epoch() {
    return Math.max(seating.getEpoch(), seen.getEpoch());
  }

  /** The newest commit that this process, or anyone that it has heard from, has seen. */
  public Position rumoured() {
    return Positions.before(seen, rumoured) ? rumoured : seen;
  }

  /** Only for a position in a history that is known to include {@link #seen}. */
  public void see(Position position) {
    if (Positions.before(seen, position)
        && (forsakenReign == 0 || position.getReign() != forsakenReign)) {
      seen = position;
      if (beforeTrial == null) {
        memory.save(saved.toBuilder().setSeen(seen).build());
      }
    }
  }

  public void learn(String teller, Seating news) {
    boolean firstHand = news.hasLeader() && news.getLeader().getName().equals(teller);
    forgetStray(teller);
    declareVoid(news.getVoidEpochsList());
    noteSwitch(news.getLastSwitch());
    if (gaveWay(teller, news)) {
      forgetEpoch();
    }
    if (isVoid(news.getEpoch()) || isVoid(news.getSeen().getEpoch())) {
      contactsIn(news).forEach(addresses::suggest);
    } else if (!forkedFrom(news)) {
      follow(teller, news, firstHand);
    } else if (outgrows(news, seating())
        || (firstHand && !trusted && Lineages.includes(news.getLineage(), seen))) {
      forsakenReign = Lineages.lacks(news.getLineage(), seen) ? seen.getReign() : 0;
      seating = Seating.getDefaultInstance();
      seen = news.getSeen();
      rumoured = seen;
      trusted = false;
      follow(teller, news, firstHand);
      branchChanged.run();
    } else {
      contactsIn(news).forEach(addresses::suggest);
      stray = firstHand ? news.getLeader() : stray;
      if (leads(teller)) {
        suspect();
      }
    }
  }

  public void declareVoid(List<Long> epochs) {
    if (voidEpochs.add(epochs)) {
      if (isVoid(epoch())) {
        forgetEpoch();
      }
      save();
      epochVoided.run();
    }
  }

  public boolean isVoid(long epoch) {
    return voidEpochs.contains(epoch);
  }

  public List<Long> voidEpochs() {
    return voidEpochs.list();
  }

  public void onVoidEpoch(Runnable listener) {
    epochVoided = listener;
  }

  /** The office's latest change of release, as far as this process has heard. */
  public ReleaseSwitch lastSwitch() {
    return lastSwitch;
  }

  public void noteSwitch(ReleaseSwitch heard) {
    if (!heard.equals(lastSwitch) && supersedes(heard, lastSwitch)) {
      lastSwitch = heard;
      save();
      switched.run();
    }
  }

  /**
   * For the leader of an established epoch, whose release is the office's, whether a switch, a stop
   * or a recovery has led to it.
   */
  public void announceRelease(String release, long epoch) {
    Position last = lastSwitch.getPosition();
    noteSwitch(
        ReleaseSwitch.newBuilder()
            .setRelease(release)
            .setPosition(last.getEpoch() == epoch ? last : Positions.of(epoch, 0, 0))
            .build());
  }

  /** A later epoch's switch stands even if its release is lower, since a recovery calls one off. */
  private boolean supersedes(ReleaseSwitch one, ReleaseSwitch other) {
    int byEpoch = Long.compare(standingEpoch(one), standingEpoch(other));
    if (byEpoch != 0) {
      return byEpoch > 0;
    }
    return Releases.isAfter(one.getRelease(), other.getRelease())
        || (other.getOrLater() && !one.getOrLater() && Releases.admits(other, one.getRelease()));
  }

  private long standingEpoch(ReleaseSwitch change) {
    long epoch = change.getPosition().getEpoch();
    return isVoid(epoch) ? -1 : epoch;
  }

  public void onSwitch(Runnable listener) {
    switched = listener;
  }

  private void forgetEpoch() {
    seating = Seating.getDefaultInstance();
    seen = Position.getDefaultInstance();
    rumoured = seen;
    trusted = false;
  }

  /**
   * Whether a client hears from the founder of a {@code LoneEpoch} that it has rejoined the old.
   */
  private boolean gaveWay(String teller, Seating news) {
    return !question.hasSender()
        && seating.getLone()
        && seating.getSeatsList().stream().anyMatch(seat -> seat.getName().equals(teller))
        && news.getEpoch() < seating.getEpoch()
        && news.hasLeader()
        && news.getAbstention().isEmpty();
  }

  /** Whether the news is of another branch of this epoch, where terms say nothing of age. */
  private boolean forkedFrom(Seating news) {
    return news.getEpoch() == epoch()
        && (Lineages.partsFrom(news.getLineage(), seen)
            || Lineages.partsFrom(seating.getLineage(), news.getSeen()));
  }

  /** Whether one branch has every client's change of the other, and more. */
  private static boolean outgrows(Seating one, Seating other) {
    return Lineages.lacks(other.getLineage(), Positions.change(one.getSeen()))
        && Lineages.includes(one.getLineage(), Positions.change(other.getSeen()));
  }

  private void forgetStray(String peer) {
    stray = stray != null && stray.getName().equals(peer) ? null : stray;
  }

  private void follow(String teller, Seating news, boolean firstHand) {
    // Hearsay may be of a history from old disks, which would then pass for the true one.
    if (news.getSeen().getEpoch() > seen.getEpoch()) {
      see(news.getSeen());
    } else if (Positions.before(rumoured, news.getSeen())) {
      rumoured = news.getSeen();
    }
    boolean newer = AGE.compare(news, seating) > 0;
    boolean sameTerm = news.getEpoch() == seating.getEpoch() && news.getTerm() == seating.getTerm();
    contactsIn(news).forEach(firstHand && newer ? addresses::put : addresses::suggest);
    boolean resigned = leads(teller) && !firstHand;
    if (newer) {
      // Within a term the leader never changes, whatever the teller thinks of its health.
      boolean keepLeader = sameTerm && !news.hasLeader() && seating.hasLeader();
      seating = keepLeader ? news.toBuilder().setLeader(seating.getLeader()).build() : news;
      trusted &= sameTerm;
      addresses.neverForget(seating);
    }
    if (news.hasLeader() && !trusted && (sameTerm ? firstHand : newer)) {
      if (firstHand) {
        addresses.put(news.getLeader());
      }
      seating = seating.toBuilder().setLeader(news.getLeader()).build();
      trusted = true;
      heardAt = loop.now();
      Contact leader = addresses.current(news.getLeader());
      List.copyOf(listeners).forEach(listener -> listener.accept(leader));
    } else if (resigned && (sameTerm || !newer)) {
      suspect();
    } else if (newer && !trusted) {
      search.begin();
    }
    if (newer) {
      save();
    }
  }

  public boolean leads(String name) {
    return trusted && seating.getLeader().getName().equals(name);
  }

  private void meet(String sender, Contact claimed) {
    if (claimed.getName().equals(sender)) {
      boolean moved = !claimed.equals(addresses.find(sender));
      addresses.put(claimed);
      if (moved && !saveDue) {
        saveDue = true;
        // Every peer asks a seat after a change of leader, and most are new to its address book.
        loop.after(
            size() / 10,
            () -> {
              saveDue = false;
              save();
            });
      }
    }
  }

  private void save() {
    if (beforeTrial == null) {
      saved = seating();
      memory.save(saved);
    }
  }

  public void ask(Contact peer) {
    ask(peer, false);
  }

  void ask(Contact peer, boolean brief) {
    var asked =
        question.toBuilder()
            .setBrief(brief)
            .setEpoch(epoch())
            .setUnreachableTerm(!trusted && seating.hasLeader() ? seating.getTerm() : 0);
    network.to(peer).send(Message.newBuilder().setWhoLeads(asked).build());
  }

  /** Asks a seat to tell of every new leader, for as long as the link that is returned lasts. */
  Link subscribe(Contact seat) {
    var asked = question.toBuilder().setBrief(true).setStanding(true).setEpoch(epoch());
    Link link = network.to(addresses.current(seat));
    link.send(Message.newBuilder().setWhoLeads(asked).build());
    return link;
  }

  void discover() {
    network.discover(addresses.all());
  }

  private static Stream<Contact> contactsIn(Seating seating) {
    return Stream.of(
            seating.getPeersList(),
            seating.getKeepersList(),
            seating.getStandbysList(),
            seating.getSeatsList())
        .flatMap(List::stream);
  }
}
