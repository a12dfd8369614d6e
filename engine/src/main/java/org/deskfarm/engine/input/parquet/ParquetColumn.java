package org.deskfarm.engine.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.jspecify.annotations.Nullable;

/** One column of a split's row groups, a batch at a time, and the spelling of its values. */
public final class ParquetColumn implements ParquetValues {
  private static final long NANOS_PER_DAY = 86_400_000_000_000L;
  private static final int JULIAN_DAY_OF_1970 = 2_440_588;

  /** Beyond this many zeros, a number is written with an exponent. */
  private static final int MOST_ZEROS = 30;

  /** The day and the time of day of the least number of nanoseconds. */
  private static final long LEAST_DAY = Math.floorDiv(Long.MIN_VALUE, NANOS_PER_DAY);

  private static final long LEAST_NANOS = Math.floorMod(Long.MIN_VALUE, NANOS_PER_DAY);

  public final ParquetBatch batch;
  public final PhysicalType type;
  public final boolean unsigned;

  private final boolean isExact;
  private final int scale;
  private final boolean isDate;
  private final boolean isTimestamp;
  private final ParquetFile file;
  private final ColumnSchema schema;
  private final List<RowGroup> groups;
  private final ParquetBudget budget;
  private final int batchRows;
  private final ParquetDecoder decoder;
  private final Runnable accented;
  private final boolean isString;

  /** Null for text, whose bytes are its spelling. */
  private final @Nullable IntFunction<String> spelling;

  private final Text text = new Text();

  /** The batch at hand has the split's rows from here up to {@link #end}. */
  private long start;

  private long end;

  /** {@code accented} is run for each batch of strings that aren't all ASCII. */
  public ParquetColumn(
      ParquetFile file,
      ColumnSchema schema,
      List<RowGroup> groups,
      ParquetBudget budget,
      Runnable accented) {
    this.budget = budget;
    this.accented = accented;
    this.file = file;
    this.schema = schema;
    this.groups = groups;
    type = schema.type();
    LogicalType logical = schema.logicalType();
    unsigned = logical instanceof LogicalType.IntType whole && !whole.isSigned();
    scale = logical instanceof LogicalType.DecimalType decimal ? decimal.scale() : 0;
    isString = logical instanceof LogicalType.StringType;
    isDate = logical instanceof LogicalType.DateType;
    isTimestamp = logical instanceof LogicalType.TimestampType;
    isExact =
        (type == PhysicalType.INT32 || (type == PhysicalType.INT64 && !unsigned))
            && (logical == null
                || logical instanceof LogicalType.IntType
                || logical instanceof LogicalType.DecimalType);
    spelling = spellingOf(schema);
    batchRows =
        (int) Math.min(budget.batchRows(), groups.stream().mapToLong(RowGroup::numRows).sum());
    batch = new ParquetBatch(type, batchRows);
    decoder = new ParquetDecoder(file, schema, groups, budget);
  }

  @Override
  public int seek(long row) {
    while (row >= end) {
      batch.pass();
      nextBatch();
      if (isString && !batch.isAllAscii()) {
        accented.run();
      }
    }
    return (int) (row - start);
  }

  /** As {@link #seek}, for a reader that won't ask {@link #wasIntact}, and checks text itself. */
  public int seekUnchecked(long row) {
    while (row >= end) {
      batch.clear();
      nextBatch();
    }
    return (int) (row - start);
  }

  private void nextBatch() {
    decoder.fill(batch);
    start = end;
    end += batch.size();
    if (batch.size() == 0) {
      throw file.refusal("the Parquet file is damaged: a column has too few values");
    }
    file.firstSureDay(schema).ifPresent(this::requireNoDayBefore);
  }

  private void requireNoDayBefore(long first) {
    long perDay = unit() == null ? 1 : NANOS_PER_DAY / nanosIn(requireNonNull(unit()));
    for (int at = 0; at < batch.size(); at++) {
      if (!isNull(at)
          && (type == PhysicalType.INT96 ? dayOfInt96(at) : Math.floorDiv(number(at), perDay))
              < first) {
        throw file.refusal(
            schema,
            "has a day before %s in Spark's older calendar, which differs from ours there; save it with Spark's rebase modes CORRECTED"
                .formatted(LocalDate.ofEpochDay(first)));
      }
    }
  }

  /**
   * Decodes them a second time. The library's pages and dictionaries have no checksum, and lie in
   * memory for long.
   */
  @Override
  public boolean wasIntact() {
    if (end == 0) {
      return true;
    }
    decoder.release();
    var again = new ParquetDecoder(file, schema, groups, budget);
    var fresh = new ParquetBatch(type, batchRows);
    for (long rows = 0; rows < end; rows += batchRows) {
      fresh.pass();
      again.fill(fresh);
    }
    again.release();
    return fresh.pass() == batch.pass();
  }

  @Override
  public boolean isText() {
    return spelling == null;
  }

  @Override
  public boolean isDate() {
    return isDate;
  }

  @Override
  public boolean isScaledBy(int decimals) {
    return isExact && scale == decimals;
  }

  /** Where a column may have no nulls, fastparquet writes a missing time as the least number. */
  @Override
  public boolean isNull(int at) {
    return batch.isNull(at)
        || (isTimestamp && number(at) == Long.MIN_VALUE)
        || (type == PhysicalType.INT96
            && dayOfInt96(at) == LEAST_DAY
            && littleEndian(at).getLong() == LEAST_NANOS);
  }

  @Override
  public long number(int at) {
    return unsigned && type == PhysicalType.INT32
        ? batch.number(at) & 0xffffffffL
        : batch.number(at);
  }

  @Override
  public double real(int at) {
    return type == PhysicalType.DOUBLE && !isNull(at)
        ? Double.longBitsToDouble(batch.number(at))
        : Double.NaN;
  }

  @Override
  public Text text(int at) {
    if (isNull(at)) {
      return text.wrap(text.bytes(), 0, 0);
    } else if (spelling == null) {
      return text.wrap(batch.text(), batch.start(at), batch.length(at));
    }
    try {
      return Text.of(spelling.apply(at));
    } catch (DateTimeException | NumberFormatException e) {
      throw new BadRecordException("a value is impossible for its type: " + e.getMessage());
    }
  }

  public boolean mayHaveNulls() {
    return batch.hasNulls() || isTimestamp;
  }

  public boolean isFloating() {
    return type == PhysicalType.FLOAT
        || type == PhysicalType.DOUBLE
        || schema.logicalType() instanceof LogicalType.Float16Type;
  }

  public double floating(int at) {
    return switch (type) {
      case DOUBLE -> real(at);
      case FLOAT -> Float.intBitsToFloat((int) batch.number(at));
      default -> Float.float16ToFloat(littleEndian(at).getShort());
    };
  }

  /** Of any whole number or decimal. */
  public BigDecimal decimal(int at) {
    if (ParquetBatch.isBinary(type)) {
      return new BigDecimal(new BigInteger(batch.bytes(at)), scale);
    }
    return isExact
        ? BigDecimal.valueOf(number(at), scale)
        : new BigDecimal(Long.toUnsignedString(number(at)));
  }

  /** As pyarrow writes even short decimals. */
  public boolean hasDecimalsInBytes(int decimals) {
    return type == PhysicalType.FIXED_LEN_BYTE_ARRAY
        && scale == decimals
        && schema.logicalType() instanceof LogicalType.DecimalType decimal
        && decimal.precision() <= ColumnTypes.SHORT_PRECISION;
  }

  /** Of such a decimal. */
  public long unscaled(int at) {
    byte[] bytes = batch.text();
    long value = bytes[batch.start(at)];
    for (int next = batch.start(at) + 1; next < batch.start(at) + batch.length(at); next++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(bytes[next]);
    }
    return value;
  }

  public UUID uuid(int at) {
    return new UUID(binary(at).getLong(), binary(at).getLong(Long.BYTES));
  }

  /** Null unless the values count times in one. */
  public LogicalType.@Nullable TimeUnit unit() {
    return switch (schema.logicalType()) {
      case LogicalType.TimeType time -> time.unit();
      case LogicalType.TimestampType time -> time.unit();
      case null, default -> null;
    };
  }

  /** A date or a time as DuckDB counts it, in microseconds. */
  public long micros(int at) {
    if (type == PhysicalType.INT96) {
      return Math.addExact(
          Math.multiplyExact(dayOfInt96(at), ValueRange.MICROS_PER_DAY),
          wholeMicros(littleEndian(at).getLong()));
    } else if (unit() == LogicalType.TimeUnit.NANOS) {
      return wholeMicros(number(at));
    } else if (Math.abs(number(at)) == (isDate ? Integer.MAX_VALUE : Long.MAX_VALUE)) {
      return Long.signum(number(at)) * Long.MAX_VALUE;
    }
    return Math.multiplyExact(
        number(at),
        isDate ? ValueRange.MICROS_PER_DAY : wholeMicros(nanosIn(requireNonNull(unit()))));
  }

  private static long wholeMicros(long nanos) {
    if (nanos % 1_000 != 0) {
      throw new BadRecordException(
          "a time is finer than a microsecond, which a query can't hold; save it rounded");
    }
    return nanos / 1_000;
  }

  private @Nullable IntFunction<String> spellingOf(ColumnSchema schema) {
    return switch (schema.logicalType()) {
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ -> null;
      case LogicalType.NullType _ -> _ -> "";
      case LogicalType.IntType _ ->
          at -> unsigned ? Long.toUnsignedString(number(at)) : Long.toString(number(at));
      case LogicalType.DecimalType _ -> at -> decimal(at).toPlainString();
      case LogicalType.DateType _ ->
          orInfinity(Integer.MAX_VALUE, at -> LocalDate.ofEpochDay(number(at)).toString());
      // A time of day has no zone. One that DuckDB saved from a TIMETZ is in UTC.
      case LogicalType.TimeType time -> at -> timeOfDay(number(at) * nanosIn(time.unit()));
      case LogicalType.TimestampType time -> {
        ZoneId zone = time.isAdjustedToUTC() ? file.zone(schema) : null;
        IntFunction<String> finite = at -> timestamp(number(at), time.unit(), zone);
        // In nanoseconds the largest is in 2262, and pandas writes it as a date.
        yield time.unit() == LogicalType.TimeUnit.NANOS
            ? finite
            : orInfinity(Long.MAX_VALUE, finite);
      }
      case LogicalType.UuidType _ -> at -> uuid(at).toString();
      case LogicalType.Float16Type _ -> at -> plain((float) floating(at));
      case null -> spellingOfBareType();
      default ->
          throw file.refusal(
              "the column %s has the type %s, which jobs don't read"
                  .formatted(BadRecordException.quote(schema.name()), schema.logicalType()));
    };
  }

  private @Nullable IntFunction<String> spellingOfBareType() {
    return switch (type) {
      case BOOLEAN -> at -> Boolean.toString(batch.number(at) != 0);
      case INT32, INT64 -> at -> Long.toString(number(at));
      case FLOAT -> at -> plain((float) floating(at));
      case DOUBLE -> at -> plain(real(at), Double.toString(real(at)));
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> null;
      case INT96 -> {
        ZoneId zone = file.hasZone(schema) ? file.zone(schema) : null;
        yield at -> timestamp(dayOfInt96(at), littleEndian(at).getLong(), zone);
      }
    };
  }

  /** Spark's timestamps have the nanoseconds of the day, and then the Julian day. */
  private long dayOfInt96(int at) {
    return (long) littleEndian(at).getInt(Long.BYTES) - JULIAN_DAY_OF_1970;
  }

  /** DuckDB writes its infinite dates and timestamps as the largest number, and its negative. */
  private IntFunction<String> orInfinity(long largest, IntFunction<String> finite) {
    return at ->
        number(at) == largest
            ? "infinity"
            : number(at) <= -largest ? "-infinity" : finite.apply(at);
  }

  private ByteBuffer binary(int at) {
    return ByteBuffer.wrap(batch.bytes(at));
  }

  private ByteBuffer littleEndian(int at) {
    return binary(at).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static String plain(float value) {
    return plain(value, Float.toString(value));
  }

  /**
   * Java writes an exponent from ten million on, and few tools take that for a whole number. Its
   * shortest digits, padded with zeros, may be another whole number than the file has.
   */
  private static String plain(double exact, String number) {
    if (number.indexOf('E') < 0) {
      return number;
    } else if (exact == Math.rint(exact) && Math.abs(exact) <= 0x1p63) {
      return new BigDecimal(exact).toPlainString();
    }
    BigDecimal value = new BigDecimal(number).stripTrailingZeros();
    return Math.abs(value.scale()) > MOST_ZEROS ? number : value.toPlainString();
  }

  private static String timestamp(long ticks, LogicalType.TimeUnit unit, @Nullable ZoneId zone) {
    long perDay = NANOS_PER_DAY / nanosIn(unit);
    return timestamp(
        Math.floorDiv(ticks, perDay), Math.floorMod(ticks, perDay) * nanosIn(unit), zone);
  }

  /** As the clocks of its zone showed it, so that it has the date that its writer saw. */
  private static String timestamp(long day, long nanos, @Nullable ZoneId zone) {
    if (zone == null) {
      return timestamp(day, nanos);
    }
    ZoneOffset offset =
        zone.getRules().getOffset(Instant.EPOCH.plus(day, ChronoUnit.DAYS).plusNanos(nanos));
    return timestamp(day, nanos + TimeUnit.SECONDS.toNanos(offset.getTotalSeconds()))
        + (offset.equals(ZoneOffset.UTC) ? "+00:00" : offset.getId());
  }

  private static String timestamp(long day, long nanos) {
    return LocalDate.ofEpochDay(day + Math.floorDiv(nanos, NANOS_PER_DAY))
        + " "
        + timeOfDay(Math.floorMod(nanos, NANOS_PER_DAY));
  }

  private static String timeOfDay(long nanos) {
    return DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(nanos));
  }

  public static long nanosIn(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> 1_000_000;
      case MICROS -> 1_000;
      case NANOS -> 1;
    };
  }
}
