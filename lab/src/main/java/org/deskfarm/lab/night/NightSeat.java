package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/**
 * The product's coordinator, with a log that never fails. Each leader in turn has the same state,
 * as its seat would.
 */
final class NightSeat implements Replica.Log, Network.Receiver {
  static final Identity ANALYST = new Identity(Identity.Role.USER, "analyst");

  private static final long COMMIT_MILLIS = 5;

  final LeaderLoop loop;
  final ModelSeats seats;

  private final Timeline timeline;

  /** Until it leads, and the counted one takes its state. */
  private Coordinator coordinator;

  private Replica counted;
  private Replica.@Nullable Leadership leadership;
  private Runnable askAgain = () -> {};

  /** How many times the usual prices its messages take. */
  int slowness = 1;

  /** Since the last {@link #resetMeters}. */
  long sentBytes;

  int changes;

  NightSeat(Timeline timeline, VirtualNetwork network, Hardware hardware) {
    this.timeline = timeline;
    loop =
        new LeaderLoop(
            timeline,
            hardware.peers(),
            hardware.processor().speed(),
            hardware.hosting().peersPerMachine() > 1);
    coordinator = new Coordinator(loop);
    counted = CountedCode.newCoordinator(loop);
    seats = new ModelSeats(timeline, network, hardware.peers(), this);
  }

  /** For what was stored so long before the night. Later records must not be older. */
  StoreReply load(StoreRecord.Builder record, Duration age) {
    var entry = LogRecord.newBuilder().setStore(record).setUser(ANALYST.name());
    return accepted(
            coordinator.apply(entry.setTimeMillis(loop.wallClock() - age.toMillis()).build()))
        .getStore();
  }

  void state(PolicyChange policy) {
    var entry = LogRecord.newBuilder().setUser(ANALYST.name()).setAdmin(true);
    entry.getAccessBuilder().setChangePolicy(policy);
    var _ = accepted(coordinator.apply(entry.build()));
  }

  Catalogue catalogue() {
    return coordinator.catalogue();
  }

  List<ByteString> snapshot() {
    return (leadership == null ? coordinator : counted).snapshot();
  }

  /** Before it leads. */
  void restore(List<ByteString> snapshot) {
    coordinator.restore(snapshot);
  }

  void lead() {
    List<ByteString> state = coordinator.snapshot();
    coordinator = new Coordinator(loop);
    counted.restore(state);
    leadership = counted.lead(this);
  }

  /** {@code noticed}: its connections close. Then {@code elected} runs as the next one begins. */
  void loseLeader(boolean noticed, Runnable elected) {
    if (!seating().hasLeader()) {
      return;
    }
    changes++;
    seats.loseLeader(
        noticed,
        () -> {
          loop.execute(() -> leadership = counted.lead(this));
          askAgain.run();
          elected.run();
        });
    requireNonNull(leadership).depose();
    loop.clear();
  }

  /** Lets go of all that it holds, so that its memory can be measured. */
  void stop() {
    counted = CountedCode.newCoordinator(loop);
    leadership = null;
    loop.clear();
  }

  /** As a client, which waits for the answer. */
  JobStatus ask(JobRequest.Builder request) {
    List<Reply> replies = new ArrayList<>();
    Link client =
        new Link() {
          @Override
          public Identity remote() {
            return ANALYST;
          }

          @Override
          public void send(Message message) {
            if (!message.getReply().hasWorking()) {
              replies.add(message.getReply());
            }
          }
        };
    var id = RequestId.newBuilder().setCaller(1).setSerial(timeline.micros());
    var question = Message.newBuilder().setRequest(Request.newBuilder().setId(id).setJob(request));
    askAgain = () -> receive(client, question.build());
    if (seating().hasLeader()) {
      askAgain.run();
    }
    timeline.runUntil(() -> !replies.isEmpty(), Duration.ofHours(1).toMillis());
    askAgain = () -> {};
    return accepted(replies.getFirst()).getJob().getStatus();
  }

  @Override
  public void receive(Link from, Message message) {
    loop.execute(
        () -> {
          charge(message, slowness);
          requireNonNull(leadership).receive(from, message);
        });
  }

  @Override
  public void broken(Link link) {
    loop.execute(() -> requireNonNull(leadership).broken(link));
  }

  /** Returns how long the message waits for the leader's thread. */
  long sent(Message message) {
    sentBytes += message.getSerializedSize();
    charge(message, message.hasSeating() ? 1 : slowness);
    return loop.busyMillis();
  }

  void resetMeters() {
    loop.resetMeters();
    sentBytes = 0;
  }

  @Override
  public void append(LogRecord record, Consumer<Reply> applied) {
    loop.punctually(COMMIT_MILLIS, () -> applied.accept(counted.apply(record)));
    charge(record, slowness);
  }

  @Override
  public void read(Runnable read) {
    loop.punctually(COMMIT_MILLIS, read);
  }

  @Override
  public CopyPiece seal(CopyLabel label, ByteString content) {
    return VirtualSeatDisk.unsealed(label, content);
  }

  @Override
  public Position position() {
    return Position.getDefaultInstance();
  }

  @Override
  public Seating seating() {
    return seats.seating();
  }

  private void charge(MessageLite message, int times) {
    loop.charge(message.getSerializedSize(), times);
    if (Nights.rehearsing()) {
      try {
        var _ = message.getParserForType().parseFrom(message.toByteArray());
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static Reply accepted(Reply reply) {
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal().getReason(), reply.getRefusal().getMessage());
    }
    return reply;
  }
}
