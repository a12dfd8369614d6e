package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.net.Office.next;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Notary;
import org.deskfarm.format.object.NativeCrypto;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.WhoLeads;
import org.deskfarm.net.Office.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a peer lets in, for control and for data, with either library checking the signatures. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CallersTest {
  private static final Message PING =
      Message.newBuilder().setWhoLeads(WhoLeads.getDefaultInstance()).build();
  private static final byte[] HELLO = {1, 2, 3};
  private static final Identity ANN = new Identity(Role.USER, "ann");
  private static final Identity BOSS = new Identity(Role.ADMIN, "boss");

  @Parameter boolean natively;

  @AutoClose private final Office office = new Office();
  private final Issuer issuer = office.authority.appoint();
  private final Credentials member = office.authority.issue(new Identity(Role.USER, "member"));
  private final Instant later = Instant.now().plusSeconds(600);
  private Node peer;

  @BeforeEach
  void start() throws Exception {
    Credentials own = office.authority.issue(new Identity(Role.PEER, "peer"));
    peer =
        office.node(
            own, new SignatureChecker(own.authority, natively ? NativeCrypto.PROVIDER : null));
    peer.transport.streams().serveWith(stream -> stream.sendMessage(stream.receiveMessage()));
  }

  @Test
  void thoseWhomTheAuthorityOrItsIssuerCertified() throws Exception {
    assertAdmitted(office.authority.issue(BOSS));
    assertAdmitted(certified(issuer, ANN, later));
  }

  @Test
  void everyoneInACrowd() throws Exception {
    for (int number = 0; number < 32; number++) {
      assertAdmitted(certified(issuer, new Identity(Role.PEER, "pc" + number), later));
    }
  }

  @Test
  void notAnotherClustersMember() throws Exception {
    assertRefused(certified(Authority.create().appoint(), ANN, later));
  }

  /** Every name in these chains is right, so only a signature gives them away. */
  @Test
  void notACertificateThatAnotherKeySigned() throws Exception {
    ByteString otherKey = ByteString.copyFrom(Keys.generate().getPrivate().getEncoded());
    assertRefused(certified(issuer.toBuilder().setKey(otherKey).build(), ANN, later));

    Authority impostor =
        Authority.of(
            Issuer.newBuilder().setKey(otherKey).setCertificate(Pem.der(member.authority)).build());
    assertRefused(impostor.issue(ANN));
    assertRefused(certified(impostor.appoint(), ANN, later));
  }

  @Test
  void notOneThatAMemberSigned() throws Exception {
    var pretender =
        Issuer.newBuilder()
            .setKey(ByteString.copyFrom(member.key.getEncoded()))
            .setCertificate(Pem.der(member.certificate));
    assertRefused(certified(pretender.build(), ANN, later));
  }

  @Test
  void notAnAdministratorWhomOnlyTheIssuerCertified() throws Exception {
    assertRefused(certified(issuer, BOSS, later));
  }

  @Test
  void notAnExpiredCertificate() throws Exception {
    assertRefused(certified(issuer, ANN, Instant.now().minusSeconds(5)));
  }

  @Test
  void notARevokedOne() throws Exception {
    RevocationList list = peer.transport.connector.revocations;
    assertThat(list.adopt(list.sign(issuer, List.of(IssuerTest.revocation("ann", 2))))).isTrue();
    assertRefused(certified(issuer, ANN, later));
  }

  @Test
  void notAGuestToData() throws Exception {
    Node guest = office.node(certified(issuer, new Identity(Role.GUEST, "guest"), later));
    guest.transport.to(peer.contact).send(PING);
    next(peer.arrivals);
    assertThatThrownBy(() -> echo(guest)).isInstanceOf(IOException.class);
  }

  @Test
  void andItCallsOnlyThoseWhomItWouldLetIn() throws Exception {
    ByteString otherKey = ByteString.copyFrom(Keys.generate().getPrivate().getEncoded());
    Issuer forger = issuer.toBuilder().setKey(otherKey).build();
    Node honest = office.node(certified(issuer, new Identity(Role.PEER, "honest"), later));
    Node forged = office.node(certified(forger, new Identity(Role.PEER, "forged"), later));

    peer.transport.to(honest.contact).send(PING);
    peer.transport.to(forged.contact).send(PING);

    assertThat(next(honest.arrivals).message()).isEqualTo(PING);
    assertThat(next(peer.broken).remote().name()).isEqualTo("forged");
    assertThat(forged.arrivals).isEmpty();
  }

  private void assertAdmitted(Credentials credentials) throws Exception {
    Node caller = office.node(credentials);
    caller.transport.to(peer.contact).send(PING);
    assertThat(next(peer.arrivals).from().remote()).isEqualTo(credentials.identity());
    assertThat(echo(caller)).isEqualTo(HELLO);
  }

  private void assertRefused(Credentials credentials) throws Exception {
    Node caller = office.node(credentials);
    caller.transport.to(peer.contact).send(PING);
    next(caller.broken);
    assertThatThrownBy(() -> echo(caller)).isInstanceOf(IOException.class);
    assertThat(peer.arrivals).isEmpty();
  }

  private byte[] echo(Node caller) throws IOException {
    try (BulkStream stream = caller.transport.streams().open(peer.contact)) {
      stream.sendMessage(HELLO);
      return stream.receiveMessage();
    }
  }

  /** The holder trusts our authority, so any refusal is the peer's. */
  private Credentials certified(Issuer signer, Identity identity, Instant expires)
      throws Exception {
    KeyPair keys = Keys.generate();
    X509Certificate own =
        Authority.of(signer)
            .certify(
                Credentials.subjectOf(identity),
                keys.getPublic(),
                1,
                new Notary.Validity(Instant.now(), expires));
    X509Certificate signers = Pem.certificate(signer.getCertificate().toByteArray());
    return new Credentials(keys.getPrivate(), List.of(own, member.authority, signers));
  }
}
