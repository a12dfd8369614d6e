package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Lineage;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;

class SealTest {
  private static final Position BASE = Position.newBuilder().setEpoch(1).setIndex(5).build();
  private static final Position END = BASE.toBuilder().setIndex(9).build();
  private static final ByteString STATE = ByteString.copyFromUtf8("a file's key");
  private static final ByteString BATCH = ByteString.copyFromUtf8("a later put");

  private final Authority authority = Authority.create();
  private final Credentials desktop = authority.issue(new Identity(Identity.Role.PEER, "7"));
  private final SealOpener opener = new SealOpener(authority, _ -> false);

  @Test
  void aCopyOpensOnlyWithItsClustersAuthority() throws Exception {
    CatalogueCopy sealed = SealedCopy.of(pieces(desktop));

    assertThat(new String(sealed.toByteArray(), StandardCharsets.ISO_8859_1))
        .doesNotContain("a file's key", "a later put");
    assertThat(opener.open(sealed).getPartsList()).containsExactly(STATE, BATCH);
    assertThat(opener.open(sealed).getHead().getBatches()).isEqualTo(1);
    assertThatThrownBy(() -> new SealOpener(Authority.create(), _ -> false).open(sealed))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aKeeperCanNeitherForgeACopyNorPassAnOldOneOffAsNew() throws Exception {
    KeyPair keys = Keys.generate();
    var validity = new Notary.Validity(Instant.now(), Instant.now().plusSeconds(600));
    X509Certificate seatless =
        authority.certify(
            "CN=laptop,OU=PEER" + Credentials.SEATLESS, keys.getPublic(), 1, validity);
    var laptop = new Credentials(keys.getPrivate(), List.of(seatless, desktop.authority));
    var impostor = new Credentials(keys.getPrivate(), desktop.certificates);
    List<ByteString> honest = pieces(desktop);
    CopyPiece.Builder relabelled = CopyPiece.parseFrom(honest.getLast()).toBuilder();
    relabelled.getLabelBuilder().getPositionBuilder().setIndex(99);

    List<CatalogueCopy> forgeries =
        List.of(
            SealedCopy.of(pieces(laptop)),
            SealedCopy.of(pieces(impostor)),
            SealedCopy.of(List.of(honest.getFirst(), relabelled.build().toByteString())),
            SealedCopy.of(honest.subList(1, 2)),
            SealedCopy.of(honest).toBuilder().clearParts().addParts(honest.getFirst()).build());

    assertThat(forgeries)
        .allSatisfy(
            forged ->
                assertThatThrownBy(() -> opener.open(forged)).isInstanceOf(IOException.class));
  }

  @Test
  void aCopyOpensThoughAnOlderKeeperToldNoLineageButNotIfItToldAnother() throws Exception {
    CatalogueCopy.Builder sealed = SealedCopy.of(pieces(desktop)).toBuilder();

    sealed.getHeadBuilder().clearLineage();
    assertThat(opener.open(sealed.build()).getPartsList()).containsExactly(STATE, BATCH);

    sealed.getHeadBuilder().getLineageBuilder().setEpoch(1).addReigns(END);
    assertThatThrownBy(() -> opener.open(sealed.build())).isInstanceOf(IOException.class);
  }

  @Test
  void whatARevokedDesktopSealedDoesNotOpen() {
    var knowing = new SealOpener(authority, Pem.der(desktop.certificate)::equals);

    assertThatThrownBy(() -> knowing.open(SealedCopy.of(pieces(desktop))))
        .isInstanceOf(SealOpener.RevokedSealer.class)
        .hasMessageContaining("peer 7");
  }

  @Test
  void aSeatlessPeerIsBelievedOnlyAboutASignedCopy() {
    CopyHead signed = SealedCopy.of(pieces(desktop)).getHead();
    var claims = Holdings.newBuilder().setLog(signed).setLeading(true).setMayHoldSeat(true);

    assertThat(believed(claims.setCopy(signed)))
        .isEqualTo(Holdings.newBuilder().setCopy(signed).build());
    assertThat(believed(claims.setCopy(signed.toBuilder().clearInPieces())))
        .isEqualTo(Holdings.getDefaultInstance());
  }

  @Test
  void aSeatlessPeerMaySayWhichReleaseItRunsAndWhomARecoveryShouldAsk() {
    assertThat(believed(Holdings.newBuilder().setRelease("1.2.3")).getRelease()).isEqualTo("1.2.3");

    Contact seat = Contact.newBuilder().setName("7").build();
    var told = Seating.newBuilder().setEpoch(9).setLeader(seat).addSeats(seat);
    assertThat(
            Seatless.credible(Message.newBuilder().setSeating(told).build())
                .map(Message::getSeating))
        .contains(Seating.newBuilder().addKeepers(seat).build());
  }

  private static Holdings believed(Holdings.Builder claims) {
    Message message =
        Message.newBuilder().setRecovery(RecoveryMessage.newBuilder().setHoldings(claims)).build();
    return Seatless.credible(message).orElseThrow().getRecovery().getHoldings();
  }

  private static List<ByteString> pieces(Credentials sealer) {
    var seal = new CatalogueSeal(sealer);
    CopyLabel first =
        CopyLabel.newBuilder()
            .setBase(BASE)
            .setBaseParts(1)
            .setAfter(BASE)
            .setLineage(Lineage.newBuilder().setEpoch(1).addReigns(BASE))
            .setPosition(BASE)
            .build();
    CopyLabel second = first.toBuilder().setNumber(1).setPosition(END).build();
    return List.of(seal.seal(first, STATE).toByteString(), seal.seal(second, BATCH).toByteString());
  }
}
