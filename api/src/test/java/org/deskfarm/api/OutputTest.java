package org.deskfarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OutputTest {
  private static final class Captured extends Output {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    @Override
    protected void deliver(byte[] from, int offset, int length) {
      bytes.write(from, offset, length);
    }

    String text() {
      flush();
      return bytes.toString(UTF_8);
    }
  }

  private final Captured out = new Captured();
  private final StringBuilder expected = new StringBuilder();

  @Test
  void writesWholeNumbersAsTheJdkDoes() {
    for (long power = 1; power > 0 && power <= 1_000_000_000_000_000_000L; power *= 10) {
      addNumbersAround(power);
    }
    for (int bit = 0; bit < Long.SIZE; bit++) {
      addNumbersAround(1L << bit);
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 5000; i++) {
      addNumbersAround(random.nextLong() >> random.nextInt(64));
    }
    assertThat(out.text()).isEqualTo(expected.toString());
  }

  @Test
  void padsWithZeros() {
    out.appendPadded(7, 3).comma().appendPadded(-7, 4).comma().appendPadded(12345, 2).comma();
    out.appendPadded(Long.MIN_VALUE, 20);
    assertThat(out.text()).isEqualTo("007,-0007,12345,-09223372036854775808");
  }

  @Test
  void writesDecimalsWithoutExponents() {
    out.append(12345678.9).comma().append(1e10).comma().append(-0.000125).comma().append(2.0);
    out.comma().append(1e-5).comma().append(Double.NaN);
    assertThat(out.text()).isEqualTo("12345678.9,10000000000,-0.000125,2.0,0.00001,NaN");
  }

  @Test
  void quotesCsvOnlyWhereItMust() {
    out.appendCsv("café").comma().appendCsv("a,b").comma().appendCsv("6\"").comma();
    out.appendCsv("x\ny").append('€').endLine();
    assertThat(out.text()).isEqualTo("café,\"a,b\",\"6\"\"\",\"x\ny\"€\n");
    assertThat(out.lines()).isEqualTo(1);
  }

  @Test
  void keepsOrderAroundTextLargerThanItsBuffer() {
    String large = "x".repeat(200_000);
    out.append(1).append(large).append(2);
    assertThat(out.text()).isEqualTo("1" + large + "2");
  }

  private void addNumbersAround(long middle) {
    for (long number : new long[] {middle - 1, middle, middle + 1, -middle}) {
      out.append(number).tab().appendUnsigned(number).endLine();
      expected.append(number).append('\t').append(Long.toUnsignedString(number)).append('\n');
    }
  }
}
