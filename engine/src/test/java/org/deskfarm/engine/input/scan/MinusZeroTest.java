package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.api.Column;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A double keeps its sign, however its file is stored. */
class MinusZeroTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"-0.00", "-0.0", "-0", "-0.0e0", "-0.00000000000000000000", "0e-5", "0.00"})
  void aZeroIsReadAsJavaReadsIt(String zero) throws IOException {
    var change = Column.named("change");
    List<String> written =
        IntStream.range(0, 120_000)
            .mapToObj(row -> row % 900 == 5 ? zero : row * 7919L % 100_003 + ".25")
            .toList();
    byte[] text =
        IntStream.range(0, written.size())
            .mapToObj(row -> "P" + row * 7907L % 900_001 + "," + written.get(row) + "\n")
            .collect(Collectors.joining("", "policy,change\n", ""))
            .getBytes(UTF_8);
    List<Double> read = new ArrayList<>();
    int tables = 0;
    for (Source split :
        StoredFile.put(folder, text, 400_000).judged(text).sources(RecordKind.CSV_ROWS, 1)) {
      try (RowReader rows = Inference.rows(split, Records.DEFAULTS)) {
        for (TableRows table; (table = rows.nextTable()) != null || rows.next(); ) {
          if (table == null) {
            read.add(rows.getDouble(change));
          } else {
            tables++;
          }
          while (table != null && table.next()) {
            read.add(table.getDouble(change));
          }
        }
      }
    }
    assertThat(tables).isPositive();
    assertThat(read).isEqualTo(written.stream().map(Double::valueOf).toList());
  }
}
