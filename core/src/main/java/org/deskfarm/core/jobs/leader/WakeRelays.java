package org.deskfarm.core.jobs.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.WakeCall;

/** Chooses the present peer that wakes a PC. A packet gets no further than its sender's subnet. */
final class WakeRelays {
  private record Circle(boolean byCommand, String place) {}

  private final Map<Circle, List<Session>> circles = new HashMap<>();
  private final RandomGenerator random;

  WakeRelays(Collection<Session> present, RandomGenerator random) {
    this.random = random;
    for (Session peer : present) {
      around(peer.info(), peer.info().getHasWakeCommand())
          .forEach(circle -> circles.computeIfAbsent(circle, _ -> new ArrayList<>()).add(peer));
    }
  }

  /**
   * One of its site that has a command, or else any of the nearest, so that a call which is
   * repeated may get further.
   */
  void wake(PeerInfo sleeper) {
    var call =
        WakeCall.newBuilder()
            .setPeer(sleeper.getContact())
            .setNetworkCard(sleeper.getNetworkCard());
    Stream.of(
            around(sleeper, true).limit(3),
            around(sleeper, false).limit(3),
            around(sleeper, true),
            around(sleeper, false))
        .flatMap(nearestFirst -> nearestFirst)
        .map(circles::get)
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(peers -> peers.get(random.nextInt(peers.size())).order(call.build()));
  }

  /** Its switch, its floor, its site and then the whole office. */
  private static Stream<Circle> around(PeerInfo peer, boolean byCommand) {
    Stream<String> places =
        Stream.of(Tier.SWITCH, Tier.FLOOR, Tier.SITE).map(tier -> tier + tier.of(peer));
    return Stream.concat(places, Stream.of("")).map(place -> new Circle(byCommand, place));
  }
}
