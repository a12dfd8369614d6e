package org.deskfarm.core.quorum.raft;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntSupplier;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.SeatEcho;

/**
 * A member's evidence on whether others can reach the leader. Its own old connection proves
 * nothing, so when someone complains, it tries a new one.
 */
public final class LeaderProbe {
  /** Time for a lost first packet to be sent again. A larger office's busier leader gets more. */
  private static final long PATIENCE_MILLIS = 2_000;

  private static final long GAP_MILLIS = 3_000;

  private final Loop loop;
  private final Network network;
  private final IntSupplier peers;
  private final Set<String> cutOff = new LinkedHashSet<>();
  private long term;
  private long probedAt = Long.MIN_VALUE / 2;
  private long answeredProbe = probedAt;
  private long failedAt = probedAt;

  public LeaderProbe(Loop loop, Network network, IntSupplier peers) {
    this.peers = peers;
    this.loop = loop;
    this.network = network;
  }

  public void complained(Identity complainant, Contact leader, long ofTerm) {
    if (complainant.role() == Identity.Role.PEER) {
      cutOff.add(complainant.name());
    }
    probe(leader, ofTerm);
  }

  public void probe(Contact leader, long ofTerm) {
    long now = loop.now();
    if (ofTerm != term || now - probedAt >= lenient(GAP_MILLIS)) {
      failedAt = ofTerm == term ? failedAt : Long.MIN_VALUE / 2;
      term = ofTerm;
      probedAt = now;
      network.probe(
          leader,
          answered -> {
            // A sleeper answers when it wakes, which may be after a later probe.
            if (answered && probedAt == now) {
              answeredProbe = now;
              failedAt = Long.MIN_VALUE / 2;
            }
          });
      loop.after(
          lenient(PATIENCE_MILLIS),
          () -> {
            if (probedAt == now && answeredProbe != now) {
              failedAt = loop.now();
            }
          });
    }
  }

  public void describe(SeatEcho.Builder echo, long ofTerm) {
    if (ofTerm == term) {
      echo.addAllCutOff(cutOff).setProbeFailed(loop.now() - failedAt < lenient(GAP_MILLIS));
    }
    cutOff.clear();
  }

  private long lenient(long millis) {
    return (long) (millis * Timing.leniency(peers.getAsInt()));
  }
}
