package org.deskfarm.lab.sim.trial;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.node.Node;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.SwitchRelease;
import org.deskfarm.lab.sim.VirtualLoop;

/** An administrator switches the office to a release that can replay none of this one's records. */
final class Upgrade {
  private static final Release NEXT =
      Release.newBuilder().setVersion("99.0.0").setLogFormat(999).build();

  private static final long RETRY_MILLIS = 1_000;

  private final Office office;
  private final RandomGenerator random;
  private final User admin;

  /** Those that were begun before the next release first led. */
  private final Set<Long> oldAttempts = new HashSet<>();

  private boolean led;

  /** Installs the release, and orders the switch at some time within {@code millis}. */
  Upgrade(Office office, long millis) {
    this.office = office;
    random = office.timeline.random().split();
    admin = new User(office, new Identity(Identity.Role.ADMIN, "it"));
    office.pcs.forEach(
        pc -> pc.info = pc.info.toBuilder().addInstalledReleases(NEXT.getVersion()).build());
    admin.station.loop.after(random.nextLong(millis), this::order);
  }

  /** Has a peer that is starting follow the switch, and returns what is to get its messages. */
  Network.Receiver attend(Pc pc, VirtualLoop loop, Node node) {
    if (pc.info.getRelease().equals(NEXT)) {
      return new NewClients(node);
    }
    node.followRelease(
        () -> {},
        heard -> {
          if (heard.getRelease().equals(NEXT.getVersion())) {
            loop.after(random.nextLong(random.nextInt(5) == 0 ? 8_000 : 500), () -> renew(pc));
          }
        });
    return node;
  }

  void leads(Release release) {
    office.trace.require(release.equals(NEXT) || !led, "the old release leads again");
    if (release.equals(NEXT) && !led) {
      led = true;
      office.trace.note("the next release leads, with the jobs", office.ledger.runningJobs());
      office.attempts.forEach(attempt -> oldAttempts.add(attempt.task.getAttempt()));
    }
  }

  void committed(JobRecord record) {
    if (led && record.hasWon()) {
      office.trace.require(
          office.history.books().winners(record.getJob()).stream()
              .noneMatch(winner -> oldAttempts.contains(winner.getAttempt())),
          "a job mixes the work of two releases:",
          record);
    }
  }

  void awaitEnd() {
    office.await(
        "every PC has switched",
        120_000,
        () -> led && office.pcs.stream().allMatch(pc -> pc.info.getRelease().equals(NEXT)));
  }

  private void order() {
    if (!led) {
      var order = SwitchRelease.newBuilder().setRelease(NEXT.getVersion()).setForce(true);
      admin.change(
          AccessRequest.newBuilder().setSwitchRelease(order),
          _ -> admin.station.loop.after(RETRY_MILLIS, this::order));
    }
  }

  private static void renew(Pc pc) {
    pc.crash();
    pc.info = pc.info.toBuilder().setRelease(NEXT).build();
    pc.start();
  }

  /** The users' requests pass for the next release's, so that their work meets the switch too. */
  private record NewClients(Node node) implements Network.Receiver {
    @Override
    public void receive(Link from, Message message) {
      if (message.hasRequest() && from.remote().role() != Identity.Role.PEER) {
        Message.Builder renewed = message.toBuilder();
        renewed.getRequestBuilder().setRelease(NEXT.getVersion());
        node.receive(from, renewed.build());
      } else {
        node.receive(from, message);
      }
    }

    @Override
    public void broken(Link link) {
      node.broken(link);
    }

    @Override
    public void found(Contact peer) {
      node.found(peer);
    }
  }
}
