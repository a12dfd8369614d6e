package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.FakeLog;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Dial;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.Seating;

/** A real leader over a log whose commits take time. Its five seats only say that they are here. */
final class LoneSeat extends FakeLog {
  static final Identity ANN = new Identity(Role.USER, "ann");
  static final Identity BOB = new Identity(Role.USER, "bob");
  static final Identity ADMIN = new Identity(Role.ADMIN, "it");

  private static final int SEATS = 5;
  private static final long COMMIT_MILLIS = 10;
  private static final long KEEPERS_MILLIS = 50;

  final Coordinator coordinator;
  final List<LogRecord> records = new ArrayList<>();

  /** The seats whose disks take no writes. */
  final List<String> stuck = new ArrayList<>();

  long tailBytes;

  /** Those of the PCs that join from now on, which are resting. */
  int usualSlots;

  private Replica.Leadership leader;
  private long serial;
  private final List<Runnable> reporters = new ArrayList<>();

  /** One end of a connection, with the replies that came on it. */
  record Line(Identity remote, long generation, List<Reply> replies, List<Dial> dials)
      implements Link {
    Line(Identity remote, long generation) {
      this(remote, generation, new ArrayList<>(), new ArrayList<>());
    }

    @Override
    public void send(Message message) {
      dials.addAll(message.getOrders().getDialsList());
      if (message.hasReply()) {
        replies.add(message.getReply());
      }
    }
  }

  /** {@code memoryBytes} is each seat's, or 0 for no limit. */
  LoneSeat(long memoryBytes) {
    this(memoryBytes, Notary.NONE);
  }

  LoneSeat(long memoryBytes, Notary notary) {
    super(new FakeLoop(1));
    coordinator = new Coordinator(loop, notary);
    var seats = Seating.newBuilder().setLeader(Contact.newBuilder().setName("0"));
    for (int seat = 0; seat < SEATS; seat++) {
      seats.addSeatsBuilder().setName("" + seat);
    }
    seating = seats.build();
    leader = coordinator.lead(this);
    seating.getSeatsList().forEach(seat -> join(seat, memoryBytes, 0));
    loop.run(5_000);
  }

  /** A new spell of leading, which no PC has found yet. Nothing may be under way. */
  void failOver() {
    leader.depose();
    leader = coordinator.lead(this);
  }

  /** Sends a request, and lets no time pass. */
  Line send(Identity caller, Request.Builder request) {
    if (!request.hasId()) {
      request.setId(RequestId.newBuilder().setCaller(1).setSerial(++serial));
    }
    var line = new Line(caller, 0);
    leader.receive(line, Message.newBuilder().setRequest(request).build());
    return line;
  }

  Reply await(Line line) {
    for (int waited = 0; line.replies.isEmpty() && waited < 10_000; waited++) {
      loop.run(1);
    }
    assertThat(line.replies).hasSize(1);
    return line.replies.getFirst();
  }

  Reply ask(Identity caller, Request.Builder request) {
    return await(send(caller, request));
  }

  /** Asks for what must be granted. */
  Reply have(Identity caller, Request.Builder request) {
    Reply reply = ask(caller, request);
    assertThat(reply.getRefusal().getMessage()).isEmpty();
    return reply;
  }

  @Override
  public void whenKept(Runnable action) {
    loop.after(KEEPERS_MILLIS, action);
  }

  @Override
  public long tailBytes() {
    return tailBytes;
  }

  @Override
  public void shortenTail(long bytes) {
    loop.after(1_000, () -> tailBytes = bytes);
  }

  @Override
  public Replica.Voters voters() {
    List<String> all = super.voters().all();
    return new Replica.Voters(
        all, all.stream().filter(seat -> !stuck.contains(seat)).toList(), stuck);
  }

  boolean isRevoked(String peer) {
    return leader.isRevoked(peer);
  }

  @Override
  protected void commit(LogRecord undated, Consumer<Reply> applied) {
    LogRecord record = undated.toBuilder().setTimeMillis(loop.wallClock()).build();
    records.add(record);
    loop.after(COMMIT_MILLIS, () -> applied.accept(coordinator.apply(record)));
  }

  /** A PC that holds no seat says hello, and goes on reporting. */
  void join(String peer, long generation) {
    join(Contact.newBuilder().setName(peer).build(), 0, generation);
  }

  int members() {
    return leader.members();
  }

  private void join(Contact seat, long memoryBytes, long generation) {
    var line = new Line(new Identity(Role.PEER, seat.getName()), generation);
    var info =
        PeerInfo.newBuilder()
            .setContact(seat)
            .setDisk(1 + Long.parseLong(seat.getName()))
            .setRelease(Releases.own())
            .setUsualSlots(usualSlots)
            .setMemoryBytes(memoryBytes);
    Message hello = Message.newBuilder().setHello(Hello.newBuilder().setInfo(info)).build();
    leader.receive(line, hello);
    // It is let in once a seat has dialled it.
    loop.run(0);
    reporters.forEach(Runnable::run);
    leader.receive(line, hello);
    var report = Report.newBuilder();
    reporters.add(
        () -> {
          report.setNumber(report.getNumber() + 1).clearDialled();
          for (Dial dial : line.dials) {
            report
                .addDialledBuilder()
                .setCheck(dial.getCheck())
                .setPeer(dial.getPeer().getName())
                .setAnswered(true);
          }
          line.dials.clear();
          leader.receive(line, Message.newBuilder().setReport(report).build());
        });
    loop.every(200, reporters.getLast());
  }
}
