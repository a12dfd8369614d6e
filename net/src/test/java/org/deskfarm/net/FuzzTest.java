package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.SignedRevocations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each decoder gets seeded mutations of a good input, and may only accept or refuse them. */
class FuzzTest {
  private static final int ROUNDS = 5_000;
  private static final Identity ANN = new Identity(Role.USER, "ann");

  private final Random random = new Random(1);
  private final Authority authority = Authority.create();
  private final Profile profile =
      new Profile(
          authority.issue(ANN),
          List.of(Contact.newBuilder().setName("pc").setHost("localhost").setPort(1).build()));

  private interface Decoder {
    void decode(byte[] input) throws Exception;
  }

  @Test
  void aTokenThatPowerShellSavedIsRead() throws Exception {
    byte[] saved = ("\uFEFF" + Tokens.encode(profile) + "\r\n").getBytes(UTF_16LE);
    assertThat(Tokens.decode(new String(saved, UTF_8)).peers()).isEqualTo(profile.peers());
  }

  @Test
  void tokens() throws Exception {
    byte[] token = Tokens.encode(profile).getBytes(ISO_8859_1);
    fuzz(token, IOException.class, input -> Tokens.decode(new String(input, ISO_8859_1)));
  }

  @Test
  void profiles(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("profile");
    profile.write(file);
    fuzz(
        Files.readAllBytes(file),
        IOException.class,
        input -> Profile.read(Files.write(file, input)));
  }

  @Test
  void revocations() throws Exception {
    X509Certificate root = profile.credentials().authority;
    SignedRevocations good =
        new RevocationList(new SignatureChecker(root))
            .sign(authority.appoint(), List.of(IssuerTest.revocation("ann", 2)));
    fuzz(
        good.toByteArray(),
        IOException.class,
        input -> {
          var list = new RevocationList(new SignatureChecker(root));
          if (list.adopt(SignedRevocations.parseFrom(input))) {
            assertThat(list.signed().getList()).isEqualTo(good.getList());
          }
        });
  }

  @Test
  void controlFrames() throws Exception {
    byte[] message =
        Message.newBuilder()
            .setSeating(Seating.newBuilder().setTerm(3).addAllSeats(profile.peers()))
            .build()
            .toByteArray();
    var frames = ByteBuffer.allocate(2 * (4 + message.length));
    frames.putInt(message.length).put(message).putInt(message.length).put(message);
    try (var loop = new EventLoop()) {
      fuzz(
          frames.array(),
          DecoderException.class,
          input ->
              feed(
                  new ControlLink(
                      ANN, "", new TrunkPacers(), Backlogs.ofThisProcess(), loop, () -> null),
                  input));
    }
  }

  @Test
  void bulkFrames() throws Exception {
    var frames = ByteBuffer.allocate(5 * BulkConnection.HEADER_BYTES + 8);
    frames.put(BulkConnection.OPEN).putInt(0).putInt(0);
    frames.put(BulkConnection.DATA).putInt(0).putInt(8).putLong(7);
    frames.put(BulkConnection.CREDIT).putInt(0).putInt(8);
    frames.put(BulkConnection.PING).putInt(0).putInt(0);
    frames.put(BulkConnection.CLOSE).putInt(0).putInt(0);
    fuzz(
        frames.array(),
        DecoderException.class,
        input ->
            feed(
                new BulkConnection(ANN, new Patience(() -> 0), new TrunkPacers(), _ -> {}, _ -> {}),
                input));
  }

  /** In two pieces, as TCP might. */
  private void feed(ChannelHandler handler, byte[] input) {
    var channel = new EmbeddedChannel(handler);
    int cut = random.nextInt(input.length + 1);
    try {
      channel.writeInbound(Unpooled.copiedBuffer(input, 0, cut));
      channel.writeInbound(Unpooled.copiedBuffer(input, cut, input.length - cut));
    } finally {
      var _ = channel.pipeline().close();
    }
  }

  private void fuzz(byte[] good, Class<? extends Exception> refusal, Decoder decoder)
      throws Exception {
    decoder.decode(good);
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] input = mutate(good);
      Throwable failure = catchThrowable(() -> decoder.decode(input));
      if (failure != null) {
        assertThat(failure).as("for %s", HexFormat.of().formatHex(input)).isInstanceOf(refusal);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private byte[] mutate(byte[] good) {
    byte[] input =
        Arrays.copyOf(
            good, random.nextInt(4) == 0 ? 1 + random.nextInt(good.length + 8) : good.length);
    for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
      int at = random.nextInt(input.length);
      input[at] =
          (byte) (random.nextBoolean() ? random.nextInt() : input[at] ^ (1 << random.nextInt(8)));
    }
    return input;
  }
}
