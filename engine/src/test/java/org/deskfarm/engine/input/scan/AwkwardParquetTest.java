package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.parquet.ParquetLayout;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.schema.ValueRanges;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * On the files that {@code make_awkward.py} wrote. Where a refusal is right too, it names the
 * cause.
 */
class AwkwardParquetTest {
  @TempDir Path folder;

  @Test
  void aRequiredColumnOfFastparquetsIsRead() throws IOException {
    assertReadOrRefused(() -> texts(file("fastparquet"), "paid"), "[10.0, 4.25]", "in.parquet");
  }

  @Test
  void levelsThatArePackedByTheBitAreRead() throws IOException {
    assertReadOrRefused(
        () -> texts(file("bit-packed"), "paid").stream().filter(text -> !text.isEmpty()).count(),
        "32",
        "in.parquet");
  }

  @Test
  void midnightInAZoneIsOnItsOwnDay() throws IOException {
    assertReadOrRefused(
        () -> values(file("zoned"), row -> row.getDate(Column.named("loss"))),
        "[2025-01-01]",
        "loss");
  }

  @Test
  void aPeriodIsNoBareNumberAndEqualDurationsAreEqual() throws IOException {
    assertReadOrRefused(() -> texts(file("period"), "year"), "[2025]", "year");
    assertReadOrRefused(
        () -> texts(file("seconds"), "delay").equals(texts(file("nanoseconds"), "delay")),
        "true",
        "delay");
  }

  @Test
  void aLargeDoubleGivesTheWholeNumberThatItIs() throws IOException {
    assertReadOrRefused(
        () -> values(file("large-double"), row -> row.getLong(Column.named("id"))),
        List.of(1L << 60).toString(),
        "in.parquet");
  }

  @Test
  void aDayOfSparksOlderCalendarIsNoOtherDay() throws IOException {
    assertThatThrownBy(() -> texts(file("spark-legacy"), "opened"))
        .hasMessageContainingAll("opened", "CORRECTED");
    assertThat(texts(file("spark-legacy"), "closed")).containsExactly("1582-10-15", "2022-01-08");
    FileSchema schema =
        FileSchema.judge(Source.ofBytes("in.parquet", file("spark-legacy")), Records.DEFAULTS);
    assertThat(
            ValueRanges.unpack(schema.columns().getColumnsList(), schema.summary().getRangesList()))
        .extracting(Optional::isPresent)
        .containsExactly(false, true);
  }

  @Test
  void aTypeThatItsBytesCannotHaveIsRefused() {
    assertThatThrownBy(() -> texts(file("uuid-of-integers"), "claim"))
        .hasMessageContainingAll("claim", "INT32", "doesn't allow");
  }

  @Test
  void joinedFilesAreNotTakenForOne() throws IOException {
    var joined = new ByteArrayOutputStream();
    joined.write(file("pyarrow"));
    joined.write(file("pyarrow"));

    assertReadOrRefused(() -> texts(joined.toByteArray(), "id").size(), "6", "in.parquet");
  }

  @Test
  void aColumnWithNoNameIsReadByItsPlace() throws IOException {
    assertReadOrRefused(
        () -> values(file("unnamed-column"), row -> row.plainField(0) + "," + row.plainField(1)),
        "[1,70]",
        "in.parquet");
  }

  @Test
  void anEmptyRowGroupIsPassedOver() throws IOException {
    assertThat(texts(file("empty-group-nested"), "claim.id")).containsExactly("4", "5");
  }

  @Test
  void aFooterThatClaimsAHugeTextIsOnlyMalformed() throws IOException {
    // In Thrift's compact form: the version, and then the writer's name, of 2^31 - 1 bytes.
    byte[] footer = HexFormat.of().parseHex("150258ffffffff0700");
    var content =
        ByteBuffer.allocate(1_000).order(ByteOrder.LITTLE_ENDIAN).put("PAR1\u0015".getBytes(UTF_8));
    content
        .position(content.capacity() - footer.length - 8)
        .put(footer)
        .putInt(footer.length)
        .put("PAR1".getBytes(UTF_8));

    assertThat(ParquetLayout.cuts(FileBytes.of(content.array()), 100)).isEmpty();
  }

  @Test
  void categoriesThatAreNumberedIn32BitsAreRead() throws IOException {
    assertThat(texts(file("many-categories"), "policy")).containsExactly("5");
  }

  @Test
  void anLz4BlockAsLongAsItsContentIsUnpacked() throws IOException {
    assertThat(texts(file("lz4-framed"), "digit")).containsExactly("7", "7", "8", "9", "5");
  }

  @Test
  void anInfiniteDateIsInNoYear() throws IOException {
    for (String column : List.of("day", "at")) {
      assertThat(texts(file("infinite"), column)).containsExactly("infinity", "-infinity");
      assertThatThrownBy(() -> values(file("infinite"), row -> row.getYear(Column.named(column))))
          .hasMessageContaining("infinity");
    }
  }

  @Test
  void parquetCountsAsUtf8BesideAFileThatIsNot() throws IOException {
    Source parquet = Source.ofBytes("in.parquet", file("accents"));
    Source excel = Source.ofBytes("in.csv", "broker\nZoë\n".getBytes(ISO_8859_1));

    assertThatThrownBy(
            () ->
                Records.plainRows(
                    TextOptions.newBuilder().setHasHeader(true).build(), parquet, excel))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void aNullAloneInItsRowIsNoBlankLine() throws IOException {
    var table = new ByteArrayOutputStream();
    var export = new CsvExport(Records.DEFAULTS, table);
    export.add(Source.ofBytes("in.parquet", file("one-column")));
    export.finish();

    assertThat(table.toString(UTF_8).lines()).containsExactly("paid", "10", "\"\"", "30");
  }

  @Test
  void aDottedColumnCostsNoMoreThanAnother() throws IOException {
    // The first reading also loads classes.
    var _ = bytesAllocatedToRead("paid");
    long plain = bytesAllocatedToRead("paid");

    assertThat(bytesAllocatedToRead("paid.total")).as("bytes allocated").isLessThan(2 * plain);
  }

  /** The ranges are a page's marks of nulls, and the header of its deltas. */
  @ParameterizedTest
  @CsvSource({"flags,28,29", "deltas,30,41", "deltas,43,46"})
  void aBitThatLeavesAPageMalformedChangesNoValue(String name, int first, int last)
      throws IOException {
    String sound = texts(file(name), "v").toString();
    for (int bit = 8 * first; bit < 8 * (last + 1); bit++) {
      byte[] damaged = file(name);
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertReadOrRefused(() -> texts(damaged, "v"), sound, "in.parquet");
    }
  }

  private static long bytesAllocatedToRead(String column) throws IOException {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    Column named = Column.named(column);
    long before = threads.getTotalThreadAllocatedBytes();
    assertThat(values(file("wide"), row -> row.isEmpty(named))).hasSize(200_000);
    return threads.getTotalThreadAllocatedBytes() - before;
  }

  private interface Reading {
    Object get() throws IOException;
  }

  private static void assertReadOrRefused(Reading reading, String expected, String named)
      throws IOException {
    try {
      assertThat(reading.get().toString()).isEqualTo(expected);
    } catch (TaskException | BadRecordException refusal) {
      assertThat(refusal).hasMessageContaining(named);
    }
  }

  private static List<String> texts(byte[] file, String column) throws IOException {
    return values(file, row -> row.getString(Column.named(column)));
  }

  private static <T> List<T> values(byte[] file, Function<RowInput, T> value) throws IOException {
    List<T> values = new ArrayList<>();
    try (RowInput rows =
        new Readers(RecordKind.CSV_ROWS, Records.DEFAULTS, new Inference())
            .rows(Source.ofBytes("in.parquet", file), List.of())) {
      while (rows.next()) {
        values.add(value.apply(rows));
      }
    }
    return values;
  }

  private static byte[] file(String name) throws IOException {
    return Files.readAllBytes(Path.of("src/test/resources/parquet", name + ".parquet"));
  }
}
