package org.deskfarm.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.junit.jupiter.api.Test;

class SplitsTest {
  @Test
  void anEmptyFileIsOneSplitWithNoChunks() {
    Manifest empty = Manifest.newBuilder().setIndivisible(true).build();

    Split split = Splits.of(empty, List.of(), 0, RecordKind.CSV_ROWS).build();

    assertThat(split.getChunksList()).isEmpty();
    assertThat(split.getEndsFile()).isTrue();
  }
}
