package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.net.Office.next;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.format.wire.Dismissal;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.WhoLeads;
import org.deskfarm.net.Office.Arrival;
import org.deskfarm.net.Office.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlTest {
  @AutoClose private final Office office = new Office();
  private Node ann;
  private Node bob;

  @BeforeEach
  void start() throws Exception {
    ann = office.peer("ann");
    bob = office.peer("bob");
  }

  private static Message message(long number, int padding) {
    var body = Dismissal.newBuilder().setSession(number).setReason("x".repeat(padding));
    return Message.newBuilder().setDismissal(body).build();
  }

  @Test
  void messagesArriveInOrderAndRepliesReturnOnTheSameLink() throws Exception {
    Link link = ann.transport.to(bob.contact);
    for (int number = 1; number <= 2_000; number++) {
      link.send(message(number, number));
    }
    Link back = null;
    for (int number = 1; number <= 2_000; number++) {
      Arrival arrival = next(bob.arrivals);
      assertThat(arrival.message()).isEqualTo(message(number, number));
      back = arrival.from();
    }
    assertThat(back.remote()).isEqualTo(new Identity(Role.PEER, "ann"));
    back.send(message(7, 0));
    assertThat(next(ann.arrivals)).isEqualTo(new Arrival(link, message(7, 0)));
    assertThat(ann.transport.to(bob.contact.toBuilder().setFloor("2").build())).isSameAs(link);
  }

  @Test
  void aHugeMessagePassesAndSoDoesTheOneBehindIt() throws Exception {
    Link link = ann.transport.to(bob.contact);
    link.send(message(1, 100_000_000));
    link.send(message(2, 0));
    assertThat(next(bob.arrivals).message().getDismissal().getReason().length())
        .isEqualTo(100_000_000);
    assertThat(next(bob.arrivals).message()).isEqualTo(message(2, 0));
  }

  @Test
  void theQueueToASilentPeerIsBounded() throws Exception {
    Cable cable = office.own(new Cable(bob.contact));
    cable.silent = true;
    Link link = ann.transport.to(cable.contact);
    Message megabyte = message(1, 1_000_000);
    for (int count = 0; count < 500; count++) {
      link.send(megabyte);
    }
    cable.silent = false;
    int arrived = 0;
    while (next(bob.arrivals).message().equals(megabyte)) {
      if (++arrived == 32) {
        link.send(message(2, 0));
      }
    }
    assertThat(arrived).isEqualTo(Backlogs.MOST_BYTES_OF_A_LINK / 1_000_000);
  }

  @Test
  void aBusyLoopStopsTheReading() throws Exception {
    var busy = new CompletableFuture<Void>();
    bob.loop.execute(busy::join);
    Link link = ann.transport.to(bob.contact);
    Message megabyte = message(1, 1_000_000);
    for (int count = 0; count < 250; count++) {
      link.send(megabyte);
      Thread.sleep(10);
    }
    busy.complete(null);
    int arrived = 0;
    while (next(bob.arrivals).message().equals(megabyte)) {
      if (++arrived == 32) {
        ann.loop.execute(() -> sendUntilClosed(link));
      }
    }
    // One backlog at each end, and what the sockets hold.
    assertThat(arrived).isLessThan(3 * (int) Backlogs.MOST_BYTES_OF_A_LINK / 1_000_000);
  }

  private void sendUntilClosed(Link link) {
    link.send(message(2, 0));
    ann.loop.after(50, () -> sendUntilClosed(link));
  }

  @Test
  void aPeerThatMovesIsFollowed() throws Exception {
    Link old = ann.transport.to(bob.contact);
    old.send(message(1, 0));
    next(bob.arrivals);
    bob.transport.close();
    assertThat(next(ann.broken)).isSameAs(old);

    Link refused = ann.transport.to(bob.contact);
    assertThat(next(ann.broken)).isSameAs(refused).isNotSameAs(old);

    Node moved = office.peer("bob");
    ann.transport.to(moved.contact).send(message(2, 0));
    assertThat(next(moved.arrivals).message()).isEqualTo(message(2, 0));
  }

  @Test
  void anAddressThatNowBelongsToAnotherPeerGetsNothingButIsNoted() throws Exception {
    Link link = ann.transport.to(bob.contact.toBuilder().setName("carol").build());
    link.send(message(1, 0));
    assertThat(next(ann.broken)).isSameAs(link);
    assertThat(bob.arrivals).isEmpty();
    assertThat(next(ann.found)).isEqualTo(bob.contact);
  }

  @Test
  void pulsesGoOnWhileTheLoopIsBusyAndStopWhenItIsFree() throws Exception {
    Link link = ann.transport.to(bob.contact);
    link.send(message(1, 0));
    Link far = next(bob.arrivals).from();
    var released = new CompletableFuture<Boolean>();
    ann.loop.execute(
        () -> {
          link.pulseIfLate();
          released.join();
        });

    // Receipts come at most once in 5 s, so three in a row are pulses.
    long start = System.nanoTime();
    for (int pulse = 0; pulse < 3; pulse++) {
      while (!far.pulsedWithin(20)) {
        Thread.sleep(1);
      }
      Thread.sleep(50);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(9));
    released.complete(true);
    while (far.pulsedWithin(1_000)) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(60));
      Thread.sleep(50);
    }
  }

  @Test
  void aProbeIsAnsweredOnlyByAPeerThatLetsTheCallerIn() throws Exception {
    Credentials foreign = Authority.create().issue(new Identity(Role.PEER, "eve"));
    X509Certificate ours = office.authority.issue(foreign.identity()).authority;
    Node eve = office.node(new Credentials(foreign.key, List.of(foreign.certificate, ours)));
    BlockingQueue<String> answered = new LinkedBlockingQueue<>();

    eve.transport.probe(bob.contact, result -> answered.add("eve " + result));
    assertThat(next(answered)).isEqualTo("eve false");
    ann.transport.probe(bob.contact, result -> answered.add("ann " + result));

    assertThat(next(answered)).isEqualTo("ann true");
    assertThat(answered).isEmpty();
    assertThat(bob.arrivals).isEmpty();
  }

  @Test
  void aUserIsNotTakenForThePeerOfTheSameName() throws Exception {
    Node user = office.node(office.authority.issue(new Identity(Role.USER, "bob")));
    ann.transport.to(user.contact).send(message(1, 0));
    next(ann.broken);
    assertThat(user.arrivals).isEmpty();
  }

  @Test
  void anotherClustersCertificateIsRefusedInBothDirections() throws Exception {
    Credentials foreign = Authority.create().issue(new Identity(Role.PEER, "eve"));
    // She trusts our authority, so any refusal is ours.
    var trusting =
        new Credentials(
            foreign.key,
            List.of(foreign.certificate, office.authority.issue(foreign.identity()).authority));
    Node eve = office.node(trusting);

    eve.transport.to(ann.contact).send(message(1, 0));
    next(eve.broken);
    ann.transport.to(eve.contact).send(message(2, 0));
    next(ann.broken);
    assertThat(ann.arrivals).isEmpty();
    assertThat(eve.arrivals).isEmpty();
  }

  @Test
  void plainTextOnThePortHarmsNothing() throws Exception {
    try (var socket = new Socket(bob.contact.getHost(), bob.contact.getPort())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(16);
    }
    ann.transport.to(bob.contact).send(message(1, 0));
    assertThat(next(bob.arrivals).message()).isEqualTo(message(1, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7fffffff", "ffffffff", "00000002ffff"})
  void aMalformedOrOversizedFrameIsAnErrorOfItsConnectionAlone(String hex) {
    var channel = new EmbeddedChannel(linkOf(bob, new Identity(Role.USER, "u")));
    var frame = Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex));
    assertThatThrownBy(() -> channel.writeInbound(frame)).isInstanceOf(DecoderException.class);
    assertThat(bob.arrivals).isEmpty();
  }

  @Test
  void aLinkClosesWithoutReceiptsButNotWithThem() {
    var sender = linkOf(ann, new Identity(Role.PEER, "bob"));
    var near = new EmbeddedChannel(sender);
    var far = new EmbeddedChannel(linkOf(bob, new Identity(Role.PEER, "ann")));
    for (int second = 0; second < 60; second++) {
      sender.send(message(1, 0));
      passOneSecond(near, far);
      carry(near, far);
      carry(far, near);
    }
    assertThat(near.isOpen()).isTrue();
    for (int second = 0; second < 30; second++) {
      sender.send(message(1, 0));
      passOneSecond(near);
    }
    assertThat(sender.isBroken()).isTrue();
  }

  @Test
  void bothEndsGetPulsesWhileALongMessageIsArriving() {
    var sender = linkOf(ann, new Identity(Role.PEER, "bob"));
    var reader = linkOf(bob, new Identity(Role.PEER, "ann"));
    var near = new EmbeddedChannel(sender);
    var far = new EmbeddedChannel(reader);

    far.writeInbound(ControlLink.encode(near, message(1, 100_000)).writerIndex(16_000));
    carry(far, near);

    assertThat(List.of(sender, reader)).allMatch(end -> end.pulsedWithin(3_600_000));
  }

  @Test
  void messagesCountAgainstTheLinksThatTheyCrossWhoeverOpenedTheConnection() throws Exception {
    ann.transport.streams().sitOn("/a/1");
    bob.transport.streams().sitOn("/b/1");
    var question = WhoLeads.newBuilder().setSender(ann.contact.toBuilder().setFloor("/a/1"));
    Link link = ann.transport.to(bob.contact.toBuilder().setFloor("/b/1").build());

    link.send(Message.newBuilder().setWhoLeads(question).build());
    next(bob.arrivals).from().send(message(1, 50_000));
    link.send(message(2, 20_000));
    next(ann.arrivals);
    next(bob.arrivals);

    assertThat(controlBytes(ann)).isBetween(20_000L, 22_000L);
    assertThat(controlBytes(bob)).isBetween(50_000L, 52_000L);
  }

  private static long controlBytes(Node node) {
    return node.transport.streams().pacers().takeUses().getFirst().getControlBytes();
  }

  private static ControlLink linkOf(Node node, Identity remote) {
    return new ControlLink(
        remote, "", new TrunkPacers(), Backlogs.ofThisProcess(), node.loop, () -> node);
  }

  private static void passOneSecond(EmbeddedChannel... channels) {
    for (EmbeddedChannel channel : channels) {
      channel.advanceTimeBy(1, SECONDS);
      channel.runPendingTasks();
    }
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.writeInbound(bytes);
    }
  }
}
