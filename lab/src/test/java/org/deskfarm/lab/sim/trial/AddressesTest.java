package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.Reply;
import org.junit.jupiter.api.Tag;

@Tag("slow")
class AddressesTest {
  @EverySeed
  void aPeerThatWasOffWhileAllTheOthersMovedIsFoundAgain(long seed) {
    Office office = new Scene(seed, 4).office;
    Pc absent = office.pcs.getFirst();
    absent.cutPower();
    for (Pc pc : office.pcs.subList(1, 4)) {
      office.runFor(5_000);
      pc.crash();
      pc.moveTo("new-" + pc.host());
      pc.start();
    }
    office.runFor(5_000);

    absent.start();

    var newcomer = new User(office);
    Reply reply = newcomer.await("a new client reads", done -> newcomer.read(Scene.INPUT, done));
    assertThat(reply.hasRefusal()).isFalse();
  }

  @EverySeed
  void anOfficeInWhichEveryPcHasAnothersAddressFindsItself(long seed) {
    Office office = new Scene(seed, 12).office;
    office.runFor(2_000);
    List<String> hosts = office.pcs.stream().map(Pc::host).toList();
    office.pcs.forEach(Pc::cutPower);
    for (int number = 0; number < hosts.size(); number++) {
      office.pcs.get(number).moveTo(hosts.get((number + 5) % hosts.size()));
    }
    office.pcs.forEach(Pc::start);

    var newcomer = new User(office);
    Reply reply = newcomer.await("a new client reads", done -> newcomer.read(Scene.INPUT, done));
    assertThat(reply.hasRefusal()).isFalse();
  }
}
