package org.deskfarm.core.quorum.member;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.RequestKinds;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.raft.RaftTransport;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Dismissal;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/**
 * A peer's side of the coordinator's consensus. Every peer runs one, whether or not it holds a
 * seat. It must be handed every message and broken link, after the {@link Directory}. Everything
 * runs on the loop.
 */
public final class Seats implements Network.Receiver {
  private static final long LEAVE_MILLIS = 700;
  static final long REMINDER_MILLIS = 30_000;
  private static final long CONFIGURED_REMINDER_MILLIS = 5_000;

  private static final String LOST_HISTORY =
      "the coordinator lacks changes that were seen committed, so its seats must have been"
          + " restored from old disks. Switch on the PCs that have newer ones, and if that does not"
          + " help, run 'deskfarm admin recover'";

  private final Loop loop;
  private final Network network;
  private final Directory directory;
  private final RaftTransport raftTransport;
  private final RaftMemberLifecycle lifecycle;
  private final Refounder refounder;
  private final MetadataBackupReceiver keeper;

  /**
   * Those who asked for the leader or asked this one for something, and are told as soon as another
   * is known.
   */
  private final Set<Link> askers = new LinkedHashSet<>();

  /** The peers that have this seat as an heir. They hear of each new leader, but only once. */
  private final Set<Link> subscribers = new LinkedHashSet<>();

  private long announcedTerm;
  private Consumer<ReleaseSwitch> handedOver = _ -> {};

  public Seats(
      Loop loop,
      Network network,
      PeerInfo self,
      SeatDisk disk,
      MetadataBackupStore shelf,
      Supplier<Replica> replicas,
      Directory directory) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    directory.speakFor(self.getContact());
    raftTransport = new RaftTransport(loop, network, directory.addresses(), self);
    var ports = new SeatPorts(loop, network, raftTransport, directory, disk, shelf, replicas);
    lifecycle = new RaftMemberLifecycle(ports, self.getMayHoldSeat());
    keeper = new MetadataBackupReceiver(shelf, network.notary());
    refounder = new Refounder(ports, lifecycle, self);
    directory.onLeader(_ -> announce());
    directory.onSwitch(() -> loop.execute(this::followSwitch));
    directory.onVoidEpoch(() -> loop.execute(this::passOnVoidEpochs));
  }

  /** Reads the disk, and takes up what it finds there. */
  public void start() {
    lifecycle.start();
    followSwitch();
  }

  /**
   * The listener hears of the office's release once that may have the disk, and if a switch is
   * called off.
   */
  public void onHandover(Consumer<ReleaseSwitch> listener) {
    handedOver = listener;
  }

  private void followSwitch() {
    ReleaseSwitch last = directory.lastSwitch();
    if (Releases.isAfter(last.getRelease(), release())) {
      if (lifecycle.outlives(last.getPosition())) {
        // This epoch's leader has yet to announce its release, and then that counts.
        return;
      }
      if (lifecycle.seat() != null) {
        tellEveryPeer();
      }
      lifecycle.handOver(last.getPosition(), () -> handedOver.accept(directory.lastSwitch()));
    } else if (lifecycle.takeBack()) {
      if (!refounder.frozen()) {
        lifecycle.thaw();
      }
      if (lead() != null) {
        tellEveryPeer();
      }
      handedOver.accept(last);
    } else if (Releases.admits(last, release())) {
      handedOver.accept(last);
    }
  }

  /**
   * This PC took up a stop or a switch with a release that the office didn't. Only a leader's own
   * word will do, since what is remembered or passed on may be from before a switch.
   */
  private void followEarlierRelease(Link from, Seating news) {
    ReleaseSwitch last = directory.lastSwitch();
    if (from.remote().role() == Identity.Role.PEER
        && directory.leads(from.remote().name())
        && news.getLastSwitch().equals(last)
        && last.getPosition().getEpoch() == directory.epoch()
        && !last.getOrLater()
        && Releases.isAfter(release(), last.getRelease())) {
      handedOver.accept(last);
    }
  }

  public boolean seated() {
    return lifecycle.seated();
  }

  /** Hands over the leadership and the seat if it can, then runs {@code done}, within a second. */
  public void leave(Runnable done) {
    var finished = new AtomicBoolean();
    Runnable once =
        () -> {
          if (!finished.getAndSet(true)) {
            done.run();
          }
        };
    loop.after(LEAVE_MILLIS, once);
    lifecycle.leave(once);
  }

  @Override
  public void receive(Link from, Message message) {
    boolean fromPeer = from.remote().role() == Identity.Role.PEER;
    lifecycle.suspendIfUnheardOf();
    LoneEpoch lone = lifecycle.lone();
    if (lone != null && !isSelf(from)) {
      consult(lone, from, message);
    }
    switch (message.getKindCase()) {
      case WHO_LEADS -> {
        if (fromPeer && message.getWhoLeads().getStanding()) {
          subscribers.add(from);
        }
        Seating.Builder answer = tell(from).toBuilder();
        Seat seat = lifecycle.seat();
        if (seat != null && !fromPeer) {
          answer.setFollowed(lead() != null ? raftTransport.contact().getName() : seat.followed());
        }
        if (message.getWhoLeads().getBrief()) {
          answer.clearPeers();
        }
        from.send(Message.newBuilder().setSeating(answer).build());
        if (seat != null) {
          seat.complained(from.remote(), message.getWhoLeads().getUnreachableTerm());
        }
      }
      case SEATING -> followEarlierRelease(from, message.getSeating());
      case REQUEST -> serve(from, message, message.getRequest().getSeen());
      case HELLO, REPORT -> {
        String theirs = message.getHello().getInfo().getRelease().getVersion();
        if (!theirs.isEmpty() && !theirs.equals(release())) {
          directory.tell(from);
        }
        if (fromPeer) {
          serve(from, message, message.getHello().getSeen());
        }
      }
      case SEAT -> {
        if (fromPeer && raftTransport.understands(message.getSeat())) {
          lifecycle.receive(from, message.getSeat());
        }
      }
      case RECOVERY -> {
        RecoveryMessage recovery = message.getRecovery();
        Seat.Lead lead = lead();
        if (from.remote().role() == Identity.Role.ADMIN) {
          refounder.receive(from, recovery);
        } else if (fromPeer && recovery.hasKeep() && !refounder.frozen()) {
          keeper.receive(from, recovery.getKeep());
        } else if (fromPeer && recovery.hasKept() && lead != null) {
          lead.backupSender().receive(from, recovery.getKept());
          lead.acknowledgements().reviewSoon();
        } else if (fromPeer && recovery.hasStoring() && lead != null) {
          lead.backupSender().storing(from, recovery.getStoring());
        }
      }
      default -> {}
    }
  }

  @Override
  public void broken(Link link) {
    askers.remove(link);
    subscribers.remove(link);
    raftTransport.broken(link);
    Seat seat = lifecycle.seat();
    if (seat != null) {
      seat.broken(link);
    }
  }

  private static void consult(LoneEpoch lone, Link from, Message message) {
    lone.heard(message.getWhoLeads().getEpoch());
    lone.heard(message.getRequest().getSeen().getEpoch());
    lone.heard(message.getHello().getSeen().getEpoch());
    if (message.getSeating().getLeader().getName().equals(from.remote().name())) {
      lone.ledElsewhere(message.getSeating().getEpoch());
    }
  }

  private boolean isSelf(Link link) {
    return link.remote().role() == Identity.Role.PEER
        && link.remote().name().equals(raftTransport.contact().getName());
  }

  private void serve(Link from, Message message, Position seen) {
    Seat seat = lifecycle.seat();
    Seat.Lead lead = lead();
    // A report is of an old session with this very peer, and only a dismissal will end that.
    boolean founding = lifecycle.lone() != null && !isSelf(from) && !message.hasReport();
    if (seat == null || lead == null || (founding && seen.getEpoch() < lifecycle.epoch())) {
      redirect(from, message);
    } else if (message.hasRequest() && !message.getRequest().getRelease().equals(release())) {
      refuse(
          from,
          message.getRequest(),
          Reply.newBuilder().setRefusal(Releases.mismatch(release()).toMessage()).setUnheard(true));
    } else if (seat.includes(seen) && !(message.hasRequest() && lead.backupSender().disowned())) {
      if (founding && (message.hasHello() || RequestKinds.isChange(message.getRequest()))) {
        lifecycle.establish();
      }
      noteAsker(from);
      lead.leadership().receive(from, message);
    } else if (seen.getEpoch() > lead.log().position().getEpoch()) {
      redirect(from, message);
      directory.suspect();
    } else {
      // More likely this leader has been deposed and doesn't know yet. Then the read never runs.
      lead.log()
          .read(
              () -> {
                seat.contradict(seen);
                if (message.hasHello() && !seat.includes(Positions.change(seen))) {
                  lead.backupSender().disownedBy(from.remote().name());
                }
                refuse(from, message);
              });
    }
  }

  private void redirect(Link from, Message message) {
    if (message.hasRequest()) {
      var reply = Reply.newBuilder().setId(message.getRequest().getId()).setRedirect(tell(from));
      from.send(Message.newBuilder().setReply(reply).build());
    } else {
      from.send(Message.newBuilder().setSeating(tell(from)).build());
    }
  }

  private String release() {
    return raftTransport.release().getVersion();
  }

  private static void refuse(Link from, Request request, Reply.Builder refusal) {
    from.send(Message.newBuilder().setReply(refusal.setId(request.getId())).build());
  }

  private static void refuse(Link from, Message message) {
    if (message.hasRequest()) {
      Refusal refusal = new Refused(Refusal.Reason.INTERNAL, LOST_HISTORY).toMessage();
      refuse(from, message.getRequest(), Reply.newBuilder().setRefusal(refusal));
    } else {
      Hello hello = message.getHello();
      var dismissal =
          Dismissal.newBuilder().setBoot(hello.getBoot()).setSession(hello.getSession());
      from.send(Message.newBuilder().setDismissal(dismissal.setReason(LOST_HISTORY)).build());
    }
  }

  private Seating tell(Link asker) {
    noteAsker(asker);
    return seating();
  }

  private void noteAsker(Link asker) {
    boolean anew = askers.add(asker);
    Seat seat = lifecycle.seat();
    if (seat != null) {
      seat.reachedBy(asker.remote(), anew);
    }
  }

  private Seating seating() {
    Seat.Lead lead = lead();
    var seating = (lead != null ? lead.log().seating() : directory.seating()).toBuilder();
    if (lead == null && seating.getLeader().getName().equals(raftTransport.contact().getName())) {
      seating.clearLeader();
    }
    if (!seating.hasLeader() && lifecycle.seated()) {
      seating.setElectorate(lifecycle.electorate());
    }
    return seating
        .setSeen(directory.seen())
        .clearVoidEpochs()
        .addAllVoidEpochs(directory.voidEpochs())
        .setLastSwitch(directory.lastSwitch())
        .setSeated(lifecycle.seated())
        .setLone(lead != null && lifecycle.lone() != null)
        .setAbstention(lifecycle.abstention())
        .build();
  }

  private Seat.@Nullable Lead lead() {
    Seat seat = lifecycle.seat();
    return seat == null ? null : seat.lead();
  }

  private void announce() {
    if (lead() != null && lifecycle.unheardOf()) {
      return;
    }
    Set<Link> audience = new LinkedHashSet<>(askers);
    askers.clear();
    Seat.Lead lead = lead();
    if (lead != null) {
      directory.addresses().all().forEach(peer -> audience.add(network.to(peer)));
      loop.after(REMINDER_MILLIS, () -> remind(lead));
      loop.after(CONFIGURED_REMINDER_MILLIS, () -> remindConfigured(lead));
    }
    Seating.Builder seating = seating().toBuilder();
    if (lead != null) {
      seating.setConnected(subscribers.size());
    }
    Message news = Message.newBuilder().setSeating(seating).build();
    if (lifecycle.seated() && seating.getTerm() != announcedTerm) {
      Message brief = Message.newBuilder().setSeating(seating.clearPeers()).build();
      subscribers.forEach(link -> link.send(brief));
      audience.removeAll(subscribers);
    }
    announcedTerm = seating.getTerm();
    audience.forEach(link -> link.send(news));
  }

  /** Any seat may be the one that a profile asks, and any may lead next. */
  private void passOnVoidEpochs() {
    Contact leader = directory.leader();
    if (lead() != null) {
      tellEveryPeer();
    } else if (leader != null) {
      directory.tell(network.to(leader));
    }
  }

  private void tellEveryPeer() {
    tellAll(directory.addresses().all());
  }

  private void tellAll(List<Contact> peers) {
    Message news = Message.newBuilder().setSeating(seating()).build();
    peers.forEach(peer -> network.to(peer).send(news));
  }

  /** A new client can ask only these, and one that has just returned may know nobody else. */
  private void remindConfigured(Seat.Lead lead) {
    if (lead.equals(lead())) {
      if (lifecycle.lone() == null) {
        tellAll(directory.addresses().configuredIfAllSilent());
      }
      loop.after(CONFIGURED_REMINDER_MILLIS, () -> remindConfigured(lead));
    }
  }

  /** A peer that was off while all the others changed address can't find them, so it is told. */
  private void remind(Seat.Lead leaderLog) {
    if (leaderLog.equals(lead())) {
      if (lifecycle.lone() == null) {
        tellEveryPeer();
      }
      loop.after(REMINDER_MILLIS, () -> remind(leaderLog));
    }
  }
}
