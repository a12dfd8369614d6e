package org.deskfarm.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Contact;
import org.junit.jupiter.api.Test;

class CoverTest {
  private final Random random = new Random(1);

  @Test
  void readersOfAShuffleUseFewHoldersAndSpreadTheirLoad() {
    List<Contact> peers = IntStream.range(0, 40).mapToObj(peer -> peer(peer, "a")).toList();
    Map<Long, List<Contact>> holders = new LinkedHashMap<>();
    for (long object = 0; object < 400; object++) {
      holders.put(object, random.ints(0, 40).distinct().limit(3).mapToObj(peers::get).toList());
    }
    Map<Contact, Integer> load = new HashMap<>();

    for (int reader = 0; reader < 100; reader++) {
      Map<Contact, List<Long>> shares = Cover.of(holders, "a", _ -> false, random);
      assertThat(shares).hasSizeLessThan(32);
      assertThat(shares.values().stream().flatMap(List::stream).sorted().toList())
          .isEqualTo(List.copyOf(holders.keySet()));
      shares.forEach(
          (peer, objects) -> {
            assertThat(objects).allMatch(object -> holders.get(object).contains(peer));
            load.merge(peer, objects.size(), Integer::sum);
          });
    }

    int fairShare = 400 * 100 / 40;
    assertThat(Collections.max(load.values())).isLessThan(2 * fairShare);
  }

  @Test
  void anotherFloorIsAskedOnlyForWhatThisOneLacks() {
    Contact near = peer(0, "a");
    Contact far = peer(1, "b");
    Map<Long, List<Contact>> holders =
        Map.of(1L, List.of(far, near), 2L, List.of(far), 3L, List.of());

    assertThat(Cover.of(holders, "a", _ -> false, random))
        .isEqualTo(Map.of(near, List.of(1L), far, List.of(2L)));
  }

  @Test
  void aReaderKeepsToTheHolderThatItIsConnectedTo() {
    List<Contact> pair = List.of(peer(0, "a"), peer(1, "a"));

    for (int round = 0; round < 50; round++) {
      assertThat(Cover.of(Map.of(1L, pair, 2L, pair), "a", pair.getLast()::equals, random))
          .containsOnlyKeys(pair.getLast());
    }
  }

  private static Contact peer(int number, String floor) {
    return Contact.newBuilder().setName(Integer.toString(number)).setFloor(floor).build();
  }
}
