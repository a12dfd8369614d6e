package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deposed leader lacks commits, as restored seats do. Nobody may take the one for the other. */
class DeposedLeadersTest {
  /** To a leader whose clock stood still, the seat's last process has only just spoken. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLeaderThatSleptTakesNoRestartedSeatForAClone(int seed) {
    var office = new Office(seed, 3);
    office.client().change();
    Pc sleeper = office.leader();
    Pc restarted = office.followers().getFirst();
    sleeper.loop.freeze(true);
    office.followers().forEach(Pc::cutPower);
    restarted.start();
    office.timeline.runFor(2_300);

    sleeper.loop.thaw();

    assertThat(office.client().await(true, 60_000)).as("an answer from the majority").isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void oneThatReachesTheKeepersAgainRefusesNobody(int seed) {
    var office = new Office(seed, 5, 4);
    List<Client> clients = Stream.generate(office::client).limit(4).toList();
    clients.forEach(Client::change);
    leaveTheKeepersToADeposedLeader(office);
    office.timeline.runFor(600);
    clients.forEach(client -> client.keepBusy(20));
    office.timeline.runFor(3_000);

    office.network.reachability((_, _) -> true);
    office.timeline.runFor(15_000);

    assertThat(clients).allMatch(client -> client.commits.size() > 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void theDraftsThatItLeftWithKeepersSayNothingOfALaterLeader(int seed) {
    var office = new Office(seed, 5, 4);
    Pc deposed = office.leader();
    leaveTheKeepersToADeposedLeader(office);
    office.timeline.runFor(1_000);
    deposed.crash();
    office.leader().crash();
    office.network.reachability((_, _) -> true);

    for (int second = 0; second < 10; second++) {
      assertThat(office.client().put(15_000)).isTrue();
      office.timeline.runFor(1_000);
    }
  }

  /** The keepers have its successor's change by then, and hear from no other seat. */
  private static void leaveTheKeepersToADeposedLeader(Office office) {
    office.timeline.runFor(3_000);
    Pc deposed = office.leader();
    Set<VirtualNetwork.Port> others = ports(office.followers());
    Set<VirtualNetwork.Port> rest = ports(office.laptops());
    rest.add(deposed.port);
    int reigns = office.reigns;
    // So that it has a question for each keeper.
    Set<VirtualNetwork.Port> keepers = ports(office.laptops());
    office.network.reachability((from, to) -> !between(keepers, Set.of(deposed.port), from, to));
    office.client().await(true, 100);
    office.network.reachability((from, to) -> (from == deposed.port) == (to == deposed.port));
    assertThat(office.timeline.runUntil(() -> office.reigns > reigns, 20_000)).isTrue();
    office.client().change();
    office.network.reachability((from, to) -> !between(others, rest, from, to));
  }

  private static Set<VirtualNetwork.Port> ports(List<Pc> pcs) {
    return pcs.stream().map(pc -> pc.port).collect(Collectors.toSet());
  }

  private static <T> boolean between(Set<T> one, Set<T> other, T from, T to) {
    return (one.contains(from) && other.contains(to)) || (other.contains(from) && one.contains(to));
  }
}
