package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Notary;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.Revoke;
import org.deskfarm.format.wire.StoreRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationsTest {
  private final LoneSeat seat = new LoneSeat(0);

  /** The gaps are shorter than a commit, than the wait for the keepers, and longer than both. */
  @ParameterizedTest
  @ValueSource(longs = {0, 15, 100})
  void revocationsLeaveAMajorityOfSeatsHoweverCloselyTheyFollow(long gapMillis) {
    var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    seat.have(ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));

    List<LoneSeat.Line> asked = new ArrayList<>();
    for (String peer : List.of("1", "2", "3", "4")) {
      var revoke =
          AccessRequest.newBuilder().setRevoke(Revoke.newBuilder().setPeer(true).setName(peer));
      asked.add(seat.send(ADMIN, Request.newBuilder().setAccess(revoke)));
      seat.loop.run(gapMillis);
    }

    assertThat(asked.stream().map(line -> seat.await(line).getRefusal().getMessage()))
        .containsExactly(
            "",
            "",
            "the coordinator needs 3's seat; first start or join more desktops",
            "the coordinator needs 4's seat; first start or join more desktops");
  }

  @Test
  void seatsThatCannotWriteDoNotMakeUpForOneThatIsRevoked() {
    seat.stuck.addAll(List.of("1", "2"));

    Reply reply = seat.ask(ADMIN, revoke("4"));

    assertThat(reply.getRefusal().getMessage()).contains("needs 4's seat", "disk of 1 and 2");
  }

  @Test
  void aVoteIsNotCountedOnFromTheMomentThatItsRevocationIsLogged() {
    var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    seat.have(ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));
    int logged = seat.records.size();
    seat.send(ADMIN, revoke("4"));
    while (seat.records.stream().skip(logged).noneMatch(LogRecord::hasAccess)) {
      seat.loop.run(1);
    }

    for (int millis = 0; millis < 200; millis++) {
      assertThat(seat.isRevoked("4")).isTrue();
      assertThat(seat.isRevoked("3")).isFalse();
      seat.loop.run(1);
    }
  }

  @Test
  void aPcThatReturnsAroundItsRevocationIsNoMemberAfterIt() {
    for (int millis = -20; millis < 100; millis += 5) {
      var office = new LoneSeat(0);
      var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
      office.have(
          ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));
      office.commit(joined("9"), _ -> {});
      office.loop.run(100);
      int members = office.members();

      office.loop.after(20 + millis, () -> office.join("9", 0));
      office.loop.run(20);
      office.have(ADMIN, revoke("9"));
      office.loop.run(1_000);

      assertThat(office.members()).as("a hello %d ms after", millis).isEqualTo(members - 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void aRevokedNameIsAMemberAgainOnlyWithACertificateFromAfterItsRevocation(
      boolean later, boolean recovered) {
    var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    seat.have(ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));
    seat.commit(joined("9"), _ -> {});
    long before = seat.loop.wallClock();
    seat.loop.run(100);
    seat.have(ADMIN, revoke("9"));
    int members = seat.members();

    // A recovery has lost the record of its second join. With none, a clock was fast.
    if (recovered) {
      seat.coordinator.recovered();
    }
    seat.join("9", later ? seat.loop.wallClock() + 1 : before);
    seat.loop.run(1_000);

    assertThat(seat.members()).isEqualTo(members + (later && recovered ? 1 : 0));
    assertThat(seat.isRevoked("9")).isEqualTo(!(later && recovered));
  }

  @Test
  void aNameThatARestoreForgotIsRevokedOnRequest() {
    var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    seat.have(ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));
    var ann = AccessRequest.newBuilder().setRevoke(Revoke.newBuilder().setName("ann"));
    assertThat(seat.ask(ADMIN, Request.newBuilder().setAccess(ann)).getRefusal().getMessage())
        .contains("--unlisted");

    ann.getRevokeBuilder().setEvenIfUnlisted(true);
    seat.have(ADMIN, Request.newBuilder().setAccess(ann));

    assertThat(seat.ask(LoneSeat.ANN, Request.newBuilder()).getRefusal().getMessage())
        .contains("revoked");
    assertThat(seat.ask(LoneSeat.ANN, revoke("4")).getUnheard()).isTrue();
  }

  @Test
  void aNameIsAdmittedAboveARevocationThatOnlyThePeersRemember() {
    long barred = Long.MAX_VALUE / 4;
    var office = new LoneSeat(0, new Remembering(new Identity(Identity.Role.ADMIN, "eve"), barred));
    var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    office.have(
        ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));

    assertThat(addAdministrator(office, "eve")).isGreaterThan(barred);
    assertThat(addAdministrator(office, "joe")).isLessThan(barred);
  }

  private record Remembering(Identity revoked, long generation) implements Notary {
    @Override
    public long barredBelow(Identity identity) {
      return identity.equals(revoked) ? generation : 0;
    }

    @Override
    public void certify(
        Issuer issuer, Holder holder, Validity validity, Consumer<ByteString> done) {
      NONE.certify(issuer, holder, validity, done);
    }

    @Override
    public void publish(Issuer issuer, List<Revocation> revocations) {}
  }

  /** Returns the generation. What the caller says of earlier revocations must not count. */
  private static long addAdministrator(LoneSeat office, String name) {
    var key = ByteString.copyFrom(new byte[91]);
    var user = AddUser.newBuilder().setName(name).setAdmin(true).setPublicKey(key);
    var add = AccessRequest.newBuilder().setAddUser(user).setBarredBelow(Long.MAX_VALUE / 2);
    return office
        .have(ADMIN, Request.newBuilder().setAccess(add))
        .getAccess()
        .getHolder()
        .getGeneration();
  }

  private static LogRecord joined(String peer) {
    var info = PeerInfo.newBuilder().setContact(Contact.newBuilder().setName(peer));
    return LogRecord.newBuilder().setStore(StoreRecord.newBuilder().setJoined(info)).build();
  }

  @Test
  void onlyARequestThatIsTurnedAwayUnreadIsMarkedSo() {
    Reply forRole = seat.ask(LoneSeat.ANN, revoke("4"));
    assertThat(forRole.getRefusal().getMessage()).contains("only an administrator");
    assertThat(forRole.getUnheard()).isFalse();
    assertThat(seat.ask(ADMIN, Request.newBuilder()).getUnheard()).isFalse();
  }

  private static Request.Builder revoke(String peer) {
    var revoke = Revoke.newBuilder().setPeer(true).setName(peer);
    return Request.newBuilder().setAccess(AccessRequest.newBuilder().setRevoke(revoke));
  }

  @Test
  void aRevokedNameIsNotLeftDrainingForItsNextHolder() {
    var issuer = Issuer.newBuilder().setKey(ByteString.copyFromUtf8("key"));
    seat.have(ADMIN, Request.newBuilder().setAccess(AccessRequest.newBuilder().setAppoint(issuer)));
    var revoke =
        AccessRequest.newBuilder().setRevoke(Revoke.newBuilder().setPeer(true).setName("4"));
    seat.have(ADMIN, Request.newBuilder().setAccess(revoke));

    var drain = Request.newBuilder().setAccess(AccessRequest.newBuilder().setDrain("4"));

    assertThat(seat.ask(ADMIN, drain).getRefusal().getMessage()).contains("revoked already");
  }
}
