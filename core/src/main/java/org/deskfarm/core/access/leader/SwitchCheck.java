package org.deskfarm.core.access.leader;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.SwitchRelease;

/** Whether the office may switch to another release now. There is no way back. */
final class SwitchCheck {
  private static final int PCS_NAMED = 8;

  private SwitchCheck() {}

  /** Throws {@link Refused} if it may not. */
  static void require(SwitchRelease asked, Replica.Log log, Collection<Session> present) {
    String next = asked.getRelease();
    String own = log.release().getVersion();
    if (!Releases.isAfter(next, own)) {
      throw new Refused(
          INVALID, "the office runs " + own + ", and can only go on to a later release");
    } else if (asked.getStop()) {
      return;
    }
    Map<Boolean, List<String>> has =
        present.stream()
            .collect(
                Collectors.partitioningBy(
                    peer -> peer.info().getInstalledReleasesList().contains(next),
                    Collectors.mapping(Session::name, Collectors.toList())));
    List<String> ready = has.getOrDefault(true, List.of());
    List<String> lacking = has.getOrDefault(false, List.of());
    Replica.Voters voters = log.voters();
    List<String> unready =
        voters.all().stream()
            .filter(seat -> !ready.contains(seat) || !voters.working().contains(seat))
            .toList();
    if (2 * unready.size() >= voters.all().size()) {
      throw new Refused(
          INVALID,
          "most seats must be on and have %s, or nobody would lead. These are off or lack it: %s"
              .formatted(next, String.join(", ", unready)));
    } else if (!lacking.isEmpty() && !asked.getForce()) {
      throw new Refused(
          INVALID,
          "%s is not installed on %d of the PCs that are on: %s%s. With --force, they are away until it is"
              .formatted(
                  next,
                  lacking.size(),
                  lacking.stream().limit(PCS_NAMED).collect(Collectors.joining(", ")),
                  lacking.size() > PCS_NAMED ? " and others" : ""));
    }
  }
}
