package org.deskfarm.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DoubleSumTest {
  private static final SumField FIELD = new SumField(0);

  @Test
  void anyDoublesInAnyGroupsGiveTheNearestToTheirExactSum() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 1000; trial++) {
      int spread = 1 << random.nextInt(12);
      int top = trial % 4 == 0 ? 1024 : random.nextInt(-1074, 1025);
      BigDecimal exact = BigDecimal.ZERO;
      DoubleSum whole = new DoubleSum();
      DoubleSum part = new DoubleSum();
      for (int i = random.nextInt(40); i > 0; i--) {
        double value = Math.scalb(random.nextDouble(-1, 1), top - random.nextInt(spread));
        exact = exact.add(new BigDecimal(value));
        part.add(value);
        if (random.nextInt(4) == 0) {
          whole.add(holding(part), FIELD);
          part.clear();
        }
      }
      assertThat(whole.add(holding(part), FIELD).value()).isEqualTo(exact.doubleValue());
    }
  }

  @Test
  void infinitiesAddAsTheyDoInJava() {
    DoubleSum infinite = new DoubleSum().add(1).add(Double.POSITIVE_INFINITY).add(-1e308);

    assertThat(holding(infinite).get(FIELD)).isEqualTo(Double.POSITIVE_INFINITY);
    assertThat(holding(infinite.add(Double.NEGATIVE_INFINITY)).get(FIELD)).isNaN();
  }

  private static Tuple holding(DoubleSum sum) {
    Text stored = sum.held();
    return new Tuple() {
      @Override
      protected long number(int field) {
        throw new UnsupportedOperationException();
      }

      @Override
      protected Text text(int field) {
        return stored;
      }
    };
  }
}
