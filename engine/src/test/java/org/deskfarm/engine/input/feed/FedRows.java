package org.deskfarm.engine.input.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryTables;

/** Reads files through a {@link TableFeed}, as lines with bars between the values. */
public final class FedRows {
  private FedRows() {}

  static QueryTable tableOf(List<Source> wholeFiles) throws IOException {
    List<NamedFile> files = new ArrayList<>();
    for (Source source : wholeFiles) {
      FileSchema schema = FileSchema.judge(source, Records.DEFAULTS);
      assertThat(schema.problem()).isNull();
      var manifest =
          Manifest.newBuilder()
              .setColumns(schema.columns().toByteString())
              .setSummary(schema.summary());
      files.add(NamedFile.newBuilder().setPath(source.path()).setManifest(manifest).build());
    }
    return QueryTables.of("/in", TableSchema.of(files));
  }

  public static List<String> of(Source... wholeFiles) throws IOException {
    QueryTable table = tableOf(List.of(wholeFiles));
    return of(table, table.getColumnsList(), List.of(wholeFiles));
  }

  public static List<String> of(QueryTable table, List<SqlColumn> columns, List<Source> sources)
      throws IOException {
    List<String> lines = new ArrayList<>();
    RowBlock block = RowBlock.of(columns);
    try (var feed =
        new TableFeed(table, columns, sources, new TaskContext(100_000_000), new Inference())) {
      while (feed.next(block)) {
        assertThat(block.columns()).allMatch(column -> column.count == block.rows());
        for (int row = 0; row < block.rows(); row++) {
          var line = new StringJoiner("|");
          for (int column = 0; column < columns.size(); column++) {
            line.add(spell(block.columns().get(column), row, columns.get(column).getType()));
          }
          lines.add(line.toString());
        }
      }
    }
    return lines;
  }

  private static String spell(BlockColumn column, int row, SqlType type) {
    long low = column.low[row];
    long high = column.layout == BlockColumn.Layout.NARROW ? low >> 63 : column.high[row];
    if (column.nulls[row] == 1 && low == 0) {
      return "NULL";
    }
    Object value =
        switch (type.getKind()) {
          case VARCHAR, BLOB -> new String(column.text, (int) high, (int) low, UTF_8);
          case DOUBLE -> Double.longBitsToDouble(low);
          case FLOAT -> Float.intBitsToFloat((int) low);
          case DATE -> LocalDate.ofEpochDay(low);
          case TIME -> Duration.of(low, ChronoUnit.MICROS);
          case TIMESTAMP, TIMESTAMPTZ -> Instant.EPOCH.plus(low, ChronoUnit.MICROS);
          case UUID -> new UUID(high ^ Long.MIN_VALUE, low);
          default ->
              new BigDecimal(
                      new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array()),
                      type.getScale())
                  .toPlainString();
        };
    return value.toString();
  }
}
