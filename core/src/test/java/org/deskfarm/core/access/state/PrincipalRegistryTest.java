package org.deskfarm.core.access.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.Enrol;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Invite;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.Revoke;
import org.deskfarm.format.wire.RevokePeers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrincipalRegistryTest {
  private static final ByteString KEY = ByteString.copyFrom(new byte[91]);
  private static final long NOW = 1_000_000;

  private final Catalogue catalogue = new Catalogue();
  private PrincipalRegistry register =
      new PrincipalRegistry(catalogue, AccessImage.getDefaultInstance());
  private int keysMade;

  @BeforeEach
  void appoint() {
    apply(AccessRequest.newBuilder().setAppoint(Issuer.newBuilder().setKey(KEY)), "admin", NOW);
  }

  @Test
  void anInvitationEndsWithItsTimeOrItsUsesAcrossASnapshot() {
    String guest = invite(2, true);
    assertThatThrownBy(() -> enrol("late", guest, NOW + 101)).hasMessageContaining("expired");
    enrol("one", guest, NOW);
    var image = AccessImage.newBuilder();
    register.save(image);
    register = new PrincipalRegistry(catalogue, image.build());

    assertThatThrownBy(() -> enrol("one", guest, NOW)).hasMessageContaining("already");
    assertThatThrownBy(() -> enrol("a,OU=ADMIN", guest, NOW)).hasMessageContaining("a name is");
    enrol("two", guest, NOW);
    assertThatThrownBy(() -> enrol("three", guest, NOW)).hasMessageContaining("used up");
  }

  @Test
  void anInvitationCanForbidSeats() {
    assertThat(enrol("desktop", invite(1, true), NOW).getMayHoldSeat()).isTrue();
    assertThat(enrol("laptop", invite(1, false), NOW).getMayHoldSeat()).isFalse();
  }

  @Test
  void aNameIsFreeAfterItsRevocationEvenIfTheClockWentBack() {
    String guest = invite(2, true);
    Holder old = enrol("pc", guest, NOW);
    var revoke = Revoke.newBuilder().setPeer(true).setName("pc");
    apply(AccessRequest.newBuilder().setRevoke(revoke), "admin", NOW - 500);
    assertThat(register.isRevoked(new Identity(Role.PEER, "pc"))).isTrue();

    Holder again = enrol("pc", guest, NOW - 900);
    assertThat(register.revocations().getFirst().getGeneration())
        .isStrictlyBetween(old.getGeneration(), again.getGeneration());
  }

  @Test
  void askingAgainWithTheSameKeyUsesUpNothing() {
    String guest = invite(1, true);
    var enrol =
        AccessRequest.newBuilder().setEnrol(Enrol.newBuilder().setName("pc").setPublicKey(KEY));
    assertThat(apply(enrol, guest, NOW)).isEqualTo(apply(enrol, guest, NOW + 1));
  }

  @Test
  void onlyAnInvitationToRejoinGivesANameAgainAndBarsItsOldKey() {
    Holder old = enrol("pc", invite(1, true), NOW);
    assertThatThrownBy(() -> enrol("pc", invite(1, true), NOW)).hasMessageContaining("--rejoin");
    var invite =
        Invite.newBuilder().setPublicKey(KEY).setLifetimeMillis(100).setUses(1).setMayRejoin(true);
    String guest = apply(AccessRequest.newBuilder().setInvite(invite), "admin", NOW).getName();
    var keyless = AccessRequest.newBuilder().setEnrol(Enrol.newBuilder().setName("pc"));
    assertThatThrownBy(() -> apply(keyless, guest, NOW)).hasMessageContaining("key");
    assertThat(register.revocations()).isEmpty();

    Holder again = enrol("pc", guest, NOW);
    assertThat(again.getMayHoldSeat()).isFalse();
    assertThat(register.revocations().getFirst().getGeneration())
        .isStrictlyBetween(old.getGeneration(), again.getGeneration());
  }

  @Test
  void someoneWhomARecoveryForgotCanBeRevoked() {
    var revoke = Revoke.newBuilder().setName("bob");
    assertThatThrownBy(() -> apply(AccessRequest.newBuilder().setRevoke(revoke), "admin", NOW))
        .hasMessageContaining("no user named bob");

    apply(AccessRequest.newBuilder().setRevoke(revoke.setEvenIfUnlisted(true)), "admin", NOW);

    assertThat(register.isRevoked(new Identity(Role.USER, "bob"))).isTrue();
    assertThat(register.isRevoked(new Identity(Role.ADMIN, "bob"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsTheOtherRoleOfSomeoneWhoWasAddedAgain(boolean admin) {
    var bob = AddUser.newBuilder().setName("bob").setAdmin(admin).setPublicKey(KEY);
    apply(AccessRequest.newBuilder().setAddUser(bob), "admin", NOW);
    var revoke =
        AccessRequest.newBuilder()
            .setRevoke(Revoke.newBuilder().setName("bob").setEvenIfUnlisted(true));
    assertThatThrownBy(() -> apply(revoke, "bob", NOW)).hasMessageContaining("yourself");

    apply(revoke, "admin", NOW);

    assertThat(register.isRevoked(new Identity(Role.USER, "bob"))).isTrue();
    assertThat(register.isRevoked(new Identity(Role.ADMIN, "bob"))).isTrue();
  }

  @Test
  void aPcThatARecoveryForgotCanBeRevokedByForce() {
    var revoke = RevokePeers.newBuilder().addNames("stolen").setEvenIfUnlisted(true);
    assertThatThrownBy(() -> apply(AccessRequest.newBuilder().setRevokePeers(revoke), "admin", NOW))
        .hasMessageContaining("add --force");

    apply(AccessRequest.newBuilder().setRevokePeers(revoke.setForce(true)), "admin", NOW);

    assertThat(register.isRevoked(new Identity(Role.PEER, "stolen"))).isTrue();
  }

  /** The peers bar a certificate only if its generation is below the revocation's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationOutranksWhatALostHistoryCertifiedByAFastClock(boolean listed) {
    String guest = invite(3, true);
    if (listed) {
      enrol("pc", guest, NOW);
    }
    long forgotten = NOW + Duration.ofDays(3_650).toMillis();

    var pc = RevokePeers.newBuilder().addNames("pc").setEvenIfUnlisted(true).setForce(true);
    apply(AccessRequest.newBuilder().setRevokePeers(pc), "admin", NOW);
    var bob = Revoke.newBuilder().setName("bob").setEvenIfUnlisted(true);
    apply(AccessRequest.newBuilder().setRevoke(bob), "admin", NOW);

    assertThat(register.revocations())
        .allMatch(revocation -> revocation.getGeneration() > forgotten)
        .map(revocation -> revocation.getRole() + " " + revocation.getName())
        .containsExactly("PEER pc", "USER bob", "ADMIN bob", "MONITOR bob");
    assertThat(enrol("other", guest, NOW).getGeneration()).isLessThan(NOW + 100);
    long barred = register.revocations().getFirst().getGeneration();
    long again = enrol("pc", guest, NOW).getGeneration();
    assertThat(again).isGreaterThan(barred);
    apply(AccessRequest.newBuilder().setRevokePeers(pc.clearEvenIfUnlisted()), "admin", NOW);
    assertThat(register.revocations().getFirst().getGeneration()).isGreaterThan(again);
  }

  /** Each way is enough: the office knows that it was recovered, or its peers remember. */
  @ParameterizedTest
  @ValueSource(strings = {"rejoin after a recovery", "rejoin", "revoke"})
  void aNameThatALostHistoryRevokedAndAdmittedAgainCanBePutOut(String how) {
    var invite =
        Invite.newBuilder().setPublicKey(KEY).setLifetimeMillis(100).setUses(5).setMayRejoin(true);
    String guest = apply(AccessRequest.newBuilder().setInvite(invite), "admin", NOW).getName();
    enrol("pc", guest, NOW);
    var backup = AccessImage.newBuilder();
    register.save(backup);
    var pc = RevokePeers.newBuilder().addNames("pc").setEvenIfUnlisted(true);
    apply(AccessRequest.newBuilder().setRevokePeers(pc), "admin", NOW);
    long remembered = register.revocations().getFirst().getGeneration();
    long stolen = enrol("pc", guest, NOW).getGeneration();
    register = new PrincipalRegistry(catalogue, backup.build());

    var rejoin =
        AccessRequest.newBuilder().setEnrol(Enrol.newBuilder().setName("pc").setPublicKey(KEY));
    switch (how) {
      case "rejoin after a recovery" -> apply(rejoin.setAfterLoss(true), guest, NOW + 50);
      case "rejoin" -> apply(rejoin.setBarredBelow(remembered), guest, NOW + 50);
      default ->
          apply(
              AccessRequest.newBuilder()
                  .setRevokePeers(pc.clearEvenIfUnlisted())
                  .setBarredBelow(remembered),
              "admin",
              NOW + 50);
    }

    assertThat(register.revocations().getFirst().getGeneration()).isGreaterThan(stolen);
  }

  @Test
  void peersAreRevokedAllOrNone() {
    enrol("pc", invite(1, true), NOW);
    var both = RevokePeers.newBuilder().addNames("pc").addNames("typo");
    assertThatThrownBy(() -> apply(AccessRequest.newBuilder().setRevokePeers(both), "admin", NOW))
        .hasMessageContaining("no peer named typo");
    assertThat(register.revocations()).isEmpty();
  }

  private String invite(int uses, boolean seats) {
    var invite =
        Invite.newBuilder()
            .setPublicKey(KEY)
            .setLifetimeMillis(100)
            .setUses(uses)
            .setMayHoldSeat(seats);
    return apply(AccessRequest.newBuilder().setInvite(invite), "admin", NOW).getName();
  }

  private Holder enrol(String name, String guest, long now) {
    var key = ByteString.copyFromUtf8("%91d".formatted(keysMade++));
    var enrol = Enrol.newBuilder().setName(name).setPublicKey(key).setMayHoldSeat(true);
    return apply(AccessRequest.newBuilder().setEnrol(enrol), guest, now);
  }

  private Holder apply(AccessRequest.Builder change, String caller, long now) {
    return register.apply(change.build(), caller, now).getAccess().getHolder();
  }
}
