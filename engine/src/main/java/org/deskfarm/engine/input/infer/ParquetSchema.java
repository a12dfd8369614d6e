package org.deskfarm.engine.input.infer;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.parquet.ParquetColumn;
import org.deskfarm.engine.input.parquet.ParquetFile;
import org.deskfarm.engine.input.parquet.RangeIndex;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.schema.ValueRanges;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/** A Parquet file's schema, from its footer alone. */
public final class ParquetSchema {
  private static final int UNSIGNED_LONG_DIGITS = 20;

  private ParquetSchema() {}

  static FileSchema of(String path, FileBytes bytes) {
    try (var file = new ParquetFile(path, bytes)) {
      return file.call(() -> of(file, file.rowGroups(0, Long.MAX_VALUE)));
    }
  }

  /** Each row group's ranges, by the offset that decides which split it belongs to. */
  public static NavigableMap<Long, List<Optional<ValueRange>>> rangesByMiddle(
      String path, FileBytes bytes) {
    NavigableMap<Long, List<Optional<ValueRange>>> ranges = new TreeMap<>();
    try (var file = new ParquetFile(path, bytes)) {
      file.rowGroups(0, Long.MAX_VALUE).stream()
          .collect(Collectors.groupingBy(file::middle))
          .forEach(
              (middle, groups) -> {
                FileSchema schema = file.call(() -> of(file, groups));
                ranges.put(
                    middle,
                    ValueRanges.unpack(
                        schema.columns().getColumnsList(), schema.summary().getRangesList()));
              });
    }
    return ranges;
  }

  private static FileSchema of(ParquetFile file, List<RowGroup> groups) {
    var columns = ColumnList.newBuilder().setParquet(true);
    List<Optional<ValueRange>> ranges = new ArrayList<>();
    for (String name : file.names()) {
      try {
        ColumnSchema stored = file.column(ranges.size());
        TypedColumn column =
            typeOf(stored, file).setName(name).setAllNull(isAllNull(stored, groups)).build();
        columns.addColumns(column);
        Optional<ValueRange> range =
            file.ordersByValue(stored) ? range(stored, column, groups) : Optional.empty();
        ranges.add(range.filter(known -> isInOurCalendar(known, file.firstSureDay(stored))));
      } catch (TaskException unreadable) {
        // Its reader says why, if the column is ever asked for.
        columns.addColumns(type(ColumnType.UNSUPPORTED).setName(name));
        ranges.add(Optional.empty());
      }
    }
    for (RangeIndex index : file.indexes()) {
      columns.addColumns(type(ColumnType.BIGINT).setName(index.name()));
      ranges.add(Optional.empty());
    }
    var summary =
        FileSummary.newBuilder()
            .setVerdict(FileVerdict.getDefaultInstance())
            .setRows(groups.stream().mapToLong(RowGroup::numRows).sum())
            .addAllRanges(ValueRanges.pack(columns.getColumnsList(), ranges));
    return new FileSchema(columns.build(), summary.build(), null, 0);
  }

  /** Otherwise a query could skip the values that its reader would refuse. */
  private static boolean isInOurCalendar(ValueRange micros, OptionalLong firstSureDay) {
    return firstSureDay.stream()
        .allMatch(day -> micros.least().doubleValue() >= (double) day * ValueRange.MICROS_PER_DAY);
  }

  private static boolean isAllNull(ColumnSchema stored, List<RowGroup> groups) {
    return groups.stream()
        .allMatch(
            group -> {
              Statistics known = group.columns().get(stored.columnIndex()).metaData().statistics();
              return known != null && Objects.equals(known.nullCount(), group.numRows());
            });
  }

  private static TypedColumn.Builder typeOf(ColumnSchema stored, ParquetFile file) {
    return switch (stored.logicalType()) {
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
          type(ColumnType.VARCHAR);
      case LogicalType.NullType _ -> type(ColumnType.NO_VALUES);
      case LogicalType.IntType whole -> wholeNumbers(whole.bitWidth() * (whole.isSigned() ? 1 : 2));
      case LogicalType.DecimalType decimal when decimal.precision() <= ColumnTypes.LONG_PRECISION ->
          type(ColumnType.DECIMAL).setPrecision(decimal.precision()).setScale(decimal.scale());
      case LogicalType.DateType _ -> type(ColumnType.DATE);
      case LogicalType.TimeType _ -> type(ColumnType.TIME);
      case LogicalType.TimestampType time -> timestamps(time.isAdjustedToUTC());
      case LogicalType.UuidType _ -> type(ColumnType.UUID);
      case LogicalType.Float16Type _ -> type(ColumnType.FLOAT);
      case null ->
          switch (stored.type()) {
            case BOOLEAN -> type(ColumnType.BOOLEAN);
            case INT32 -> type(ColumnType.INTEGER);
            case INT64 -> type(ColumnType.BIGINT);
            case FLOAT -> type(ColumnType.FLOAT);
            case DOUBLE -> type(ColumnType.DOUBLE);
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> type(ColumnType.BLOB);
            case INT96 -> timestamps(file.hasZone(stored));
          };
      default -> type(ColumnType.UNSUPPORTED);
    };
  }

  private static TypedColumn.Builder wholeNumbers(int bits) {
    return Arrays.stream(ColumnType.values())
        .filter(type -> bits > 0 && ColumnTypes.bits(type) == bits)
        .map(ParquetSchema::type)
        .findFirst()
        .orElseGet(() -> type(ColumnType.DECIMAL).setPrecision(UNSIGNED_LONG_DIGITS));
  }

  private static TypedColumn.Builder timestamps(boolean instants) {
    return type(instants ? ColumnType.TIMESTAMPTZ : ColumnType.TIMESTAMP);
  }

  private static TypedColumn.Builder type(ColumnType type) {
    return TypedColumn.newBuilder().setType(type);
  }

  /** Only of signed integers, decimals, dates and timestamps, whose order all writers agree on. */
  private static Optional<ValueRange> range(
      ColumnSchema stored, TypedColumn column, List<RowGroup> groups) {
    int bytes =
        stored.type() == PhysicalType.INT32
            ? Integer.BYTES
            : stored.type() == PhysicalType.INT64 ? Long.BYTES : 0;
    if (bytes == 0
        || !(ColumnTypes.isExact(column.getType())
            || column.getType() == ColumnType.DATE
            || stored.logicalType() instanceof LogicalType.TimestampType)
        || (stored.logicalType() instanceof LogicalType.IntType whole && !whole.isSigned())) {
      return Optional.empty();
    }
    List<ValueRange> ranges = new ArrayList<>();
    for (RowGroup group : groups) {
      Statistics known = group.columns().get(stored.columnIndex()).metaData().statistics();
      BigDecimal least = known == null ? null : value(known.minValue(), bytes, column);
      BigDecimal greatest = known == null ? null : value(known.maxValue(), bytes, column);
      if (least == null || greatest == null || least.compareTo(greatest) > 0) {
        return Optional.empty();
      }
      if (stored.logicalType() instanceof LogicalType.TimestampType time) {
        // Infinity is the greatest number, in any unit.
        if (greatest.longValue() == Long.MAX_VALUE || least.longValue() <= -Long.MAX_VALUE) {
          return Optional.empty();
        }
        var micros = BigDecimal.valueOf(ParquetColumn.nanosIn(time.unit()), 3);
        least = least.multiply(micros).setScale(0, RoundingMode.FLOOR);
        greatest = greatest.multiply(micros).setScale(0, RoundingMode.CEILING);
      }
      ranges.add(new ValueRange(least, greatest));
    }
    return ranges.stream().reduce(ValueRange::union);
  }

  private static @Nullable BigDecimal value(
      byte @Nullable [] plain, int bytes, TypedColumn column) {
    if (plain == null || plain.length != bytes) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
    long number = bytes == Long.BYTES ? in.getLong() : in.getInt();
    if (column.getType() != ColumnType.DATE) {
      return BigDecimal.valueOf(number, column.getScale());
    }
    // DuckDB's infinity lies beyond.
    return Math.abs(number) < Long.MAX_VALUE / ValueRange.MICROS_PER_DAY
        ? BigDecimal.valueOf(number * ValueRange.MICROS_PER_DAY)
        : null;
  }
}
