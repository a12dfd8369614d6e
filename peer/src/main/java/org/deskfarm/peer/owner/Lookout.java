package org.deskfarm.peer.owner;

import java.io.IOException;
import java.time.Duration;
import org.deskfarm.engine.process.CommandResult;

/** Decides, look by look, what a PC may be used for. Whatever is unknown counts as busy. */
final class Lookout {
  /** What the peer may do. */
  enum Duty {
    NONE,
    SERVE,
    WORK
  }

  /** The reason is for the log. */
  record Verdict(Duty duty, String reason) {}

  private final Desk desk;
  private OwnerPolicy policy;
  private Duration busyAt;

  Lookout(OwnerPolicy policy, Desk desk, Duration now) {
    this.policy = policy;
    this.desk = desk;
    busyAt = now;
  }

  /** As if the PC had been free for long enough already. */
  void skipWait() {
    busyAt = busyAt.minus(policy.idle());
  }

  void follow(OwnerPolicy changed) {
    policy = changed;
  }

  Verdict look(Duration now) throws InterruptedException {
    try {
      if (!desk.onMains()) {
        return busy(now, Duty.NONE, "the PC is on battery");
      }
    } catch (IOException e) {
      return busy(now, Duty.NONE, "can't tell if the PC is on mains power: " + e.getMessage());
    }
    Duty whileBusy = policy.serveWhileBusy() ? Duty.SERVE : Duty.NONE;
    try {
      if (!unattended()) {
        return busy(now, whileBusy, "the owner is using the PC");
      }
    } catch (IOException e) {
      return busy(now, whileBusy, "can't tell if the owner is here: " + e.getMessage());
    }
    return now.minus(busyAt).compareTo(policy.idle()) >= 0
        ? new Verdict(Duty.WORK, "the owner is away")
        : new Verdict(
            whileBusy, "the PC has been free for under " + policy.idle().toSeconds() + " s");
  }

  private boolean unattended() throws IOException, InterruptedException {
    if (policy.command().isEmpty()) {
      return desk.unattended();
    }
    CommandResult probe = CommandResult.run(policy.command());
    if (probe.status() != 0 && probe.status() != 1) {
      throw new IOException("owner_command ended with " + probe.status() + " " + probe.output());
    }
    return probe.status() == 0;
  }

  private Verdict busy(Duration now, Duty duty, String reason) {
    busyAt = now;
    return new Verdict(duty, reason);
  }
}
