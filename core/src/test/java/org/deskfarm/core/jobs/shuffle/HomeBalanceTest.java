package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.shuffle.HomeBalance.Home;
import org.junit.jupiter.api.Test;

class HomeBalanceTest {
  private final List<Home> homes = new ArrayList<>();
  private int ranges;

  @Test
  void equalHomesKeepTheirRangesThoughSomeHaveOneMore() {
    IntStream.range(0, 20).forEach(i -> home(1, 1 + i / 200.0, i < 2 ? 3 : 2));

    assertThat(balance(0).moves(homes)).isEmpty();
  }

  @Test
  void aSlowHomeLosesAllItsRangesToTheQuickest() {
    Home slow = home(1, 5, 2);
    IntStream.range(0, 10).forEach(_ -> home(1, 1, 2));
    List<Home> quick = List.of(home(1, 0.7, 2), home(1, 0.8, 2));

    assertThat(balance(0).moves(homes)).hasSize(2);

    assertThat(slow.waiting.toIntArray()).isEmpty();
    assertThat(quick).allMatch(home -> home.waiting.size() == 3);
  }

  @Test
  void aRangeStaysIfItWouldBeGatheredTooLate() {
    home(1, 2, 2);
    home(1, 1, 0);

    assertThat(balance(4).moves(homes)).isEmpty();
    assertThat(balance(0).moves(homes)).isNotEmpty();
  }

  @Test
  void rangesLeaveAHomeWhoseReduceIsLate() {
    Home late = home(1, 1, 1);
    late.occupy(4);
    home(1, 1, 1);

    var _ = balance(0).moves(homes);

    assertThat(late.waiting.toIntArray()).isEmpty();
  }

  @Test
  void everyRangeKeepsOneHomeAndTheMovesComeToRest() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      homes.clear();
      ranges = 0;
      for (int i = random.nextInt(1, 30); i > 0; i--) {
        home(random.nextInt(1, 4), Math.exp(random.nextGaussian()), random.nextInt(8));
      }
      double[] weights = random.doubles(ranges, 0.2, 3).toArray();
      var balance = new HomeBalance(range -> weights[range], random.nextDouble(), 0.1);

      int rounds = 0;
      while (!balance.moves(homes).isEmpty()) {
        assertThat(++rounds).as("seed %d", seed).isLessThan(10);
      }

      assertThat(homes.stream().flatMapToInt(home -> home.waiting.intStream()).sorted().toArray())
          .isEqualTo(IntStream.range(0, ranges).toArray());
    }
  }

  private static HomeBalance balance(double gathering) {
    return new HomeBalance(_ -> 1, gathering, 0.1);
  }

  private Home home(int slots, double slowness, int count) {
    var home = new Home(slots, slowness, 0);
    IntStream.range(0, count).forEach(_ -> home.waiting.add(ranges++));
    homes.add(home);
    return home;
  }
}
