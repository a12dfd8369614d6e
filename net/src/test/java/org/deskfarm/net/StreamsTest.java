package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.net.Office.next;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.WhoLeads;
import org.deskfarm.net.BulkStream.Broken;
import org.deskfarm.net.Office.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class StreamsTest {
  private static final byte[] HELLO = {1, 2, 3};

  @AutoClose private final Office office = new Office();
  private Node ann;
  private Node bob;
  private Cable cable;

  @BeforeEach
  void start() throws Exception {
    ann = office.peer("ann");
    bob = office.peer("bob");
    cable = office.own(new Cable(bob.contact));
    serve(stream -> stream.sendMessage(stream.receiveMessage()));
  }

  @Test
  void bothEndsPaceAndCountAStreamBetweenFloorsAndNoOther() throws Exception {
    serve(stream -> stream.send(ByteBuffer.allocate(300_000)));
    TrunkPacers sender = bob.transport.streams().pacers();
    sender.limit(List.of(TrunkAllowance.newBuilder().setBytesPerSecond(1_000_000).build()));
    Contact attic = cable.contact.toBuilder().setFloor("attic").build();
    bob.transport.streams().sitOn("attic");
    ann.transport.streams().sitOn("attic");
    try (BulkStream near = ann.transport.streams().open(attic)) {
      near.receive(ByteBuffer.allocate(300_000));
    }
    assertThat(sender.takeUses().getFirst().getSentBytes()).isZero();

    ann.transport.streams().sitOn("cellar");
    long start = System.nanoTime();
    try (BulkStream far = ann.transport.streams().open(attic)) {
      far.receive(ByteBuffer.allocate(300_000));
    }

    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(250));
    assertThat(sender.takeUses().getFirst().getSentBytes()).isEqualTo(300_000);
    assertThat(ann.transport.streams().pacers().takeUses().getFirst().getReceivedBytes())
        .isEqualTo(300_000);
  }

  @Test
  void aFileOnASlowLinkShowsItsProgressInSmallSteps(@TempDir Path folder) throws Exception {
    serve(stream -> stream.receive(ByteBuffer.allocate(100_000)));
    ann.transport.streams().sitOn("cellar");
    ann.transport
        .streams()
        .pacers()
        .limit(List.of(TrunkAllowance.newBuilder().setBytesPerSecond(1_000_000).build()));
    List<Long> steps = new ArrayList<>();

    try (var file = FileChannel.open(Files.write(folder.resolve("run"), new byte[100_000]));
        BulkStream far =
            ann.transport.streams().open(cable.contact.toBuilder().setFloor("attic").build())) {
      far.send(file, 0, file.size(), steps::add);
    }

    assertThat(steps).hasSize(5).containsOnly(20_000L);
  }

  @Test
  void aNamedLinkCountsOnlyWhatCrossesIt() throws Exception {
    serve(stream -> stream.send(ByteBuffer.allocate(30_000)));
    TrunkPacers sender = bob.transport.streams().pacers();
    sender.limit(
        Stream.of("/a/", "/b/", "/c/")
            .map(site -> TrunkAllowance.newBuilder().setPlace(site).build())
            .toList());
    bob.transport.streams().sitOn("/a/1");
    for (String floor : List.of("/a/2", "/b/1")) {
      ann.transport.streams().sitOn(floor);
      try (BulkStream stream = open()) {
        stream.receive(ByteBuffer.allocate(30_000));
      }
    }

    assertThat(sender.takeUses())
        .extracting(use -> use.getPlace() + use.getSentBytes())
        .containsExactlyInAnyOrder("60000", "/a/30000", "/b/30000");
  }

  private void serve(Streams.Handler handler) {
    bob.transport.streams().serveWith(handler);
  }

  private BulkStream open() throws IOException {
    return ann.transport.streams().open(cable.contact);
  }

  private byte[] echo(byte[] message) throws IOException {
    try (BulkStream stream = open()) {
      stream.sendMessage(message);
      return stream.receiveMessage();
    }
  }

  private static byte[] noise(int seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  @Test
  void manyStreamsShareOneConnectionWithoutMixing() throws Exception {
    List<Callable<Boolean>> calls = new ArrayList<>();
    for (int seed = 0; seed < 60; seed++) {
      byte[] sent = noise(seed, seed * seed * 700);
      calls.add(() -> Arrays.equals(echo(sent), sent));
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> intact : threads.invokeAll(calls)) {
        assertThat(intact.get()).isTrue();
      }
    }
    assertThat(cable.connections).hasValue(1);
  }

  @Test
  void aFileRegionReachesAChannel(@TempDir Path folder) throws Exception {
    byte[] content = noise(1, 3_000_000);
    try (FileChannel file = FileChannel.open(Files.write(folder.resolve("file"), content))) {
      serve(stream -> stream.send(file, 17, 2_500_000));
      var received = new ByteArrayOutputStream();
      try (BulkStream stream = open()) {
        stream.receive(Channels.newChannel(received), 2_500_000);
        assertThatThrownBy(stream::receiveMessage).isInstanceOf(Broken.class);
      }
      assertThat(received.toByteArray()).isEqualTo(Arrays.copyOfRange(content, 17, 2_500_017));
      serve(_ -> Thread.sleep(5_000));
      try (BulkStream stream = open()) {
        assertThatThrownBy(() -> stream.send(file, 2_999_999, 2)).isInstanceOf(EOFException.class);
      }
    }
  }

  @Test
  void aRefusalCanBeReadAfterTheSendFails() throws Exception {
    serve(stream -> stream.sendMessage(stream.remote().name().getBytes(UTF_8)));
    try (BulkStream stream = open()) {
      assertThatThrownBy(() -> stream.send(ByteBuffer.allocate(5_000_000)))
          .isInstanceOf(Broken.class);
      assertThat(stream.receiveMessage()).asString(UTF_8).isEqualTo("ann");
    }
  }

  @Test
  void aStalledReaderHoldsUpOnlyItsOwnWriterAndIsNotTakenForDead() throws Exception {
    var sent = new AtomicLong();
    var serving = new CountDownLatch(1);
    serve(
        stream -> {
          serving.countDown();
          while (sent.get() < 4_000_000) {
            stream.send(ByteBuffer.allocate(10_000));
            sent.addAndGet(10_000);
          }
        });
    try (BulkStream stalled = open()) {
      serving.await();
      serve(stream -> stream.sendMessage(stream.receiveMessage()));
      // As long as a slow sync, and longer than the limit on silence.
      Thread.sleep(5_000);
      assertThat(echo(HELLO)).isEqualTo(HELLO);
      assertThat(sent.get()).isLessThanOrEqualTo(BulkStream.WINDOW_BYTES);
      stalled.receive(ByteBuffer.allocate(4_000_000));
    }
  }

  @Test
  void aNarrowStreamsWriterStaysOnlyALittleAhead() throws Exception {
    int block = 100_000;
    var sent = new AtomicLong();
    serve(
        stream -> {
          stream.narrow();
          while (sent.get() < 40L * block) {
            stream.send(ByteBuffer.allocate(block));
            sent.addAndGet(block);
          }
        });
    try (BulkStream stream = open()) {
      stream.narrow();
      for (int received = block; received <= 40 * block; received += block) {
        stream.receive(ByteBuffer.allocate(block));
        Thread.sleep(10);
        assertThat(sent.get()).isLessThanOrEqualTo(received + BulkStream.NARROW_WINDOW_BYTES);
      }
    }
  }

  @Test
  void aSlowLinkIsWaitedForAndControlDoesNotQueueBehindIt() throws Exception {
    cable.bytesPerSecond = 100_000;
    var done = new CountDownLatch(1);
    serve(
        stream -> {
          stream.receive(ByteBuffer.allocate(550_000));
          done.countDown();
          stream.sendMessage(HELLO);
        });
    try (BulkStream stream = open()) {
      stream.send(ByteBuffer.allocate(550_000));
      ann.transport
          .to(cable.contact)
          .send(Message.newBuilder().setWhoLeads(WhoLeads.getDefaultInstance()).build());
      next(bob.arrivals);
      assertThat(done.getCount()).isOne();
      assertThat(stream.receiveMessage()).isEqualTo(HELLO);
    }
  }

  @Test
  void aFrozenPeerIsGivenUpOnAndUsedAgainWhenItWakes() throws Exception {
    assertThat(echo(HELLO)).isEqualTo(HELLO);
    cable.silent = true;
    assertThatThrownBy(() -> echo(HELLO)).hasMessage("lost bob: it is silent");
    cable.silent = false;
    assertThat(echo(HELLO)).isEqualTo(HELLO);
  }

  @Test
  void patientEndsOutlastASilenceThatWouldEndTheirConnection() throws Exception {
    ann.transport.streams().bePatient(4);
    bob.transport.streams().bePatient(4);
    try (BulkStream stream = open()) {
      stream.sendMessage(HELLO);
      assertThat(stream.receiveMessage()).isEqualTo(HELLO);
    }
    try (BulkStream stream = open()) {
      cable.silent = true;
      CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(() -> cable.silent = false);
      stream.sendMessage(HELLO);
      assertThat(stream.receiveMessage()).isEqualTo(HELLO);
    }
  }

  @Test
  void anImpatientStreamGivesUpAlone() throws Exception {
    try (BulkStream patient = open();
        BulkStream hasty = ann.transport.streams().open(cable.contact, Duration.ofSeconds(1))) {
      cable.silent = true;
      assertThatThrownBy(hasty::receiveMessage).hasMessage("lost bob: it is silent");
      cable.silent = false;
      assertThatThrownBy(() -> hasty.sendMessage(HELLO)).isInstanceOf(Broken.class);
      patient.sendMessage(HELLO);
      assertThat(patient.receiveMessage()).isEqualTo(HELLO);
      assertThat(ann.transport.streams().learnedPatience())
          .isGreaterThan(bob.transport.streams().learnedPatience());
    }
  }

  @Test
  void openingFailsIfThePeerIsGoneOrIsAnother() {
    var other = bob.contact.toBuilder().setName("carol").build();
    assertThatThrownBy(() -> ann.transport.streams().open(other))
        .hasMessage("lost carol: its address now belongs to bob");
    bob.transport.close();
    assertThatThrownBy(() -> ann.transport.streams().open(bob.contact))
        .isInstanceOf(Broken.class)
        .hasMessageContaining("refused");
  }

  @Test
  void abortAndInterruptEndAWait() throws Exception {
    try (BulkStream stream = open()) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(stream::receiveMessage).isInstanceOf(InterruptedIOException.class);
      assertThat(Thread.interrupted()).isTrue();

      ann.loop.after(100, () -> ann.transport.streams().abort("bob"));
      assertThatThrownBy(stream::receiveMessage).hasMessageContaining("called off");
    }
    assertThat(echo(HELLO)).isEqualTo(HELLO);
  }

  @Test
  void callingOffTransfersWithAPeerThatWasOnlySlowCostsNoHandshake() throws Exception {
    assertThat(echo(HELLO)).isEqualTo(HELLO);
    cable.silent = true;
    ann.transport.streams().bePatient(10);
    for (int warning = 0; warning < 5; warning++) {
      try (BulkStream stream = open()) {
        ann.transport.streams().abort("bob");
        assertThatThrownBy(stream::receiveMessage).hasMessageContaining("called off");
      }
    }
    cable.silent = false;

    assertThat(echo(HELLO)).isEqualTo(HELLO);
    assertThat(cable.connections).hasValue(1);
  }

  @Test
  void theConnectionEndsIfThePeerStaysSilent() throws Exception {
    assertThat(echo(HELLO)).isEqualTo(HELLO);
    cable.silent = true;
    ann.transport.streams().bePatient(0.05);

    while (ann.transport.streams().connectedTo(cable.contact)) {
      ann.transport.streams().abort("bob");
      Thread.sleep(50);
    }

    cable.silent = false;
    ann.transport.streams().bePatient(1);
    assertThat(echo(HELLO)).isEqualTo(HELLO);
    assertThat(cable.connections).hasValue(2);
  }

  @Test
  void anOversizedMessageIsRefusedUnread() throws Exception {
    serve(stream -> stream.send(ByteBuffer.allocate(4).putInt(0, Integer.MAX_VALUE)));
    try (BulkStream stream = open()) {
      assertThatThrownBy(stream::receiveMessage).hasMessageContaining("2147483647 bytes");
    }
  }

  /** After an OPEN: an unknown kind, two bad counts, the same OPEN, and more than a window. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "090000000100000000",
        "01000000017fffffff",
        "0200000001ffffffff",
        "000000000100000000",
        "01000000010000000100010000000100100000"
      })
  void aMalformedFrameEndsItsConnection(String hex) {
    List<BulkStream> opened = new ArrayList<>();
    var channel =
        new EmbeddedChannel(
            new BulkConnection(
                new Identity(Identity.Role.USER, "u"),
                new Patience(() -> 0),
                new TrunkPacers(),
                opened::add,
                _ -> {}));
    var bytes =
        Unpooled.copiedBuffer(
            HexFormat.of().parseHex("000000000100000000" + hex), new byte[BulkStream.WINDOW_BYTES]);
    assertThatThrownBy(() -> channel.writeInbound(bytes))
        .isInstanceOf(CorruptedFrameException.class);
    assertThat(channel.isOpen()).isFalse();
    assertThatThrownBy(() -> opened.getFirst().sendMessage(HELLO)).isInstanceOf(Broken.class);
  }
}
