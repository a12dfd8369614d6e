package org.deskfarm.core.quorum.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.SubmitJob;
import org.junit.jupiter.api.Test;

/** The test plays the leader. */
class CallerTest implements Network, Link, Directory.Memory {
  private final FakeLoop loop = new FakeLoop(1);
  private final List<Request> sent = new ArrayList<>();
  private final List<String> told = new ArrayList<>();
  private final Caller caller = new Caller(loop, this, new Directory(loop, this, this, List.of()));

  @Test
  void noChangeOvertakesAStuckOneByMoreThanTheLogRemembers() {
    for (int job = 0; job < 1_000; job++) {
      cancel(job);
    }
    answer(sent.removeFirst(), Reply.newBuilder().setStamp(7));
    Request stuck = sent.removeFirst();
    while (!sent.isEmpty()) {
      answer(sent.removeFirst(), Reply.newBuilder());
    }
    assertThat(told).hasSizeLessThan(Caller.REMEMBERED_CHANGES);

    answer(stuck, Reply.newBuilder());
    while (!sent.isEmpty()) {
      assertThat(sent.getFirst().getStamp()).isEqualTo(7);
      answer(sent.removeFirst(), Reply.newBuilder());
    }
    assertThat(told).hasSize(1_000).containsOnly("done");
  }

  @Test
  void aForgottenAnswerAndALateRevocationLeaveTheOutcomeUnknown() {
    cancel(1);
    cancel(2);
    answer(sent.removeFirst(), Reply.newBuilder().setStamp(7));
    answer(sent.removeFirst(), Reply.newBuilder().setForgotten(true));
    caller.refuseAll(new Refused(Refusal.Reason.FORBIDDEN, "revoked"));
    cancel(3);

    assertThat(told)
        .satisfiesExactly(
            first -> assertThat(first).startsWith("unknown").contains("no longer remembers"),
            second -> assertThat(second).startsWith("unknown: revoked").contains("may have been"),
            third -> assertThat(third).isEqualTo("revoked"));
  }

  @Test
  void beingTurnedAwayIsARefusalOnlyOfAChangeThatWasSentOnce() {
    var revoked = new Refused(Refusal.Reason.FORBIDDEN, "revoked").toMessage();
    cancel(1);
    cancel(2);
    answer(sent.removeFirst(), Reply.newBuilder().setStamp(7));
    answer(sent.removeFirst(), Reply.newBuilder().setRefusal(revoked).setUnheard(true));
    caller.broken(this);
    loop.run(150);
    answer(sent.removeFirst(), Reply.newBuilder().setRefusal(revoked).setUnheard(true));

    assertThat(told)
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo("revoked"),
            second -> assertThat(second).startsWith("unknown: revoked"));
  }

  @Test
  void nothingIsAskedOfAnEarlierRelease() {
    caller.checkOfficeFirst();
    ask(JobRequest.newBuilder().setLogs(1));
    cancel(1);
    answer(sent.removeFirst(), Reply.newBuilder().setStatus(ClusterStatus.getDefaultInstance()));

    assertThat(sent).isEmpty();
    assertThat(told).hasSize(2).allMatch(message -> message.contains("upgrade the office"));
  }

  @Test
  void anOfficeOfThisReleaseIsServed() {
    caller.checkOfficeFirst();
    cancel(1);
    answer(sent.removeFirst(), Reply.newBuilder().setRelease(Releases.own().getVersion()));
    answer(sent.removeFirst(), Reply.newBuilder());

    assertThat(told).containsExactly("done");
  }

  @Test
  void aRequestThatNoLinkWouldCarryIsRefusedAtOnce() {
    var key = ByteString.copyFrom(Collections.nCopies(300, ByteString.copyFrom(new byte[1 << 20])));
    ask(JobRequest.newBuilder().setSubmit(SubmitJob.newBuilder().setKey(key)));

    assertThat(sent.size()).isZero();
    assertThat(told).singleElement().asString().contains("too long");
  }

  private void cancel(long job) {
    ask(JobRequest.newBuilder().setCancel(job));
  }

  private void ask(JobRequest.Builder request) {
    caller.ask(
        Request.newBuilder().setJob(request),
        30_000,
        reply -> told.add(reply.hasRefusal() ? reply.getRefusal().getMessage() : "done"),
        why -> told.add("unknown: " + why));
  }

  private void answer(Request request, Reply.Builder reply) {
    caller.receive(this, Message.newBuilder().setReply(reply.setId(request.getId())).build());
  }

  @Override
  public Identity remote() {
    return new Identity(Identity.Role.PEER, "leader");
  }

  @Override
  public void send(Message message) {
    sent.add(message.getRequest());
  }

  @Override
  public Link to(Contact peer) {
    return this;
  }

  @Override
  public void probe(Contact peer, Consumer<Boolean> answered) {}

  @Override
  public Seating load() {
    return Seating.newBuilder().setLeader(Contact.newBuilder().setName("leader")).build();
  }

  @Override
  public void save(Seating seating) {}
}
