package org.deskfarm.transfer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.deskfarm.format.CorruptionException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SumBlockTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 1_023, 1_024, 5_001, Bytes.BLOCK_BYTES})
  void aSumPassesUnlessABitOfItOrOfATermHasFlipped(int length) throws CorruptionException {
    var random = new Random(length);
    var sum = new SumBlock();
    var term = new SumBlock();
    for (int terms = 0; terms < 8; terms++) {
      random.nextBytes(term.bytes);
      // A term may end before the sum does.
      int count = terms == 0 ? length / 2 : length;
      term.takeFold(count);
      sum.add(1 + random.nextInt(255), term, count);
    }
    sum.verify(length);

    int at = random.nextInt(length);
    sum.bytes[at] ^= 4;
    assertThatThrownBy(() -> sum.verify(length)).isInstanceOf(CorruptionException.class);
    sum.bytes[at] ^= 4;

    term.bytes[at] ^= 1;
    sum.add(77, term, length);
    assertThatThrownBy(() -> sum.verify(length)).isInstanceOf(CorruptionException.class);
  }
}
