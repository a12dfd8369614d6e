package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.Contact;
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
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/**
 * The product's coordinator on a PC of its own, which never leaves. Its actions take virtual time
 * at fixed prices, so that a seed replays exactly. What they really take is measured on the side.
 */
final class NightSeat implements Replica.Log, Loop, Network.Receiver {
  static final Contact CONTACT = Contact.newBuilder().setName("seat").setHost("seat").build();
  static final Identity IDENTITY = new Identity(Identity.Role.PEER, CONTACT.getName());
  static final int FLOOR = 0;
  static final Identity ANALYST = new Identity(Identity.Role.USER, "analyst");

  private static final long COMMIT_MILLIS = 5;
  private static final long NANOS_PER_MESSAGE = 20_000;
  private static final long NANOS_PER_BYTE = 30;
  private static final long TURN_NANOS = 1_000_000;

  /**
   * More in one turn mean that the leader goes round in circles, and the clock would stand still.
   */
  private static final int MOST_ACTIONS_PER_PEER = 100;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Timeline timeline;
  private final RandomGenerator random;
  private Coordinator coordinator;
  private final Seating seating;
  private Replica.@Nullable Leadership leadership;
  private final Map<Long, Runnable> timers = new HashMap<>();
  private final Deque<Runnable> ready = new ArrayDeque<>();
  private boolean working;
  private long lastTimer;
  private long busyUntilNanos;

  /** How many times the usual prices its actions take. */
  int slowness = 1;

  /** The virtual time that all its actions have taken. */
  long chargedNanos;

  /** Since the last {@link #resetMeters}. */
  long cpuNanos;

  long longestActionNanos;
  long sentBytes;

  NightSeat(Timeline timeline, VirtualNetwork network, int peers) {
    this.timeline = timeline;
    random = timeline.random().split();
    coordinator = new Coordinator(this);
    VirtualNetwork.Port port = network.attach(new VirtualLoop(timeline), IDENTITY);
    port.receiveWith(this);
    port.listen(CONTACT);
    seating =
        Seating.newBuilder().setTerm(1).setLeader(CONTACT).addSeats(CONTACT).setSize(peers).build();
  }

  /** For what was stored so long before the night. Later records must not be older. */
  StoreReply load(StoreRecord.Builder record, Duration age) {
    var entry = LogRecord.newBuilder().setStore(record).setUser(ANALYST.name());
    return accepted(coordinator.apply(entry.setTimeMillis(wallClock() - age.toMillis()).build()))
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
    return coordinator.snapshot();
  }

  /** Before it leads. */
  void restore(List<ByteString> snapshot) {
    coordinator.restore(snapshot);
  }

  void lead() {
    leadership = coordinator.lead(this);
  }

  /** Lets go of all that it holds, so that its memory can be measured. */
  void stop() {
    coordinator = new Coordinator(this);
    leadership = null;
    timers.clear();
    ready.clear();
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
    receive(
        client,
        Message.newBuilder().setRequest(Request.newBuilder().setId(id).setJob(request)).build());
    timeline.runUntil(() -> !replies.isEmpty(), Duration.ofHours(1).toMillis());
    return accepted(replies.getFirst()).getJob().getStatus();
  }

  @Override
  public void receive(Link from, Message message) {
    if (message.hasWhoLeads()) {
      from.send(Message.newBuilder().setSeating(seating).build());
    } else {
      execute(
          () -> {
            charge(message.getSerializedSize());
            requireNonNull(leadership).receive(from, message);
          });
    }
  }

  @Override
  public void broken(Link link) {
    execute(() -> requireNonNull(leadership).broken(link));
  }

  void sent(Message message) {
    sentBytes += message.getSerializedSize();
    // An office has other seats too, which tell who leads however slow the leader is.
    charge(message.getSerializedSize(), message.hasSeating() ? 1 : slowness);
  }

  /** How long it will take to get through what it has been given. */
  long busyMillis() {
    return Math.max(0, busyUntilNanos / 1_000_000 - timeline.millis());
  }

  void resetMeters() {
    cpuNanos = 0;
    longestActionNanos = 0;
    sentBytes = 0;
  }

  @Override
  public void append(LogRecord record, Consumer<Reply> applied) {
    after(COMMIT_MILLIS, () -> applied.accept(coordinator.apply(record)));
    charge(record.getSerializedSize());
  }

  @Override
  public void read(Runnable read) {
    after(COMMIT_MILLIS, read);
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
    return seating;
  }

  @Override
  public void execute(Runnable action) {
    ready.add(action);
    workSoon();
  }

  @Override
  public void after(long millis, Runnable action) {
    long timer = ++lastTimer;
    timers.put(timer, action);
    timeline.after(millis, () -> execute(requireNonNull(timers.remove(timer))));
  }

  private void workSoon() {
    if (!working && !ready.isEmpty()) {
      working = true;
      timeline.atMicros(busyUntilNanos / 1_000, this::work);
    }
  }

  /** As on a real loop, an action waits until those before it have had their time. */
  private void work() {
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    long longest = 0;
    int actions = 0;
    while (!ready.isEmpty() && busyUntilNanos < 1_000 * timeline.micros() + TURN_NANOS) {
      if (++actions > MOST_ACTIONS_PER_PEER * seating.getSize()) {
        throw new IllegalStateException("the leader doesn't come to rest");
      }
      long before = System.nanoTime();
      ready.remove().run();
      longest = Math.max(longest, System.nanoTime() - before);
    }
    // The CPU clock is too dear to read for each action, and the other counts any pause.
    long cpu = THREADS.getCurrentThreadCpuTime() - cpuBefore;
    cpuNanos += cpu;
    longestActionNanos = Math.max(longestActionNanos, Math.min(longest, cpu));
    working = false;
    workSoon();
  }

  @Override
  public long now() {
    return timeline.millis();
  }

  @Override
  public long wallClock() {
    return VirtualLoop.trueTime(timeline);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  private void charge(int bytes) {
    charge(bytes, slowness);
  }

  private void charge(int bytes, int times) {
    long nanos = times * (NANOS_PER_MESSAGE + NANOS_PER_BYTE * bytes);
    chargedNanos += nanos;
    busyUntilNanos = Math.max(busyUntilNanos, 1_000 * timeline.micros()) + nanos;
  }

  private static Reply accepted(Reply reply) {
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal().getReason(), reply.getRefusal().getMessage());
    }
    return reply;
  }
}
