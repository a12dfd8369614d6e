package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.seats.Replica.Objection;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Revoke;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
      assertThat(seat.objectionTo("4")).isEqualTo(Objection.REVOKED);
      assertThat(seat.objectionTo("3")).isEqualTo(Objection.NONE);
      seat.loop.run(1);
    }
  }

  @Test
  void onlyARequestThatIsTurnedAwayUnreadIsMarkedSo() {
    assertThat(seat.ask(LoneSeat.ANN, revoke("4")).getUnheard()).isTrue();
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
