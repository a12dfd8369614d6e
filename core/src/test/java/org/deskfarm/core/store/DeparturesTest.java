package org.deskfarm.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeparturesTest {
  @Test
  void peersThatHaveEveryCopyBetweenThemGoOnlyByForce() {
    var office = new FakeOffice(12, 1);
    long id = office.put("/claims", 1).getFirst();
    List<String> holders = office.catalogue.objects.holders(id).stream().map(Peer::name).toList();
    Departures departures = office.catalogue.departures();

    assertThatThrownBy(() -> departures.dismiss(holders, false))
        .hasMessageContaining("every copy of 1 objects");
    assertThat(departures.members()).hasSize(12);
    departures.dismiss(holders, true);
    assertThat(departures.members()).hasSize(12 - holders.size());
  }
}
