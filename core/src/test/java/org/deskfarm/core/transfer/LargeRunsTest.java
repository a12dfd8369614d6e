package org.deskfarm.core.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.Place;
import org.junit.jupiter.api.Test;

class LargeRunsTest {
  private static final long RUN_BYTES = 300_000_000;

  private long now;
  private final Shelves shelves = new Shelves(() -> now, new Suspects(() -> now));

  @Test
  void eachCrossesAFullUplinkOnceHoweverSlowThatMakesIt() {
    var list = DepotList.newBuilder().setWriter(depot("writer", 0, 0));
    for (int i = 0; i < 8; i++) {
      list.addDepots(depot("far" + i, 1 + i, 1 + i / 2));
    }
    for (int i = 0; i < 3; i++) {
      list.addDepots(depot("near" + i, 0, 0));
    }
    shelves.use(list.build());

    Deque<Shelves.Write> underWay = new ArrayDeque<>();
    for (int run = 0; run < 20; run++, now += 15_000) {
      if (underWay.size() == 3) {
        shelves.ended(underWay.remove(), true);
      }
      List<Contact> chain =
          requireNonNull(
              shelves.complete(
                  Place.getDefaultInstance(), RUN_BYTES, List.of("writer"), _ -> false));
      assertThat(chain.getFirst().getName()).startsWith("near");
      assertThat(chain.getLast().getName()).startsWith("far");
      underWay.add(shelves.began(chain, RUN_BYTES));
    }
  }

  private static Depot depot(String name, int networkSwitch, int pair) {
    return Depot.newBuilder()
        .setContact(Contact.newBuilder().setName(name))
        .setMachine(name.hashCode())
        .setNetworkSwitch(networkSwitch)
        .setPair(pair)
        .setRoom(Long.MAX_VALUE)
        .build();
  }
}
