package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.net.Office.next;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.WhoLeads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the issuer's key can sign, and how its revocations travel. */
class IssuerTest {
  private static final Message PING =
      Message.newBuilder().setWhoLeads(WhoLeads.getDefaultInstance()).build();

  private final Office office = new Office();
  private final Issuer issuer = office.authority.appoint();
  private final Credentials anyone = office.authority.issue(new Identity(Role.USER, "anyone"));

  @AfterEach
  void stop() throws Exception {
    office.close();
  }

  @Test
  void itCertifiesUsersButNotAdministrators() throws Exception {
    Office.Node peer = office.peer("peer");
    Office.Node admin = office.node(certified(Role.ADMIN, "eve", 1));
    admin.transport.to(peer.contact).send(PING);
    next(admin.broken);
    office.node(certified(Role.USER, "ann", 1)).transport.to(peer.contact).send(PING);
    assertThat(next(peer.arrivals).from().remote()).isEqualTo(new Identity(Role.USER, "ann"));
  }

  @Test
  void aRevocationIsPassedOnAndSparesALaterHolderOfTheName() throws Exception {
    Office.Node leader = office.peer("leader");
    Office.Node middle = office.peer("middle");
    Office.Node far = office.peer("far");
    Office.Node ann = office.node(certified(Role.USER, "ann", 1));
    var told = new CountDownLatch(1);
    ann.transport.whenRevoked(told::countDown);
    ann.transport.to(far.contact).send(PING);
    next(far.arrivals);
    middle.transport.to(leader.contact);

    leader.transport.notary().publish(issuer, List.of(revocation("ann", 2)));
    far.transport.to(middle.contact);

    next(ann.broken);
    ann.transport.to(far.contact).send(PING);
    assertThat(told.await(30, TimeUnit.SECONDS)).isTrue();
    assertThat(far.arrivals).isEmpty();
    office.node(certified(Role.USER, "ann", 3)).transport.to(far.contact).send(PING);
    next(far.arrivals);
  }

  @Test
  void aListCountsOnlyIfTheIssuerSignedItAndOutlastsARestart(@TempDir Path folder)
      throws Exception {
    var list = new RevocationList(new SignatureChecker(anyone.authority));
    List<Revocation> ann = List.of(revocation("ann", 2));
    Issuer pretender =
        Issuer.newBuilder()
            .setKey(ByteString.copyFrom(anyone.key.getEncoded()))
            .setCertificate(Pem.der(anyone.certificate))
            .build();
    assertThat(list.adopt(list.sign(pretender, ann))).isFalse();
    assertThat(list.adopt(list.sign(Authority.create().appoint(), ann))).isFalse();
    assertThat(list.adopt(list.sign(issuer, ann).toBuilder().setVersion(99).build())).isFalse();
    assertThat(list.adopt(list.sign(issuer, ann))).isTrue();
    // As from a catalogue that was recovered without the first.
    assertThat(list.adopt(list.sign(issuer, List.of(revocation("bob", 5))))).isTrue();

    list.save(folder.resolve("list"));
    var restarted = new RevocationList(new SignatureChecker(anyone.authority));
    restarted.load(folder.resolve("list"));
    Credentials old = certified(Role.USER, "ann", 1);
    assertThat(restarted.bars(old.identity(), old.certificate)).isTrue();
  }

  @Test
  void theListsOfTwoHistoriesBothCountWhicheverIsMetFirst(@TempDir Path folder) throws Exception {
    var signer = new RevocationList(new SignatureChecker(anyone.authority));
    var lists =
        List.of(
            signer.sign(issuer, List.of(revocation("ann", 2))),
            signer.sign(issuer, List.of(revocation("bob", 5), revocation("cat", 6))));
    for (var order : List.of(lists, lists.reversed())) {
      var list = new RevocationList(new SignatureChecker(anyone.authority));
      order.forEach(list::adopt);
      list.save(folder.resolve("list"));
      var restarted = new RevocationList(new SignatureChecker(anyone.authority));
      restarted.load(folder.resolve("list"));

      for (String name : List.of("ann", "bob", "cat")) {
        Credentials old = certified(Role.USER, name, 1);
        assertThat(restarted.bars(old.identity(), old.certificate)).as(name).isTrue();
      }
      assertThat(order).noneMatch(restarted::adopt);
    }
  }

  @Test
  void aShorterListReachesTheLeaderWhoSignsBoth() throws Exception {
    Office.Node leader = office.peer("leader");
    Office.Node old = office.peer("old");
    RevocationList list = old.transport.connector.revocations;
    list.adopt(list.sign(issuer, List.of(revocation("ann", 2))));
    leader.transport.notary().publish(issuer, List.of(revocation("bob", 5)));

    old.transport.to(leader.contact);

    for (int waited = 0; list.signed().getVersion() != 7 && waited < 30_000; waited += 10) {
      Thread.sleep(10);
    }
    assertThat(list.signed().getVersion()).isEqualTo(7);
  }

  @Test
  void aRunningPeerShowsItsRenewedCertificate() throws Exception {
    KeyPair keys = Keys.generate();
    var identity = new Identity(Role.PEER, "peer");
    Office.Node peer = office.node(certified(identity, keys, 1, Instant.now().minusSeconds(5)));
    Office.Node ann = office.node(anyone);
    ann.transport.to(peer.contact).send(PING);
    next(ann.broken);

    peer.transport.renew(certified(identity, keys, 1, Instant.now().plusSeconds(600)));
    ann.transport.to(peer.contact).send(PING);
    assertThat(next(peer.arrivals).message()).isEqualTo(PING);
  }

  @Test
  void aRenewalThatEndsSoonerOrHasNotBegunIsRefused() throws Exception {
    var identity = new Identity(Role.PEER, "pc");
    KeyPair keys = Keys.generate();
    Credentials old = certified(identity, keys, 1, Instant.now().plus(Duration.ofDays(265)));

    assertThat(old.renewed(leaderOff(Duration.ZERO, old, keys)).expires()).isAfter(old.expires());
    assertThatThrownBy(() -> old.renewed(leaderOff(Duration.ofDays(-365), old, keys)))
        .hasMessageContaining("clocks");
    assertThatThrownBy(() -> old.renewed(leaderOff(Duration.ofDays(800), old, keys)))
        .hasMessageContaining("clock");
  }

  @Test
  void aRenewalThatWouldLockItsHolderOutIsRefused() throws Exception {
    KeyPair keys = Keys.generate();
    Instant soon = Instant.now().plusSeconds(600);
    Credentials old = certified(new Identity(Role.PEER, "pc"), keys, 1, soon);
    Credentials other = certified(new Identity(Role.PEER, "other"), keys, 1, soon);
    Reply.Builder forged =
        leaderOff(Duration.ZERO, old, keys).ask(Request.newBuilder()).toBuilder();
    forged.getAccessBuilder().setIssuer(Authority.create().appoint().getCertificate());

    assertThatThrownBy(() -> old.renewed(leaderOff(Duration.ZERO, old, Keys.generate())))
        .hasMessageContaining("another name or key");
    assertThatThrownBy(() -> old.renewed(leaderOff(Duration.ZERO, other, keys)))
        .hasMessageContaining("another name or key");
    assertThatThrownBy(() -> old.renewed(_ -> forged.build())).hasMessageContaining("doesn't back");
  }

  /** A leader that renews with a clock which is wrong by so much. */
  private Requests leaderOff(Duration error, Credentials old, KeyPair keys) throws Exception {
    Instant then = Instant.now().plus(error);
    var validity = new Notary.Validity(then, then.plus(Duration.ofDays(365)));
    X509Certificate certificate =
        Authority.of(issuer)
            .certify(Credentials.subjectOf(old.identity()), keys.getPublic(), 1, validity);
    var grant =
        AccessReply.newBuilder()
            .setCertificate(Pem.der(certificate))
            .setIssuer(issuer.getCertificate());
    return _ -> Reply.newBuilder().setAccess(grant).build();
  }

  private Credentials certified(Role role, String name, long generation) throws Exception {
    return certified(
        new Identity(role, name), Keys.generate(), generation, Instant.now().plusSeconds(600));
  }

  private Credentials certified(Identity identity, KeyPair keys, long generation, Instant expires)
      throws Exception {
    X509Certificate certificate =
        Authority.of(issuer)
            .certify(
                Credentials.subjectOf(identity),
                keys.getPublic(),
                generation,
                new Notary.Validity(Instant.now(), expires));
    var grant =
        AccessReply.newBuilder()
            .setCertificate(Pem.der(certificate))
            .setIssuer(issuer.getCertificate());
    return anyone.granted(keys.getPrivate(), grant.build());
  }

  static Revocation revocation(String user, long generation) {
    return Revocation.newBuilder().setRole("USER").setName(user).setGeneration(generation).build();
  }
}
