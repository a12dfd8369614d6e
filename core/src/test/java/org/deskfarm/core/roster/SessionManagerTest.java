package org.deskfarm.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.log.FakeLog;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoreEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionManagerTest implements SessionManager.Listener {
  private static final long TICK_MILLIS = 50;

  private final FakeLoop loop = new FakeLoop(1);
  private final FakeLog log = new FakeLog(loop);
  private final SessionManager sessionManager = new SessionManager(loop, log, this);
  private final List<Pc> pcs = new ArrayList<>();
  private long leftAt;
  private boolean ticking = true;

  private final class Pc implements Link {
    final String name = "pc" + pcs.size();
    final List<Long> warnedAt = new ArrayList<>();
    final List<Policy> policies = new ArrayList<>();
    final boolean busy;
    boolean asleep;
    long reports;
    int orders;

    Pc(boolean busy) {
      this.busy = busy;
      pcs.add(this);
      var info = PeerInfo.newBuilder().setContact(Contact.newBuilder().setName(name));
      sessionManager.hello(this, Hello.newBuilder().setInfo(info).setReport(report()).build());
      loop.every(busy ? Timing.BUSY_BEAT_MILLIS : Timing.IDLE_BEAT_MILLIS, this::beat);
    }

    void beat() {
      if (!asleep) {
        sessionManager.report(this, report());
      }
    }

    void complainOf(Pc other) {
      var event = StoreEvent.newBuilder().setFailedPeer(other.name);
      sessionManager.report(this, report().toBuilder().addStore(event).build());
    }

    Report report() {
      return Report.newBuilder()
          .setNumber(reports++)
          .setBusyBeatMillis(busy ? (int) Timing.BUSY_BEAT_MILLIS : 0)
          .build();
    }

    @Override
    public Identity remote() {
      return new Identity(Identity.Role.PEER, name);
    }

    @Override
    public void send(Message message) {
      orders++;
      if (message.getOrders().hasPolicy()) {
        policies.add(message.getOrders().getPolicy());
      }
      if (message.getOrders().getSilentCount() > 0) {
        warnedAt.add(loop.now());
      }
    }
  }

  @BeforeEach
  void fiveAreWorking() {
    loop.every(
        TICK_MILLIS,
        () -> {
          if (ticking) {
            sessionManager.tick();
          }
        });
    for (int i = 0; i < 5; i++) {
      var _ = new Pc(true);
    }
  }

  @Test
  void eachPeerHearsAPolicyOnceWithItsHeartbeat() {
    Policy policy = Policy.newBuilder().setVersion(7).build();
    sessionManager.announce(policy);
    var _ = new Pc(false);
    loop.run(5_000);
    assertThat(pcs).allSatisfy(pc -> assertThat(pc.policies).containsExactly(policy));
  }

  @Test
  void noTransferWaitsLongOnASleeperFromItsFirstMissedBeatsUntilItHasLeft() {
    var sleeper = new Pc(true);
    loop.run(3_000);
    sleeper.asleep = true;
    loop.run(10_000);

    List<Long> warnings = pcs.getFirst().warnedAt;
    assertThat(warnings.getFirst()).isBetween(3_750L, 3_750 + TICK_MILLIS);
    assertThat(warnings.getLast()).isEqualTo(leftAt);
    for (int i = 1; i < warnings.size(); i++) {
      assertThat(warnings.get(i) - warnings.get(i - 1))
          .isLessThanOrEqualTo(Timing.BUSY_BEAT_MILLIS);
    }
  }

  @Test
  void anIdlePeerIsWarnedWithItsNextHeartbeatSinceItMayRelayForABusyOne() {
    var relay = new Pc(false);
    var sleeper = new Pc(true);
    loop.run(3_000);
    sleeper.asleep = true;
    loop.run(10_000);

    long busyWarnedAt = pcs.getFirst().warnedAt.getFirst();
    assertThat(relay.warnedAt)
        .anyMatch(at -> at <= busyWarnedAt + Timing.IDLE_BEAT_MILLIS + TICK_MILLIS);
  }

  @Test
  void oneLatePeerMakesTheLeaderMorePatientWithAllForAWhile() {
    var late = new Pc(true);
    var later = new Pc(true);
    loop.run(3_000);
    pause(late, 1_000);

    pause(later, 3_000);
    assertThat(sessionManager.session(later.name)).isNotNull();

    loop.run(180_000);
    pause(later, 3_000);
    assertThat(sessionManager.session(later.name)).isNull();
  }

  private void pause(Pc pc, long millis) {
    pc.asleep = true;
    loop.run(millis);
    pc.asleep = false;
    loop.run(500);
  }

  @Test
  void theWarningsEndWhenThePeerIsHeardAgain() {
    var slow = new Pc(true);
    loop.run(3_000);
    slow.asleep = true;
    loop.run(1_100);
    slow.asleep = false;
    loop.run(10_000);

    assertThat(pcs.getFirst().warnedAt).isNotEmpty().allMatch(at -> at <= 4_250);
    assertThat(sessionManager.session(slow.name)).isNotNull();
  }

  @Test
  void anIdlePeerThatIsGivenAnAttemptIsMissedAsSoonAsABusyOne() {
    var given = new Pc(false);
    var idle = new Pc(false);
    loop.run(3_000);
    given.asleep = true;
    idle.asleep = true;
    Session session = sessionManager.session(given.name);
    session.order(JobOrder.newBuilder().setStart(StartAttempt.getDefaultInstance()).build());

    loop.run(750);
    assertThat(session.quiet(loop.now())).isFalse();
    loop.run(1);
    assertThat(session.quiet(loop.now())).isTrue();
    assertThat(sessionManager.session(idle.name).quiet(loop.now())).isFalse();
  }

  @Test
  void aLeaderIsPausedOnlyIfItHearsNoReportsEither() {
    log.seating = Seating.newBuilder().setSize(pcs.size()).build();
    loop.run(5_000);

    ticking = false;
    loop.run(2_000);
    assertThat(sessionManager.settled()).isTrue();

    pcs.forEach(pc -> pc.asleep = true);
    loop.run(2_000);
    pcs.forEach(pc -> pc.asleep = false);
    loop.run(500);
    assertThat(sessionManager.settled()).isFalse();
  }

  @Test
  void amongThousandsTheLeaderBeatsSeldomButHoldsNoNewsBack() {
    log.seating = Seating.newBuilder().setSize(10_000).build();
    Pc pc = pcs.getFirst();
    loop.run(1_000);
    pc.orders = 0;
    loop.run(20_000);
    assertThat(pc.orders).isEqualTo(4);

    sessionManager.session(pc.name).orderWithNext(JobOrder.newBuilder().setRetire(1).build());
    loop.run(Timing.IDLE_BEAT_MILLIS);
    assertThat(pc.orders).isEqualTo(5);
  }

  @Test
  void aPeerThatTwoOthersFindSlowIsSuspectedForLongerEachTime() {
    loop.run(3_000);
    pcs.get(1).complainOf(pcs.get(0));
    pcs.get(1).complainOf(pcs.get(0));
    assertThat(suspected()).isEmpty();
    for (long millis : List.of(10_000L, 20_000L)) {
      pcs.get(1).complainOf(pcs.get(0));
      pcs.get(2).complainOf(pcs.get(0));
      loop.run(millis - 1);
      assertThat(suspected()).containsExactly("pc0");
      loop.run(1);
      assertThat(suspected()).isEmpty();
    }
    assertThat(pcs).as("no transfer is called off").allMatch(pc -> pc.warnedAt.isEmpty());
  }

  @Test
  void aPeerThatAloneReachesNobodyIsItselfSuspected() {
    loop.run(3_000);
    pcs.subList(1, 5).forEach(pcs.get(0)::complainOf);
    assertThat(suspected()).containsExactly("pc0");
  }

  @Test
  void whenEveryoneComplainsFewAreSuspected() {
    loop.run(3_000);
    pcs.forEach(pc -> pcs.stream().filter(other -> !other.equals(pc)).forEach(pc::complainOf));
    assertThat(suspected()).hasSize(1);
  }

  private List<String> suspected() {
    return sessionManager.present().stream()
        .filter(session -> session.quiet(loop.now()))
        .map(Session::name)
        .toList();
  }

  @Override
  public void left(Session peer) {
    leftAt = loop.now();
  }

  @Override
  public void joined(Session peer) {}

  @Override
  public void reported(Session peer, Report report) {}
}
