package org.deskfarm.format.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FallingRunTest {
  @Test
  void aRunThatRisesAtFirstAndFallsLaterStaysSmall() {
    long[] values = LongStream.range(0, 20_000).map(each -> each % 1_000).toArray();
    var packed = ByteBuffer.allocate(ColumnCodec.maxBytes(values.length));

    new ColumnCodec().write(values, values.length, packed);

    assertThat(packed.position()).isLessThan(values.length);
    long[] read = new long[values.length];
    ColumnCodec.read(packed.flip(), read.length, read);
    assertThat(read).isEqualTo(values);
  }
}
