package org.deskfarm.core.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.junit.jupiter.api.Test;

class DepotsTest {
  private static final int WRITERS = 40;

  private final FakeOffice office = new FakeOffice(200, 4);

  @Test
  void aNewLeaderOpensAPairForEveryFourWriters() {
    assertThat(write(WRITERS).stream().distinct()).hasSizeBetween(WRITERS / 4, 16);
  }

  @Test
  void pairsThatReplaceLostOnesDoNotCatchUpWithTheWholeJob() {
    List<List<FakePeer>> before = write(3_000);
    before.stream().distinct().limit(8).flatMap(List::stream).forEach(FakePeer::leave);
    office.run(100);

    List<List<FakePeer>> after = write(600);

    long pairs = after.stream().distinct().count();
    assertThat(after.stream().distinct().filter(pair -> !before.contains(pair)))
        .map(pair -> Collections.frequency(after, pair))
        .isNotEmpty()
        .allMatch(runs -> runs <= 2L * after.size() / pairs);
  }

  @Test
  void writersDoNotAllMoveToThePairThatNobodyHasShunned() {
    write(1_000);
    List<List<FakePeer>> last = write(400).subList(400 - WRITERS, 400);

    List<List<FakePeer>> next =
        IntStream.range(0, WRITERS)
            .mapToObj(writer -> request(writer).addAvoid(last.get(writer).getFirst().name))
            .map(request -> office.place(request).getFirst())
            .toList();

    assertThat(next.stream().distinct().map(pair -> Collections.frequency(next, pair)))
        .allMatch(writers -> writers <= 5);
  }

  @Test
  void aMachinesDepotIsThePeerThatRunsNoTasks() {
    var shared = new FakeOffice(0, 4);
    shared.peersPerMachine = 4;
    shared.add(320);
    IntStream.range(0, 320).forEach(peer -> shared.peers.get(peer).runsTasks = peer % 4 != 3);
    shared.run(4_000);

    assertThat(IntStream.range(0, WRITERS))
        .flatMap(writer -> shared.place(request(writer)).getFirst())
        .hasSize(2 * WRITERS)
        .noneMatch(depot -> depot.runsTasks);
  }

  /** The writers take turns, and each run wins at once. */
  private List<List<FakePeer>> write(int runs) {
    return IntStream.range(0, runs).mapToObj(run -> writeOne(run % WRITERS)).toList();
  }

  private List<FakePeer> writeOne(int writer) {
    List<FakePeer> pair = office.place(request(writer)).getFirst();
    office.leader().keepLive(office.store(Purpose.MAP_OUTPUT, pair), 2);
    return pair;
  }

  private static Place.Builder request(int writer) {
    return Place.newBuilder()
        .setPurpose(Purpose.MAP_OUTPUT)
        .setSize(3_000_000)
        .setCount(1)
        .addHolders(Integer.toString(writer));
  }
}
