package org.deskfarm.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecordSinkTest {
  private static final int MEMORY_BYTES = 12_000_000;

  private long drainedBytes;

  @Test
  void aFoldThatJoinsTextsIsHandedOnBeforeItOutgrowsTheMemory() {
    var layout = new RecordLayout(List.of(NUMBER, TEXT), 1, 1);
    var limits = new RecordSink.Limits(MEMORY_BYTES / 16, MEMORY_BYTES / 4);
    var sink =
        new RecordSink(
            layout,
            Router.undivided(layout),
            limits,
            new SerialFields(layout),
            RecordSinkTest::joining,
            this::drain);
    byte[] value = new byte[10_000];
    for (int record = 0; record < 600; record++) {
      sink.setText(1, value, 0, value.length);
      sink.emit();
    }
    sink.flush();

    assertThat(drainedBytes).isEqualTo(600L * value.length);
  }

  private static RecordSink.Fold joining(Rows rows) {
    return (total, next) -> {
      int length = Rows.length(rows.cell(total, 1)) + Rows.length(rows.cell(next, 1));
      rows.setText(total, 1, new byte[length], 0, length);
      assertThat(rows.textSize).isLessThan(MEMORY_BYTES);
    };
  }

  private void drain(Rows rows, long[] sections) {
    for (int row = 0; row < rows.size; row++) {
      drainedBytes += Rows.length(rows.cell(row, 1));
    }
  }
}
