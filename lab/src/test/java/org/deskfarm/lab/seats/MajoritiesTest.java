package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PeerInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What goes wrong with half of the seats or more, at one instant. */
class MajoritiesTest {
  @Test
  void theFloorWithFewerSeatsMayGoDark() {
    var office = new Office(1, 16);

    floor(office, false).forEach(Pc::cutPower);

    assertThat(office.client().await(true, 60_000)).isPresent();
  }

  /** The floors' desktops, in the order in which they join. Only floor 1 has several switches. */
  @ParameterizedTest
  @CsvSource({
    "11111222333, 1",
    "23123123111, 1",
    "11111111122222222223, 1",
    "11111111122222222223, 2"
  })
  void ofThreeFloorsAnyMayGoDark(String floors, String dark) {
    Office office = officeOn(List.of(floors.split("", floors.length())));
    Client client = office.client();
    client.change();

    pcsIn(office, dark).forEach(Pc::cutPower);

    assertThat(client.await(true, 10_000)).isPresent();
  }

  /** Site a has most of the floors, and its desktops join first. Each site goes dark in turn. */
  @Test
  void ofThreeSitesAnyMayGoDark() {
    Office office =
        officeOn(
            List.of(
                "/a/1 /a/2 /a/3 /a/4 /a/5 /a/6 /a/7 /a/8 /a/9 /b/1 /b/1 /b/1 /b/1 /c/1 /c/1 /c/1 /c/1"
                    .split(" ")));
    Client client = office.client();
    for (String site : List.of("/a/", "/b/", "/c/", "/a/")) {
      client.change();
      pcsIn(office, site).forEach(Pc::cutPower);

      assertThat(client.await(true, 10_000)).as("an answer without " + site).isPresent();

      office.timeline.runFor(60_000);
      pcsIn(office, site).forEach(Pc::start);
      office.timeline.runFor(20_000);
    }
    office.assertOneHistory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"floor", "/south/", "witness"})
  void aWitnessIsNotInTheSiteThatHasNoName(String dark) {
    Office office =
        officeOn(List.of("floor1 floor2 floor3 floor4 /south/1 /south/1 witness".split(" ")));
    Client client = office.client();
    client.change();

    pcsIn(office, dark).forEach(Pc::cutPower);
    if (dark.equals("floor")) {
      office.pcs.getFirst().cutPower();
    }

    assertThat(client.await(true, 10_000)).isPresent();
  }

  private static List<Pc> pcsIn(Office office, String place) {
    return office.pcs.stream()
        .filter(pc -> pc.info.getContact().getFloor().startsWith(place))
        .toList();
  }

  private static Office officeOn(List<String> floors) {
    var office = new Office(1, 1);
    for (String floor : floors) {
      String name = "" + office.size();
      var info =
          PeerInfo.newBuilder()
              .setMachine(name)
              .setSwitchName(floor.equals("1") ? name : "only")
              .setStoresNothing(floor.equals("witness"))
              .setMayHoldSeat(true);
      info.getContactBuilder().setName(name).setHost("pc" + name).setPort(1).setFloor(floor);
      office.pcs.add(new Pc(office, info.build(), office.newDisk(false)));
      office.pcs.getLast().start();
      office.timeline.runFor(1_000);
    }
    office.timeline.runFor(200_000);
    return office;
  }

  @Test
  void anOfficeThatADarkFloorStoppedGoesOnWhenItReturns() {
    var office = new Office(1, 16);
    long count = office.client().change();
    List<Pc> dark = floor(office, true);
    dark.forEach(Pc::cutPower);
    office.timeline.runFor(60_000);

    dark.forEach(Pc::start);

    assertThat(office.client().change()).isEqualTo(count + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10})
  void fourOfNineMayLosePowerWhileASeatMoves(int millisIntoTheMove) {
    var office = new Office(1, 16);
    Pc moving = office.followers().getFirst();
    moving.info = moving.info.toBuilder().setQuarantined(true).build();
    assertThat(office.timeline.runUntil(() -> office.seats().size() != 9, 60_000)).isTrue();
    office.timeline.runFor(millisIntoTheMove);

    Stream.concat(Stream.of(office.leader()), office.followers().stream().limit(3))
        .toList()
        .forEach(Pc::cutPower);

    assertThat(office.client().await(true, 60_000))
        .as("an answer from five of the nine")
        .isPresent();
  }

  /** The PCs of the floor that has most of the seats, or of the other. */
  private static List<Pc> floor(Office office, boolean most) {
    List<Pc> first = office.pcs.subList(0, office.size() / 2);
    boolean firstHasMost =
        office.seats().stream().filter(first::contains).count() > office.seats().size() / 2;
    return firstHasMost == most ? first : office.pcs.subList(first.size(), office.size());
  }
}
