package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.sql.plan.QueryParameters;
import org.jspecify.annotations.Nullable;

/** Reads the value of a parameter. It is bound as a constant, and never put into the statement. */
final class PgParameters {
  static final int UNTYPED = 0;
  static final int TEXT_ARRAY = 1009;

  /** Our own number, for one that has no type but stands where only an array can. */
  static final int UNTYPED_ARRAY = -1;

  /** By the type of an array, that of its elements. */
  private static final Map<Integer, PgType> ARRAYS =
      Map.ofEntries(
          Map.entry(1000, PgType.BOOL),
          Map.entry(1001, PgType.BYTEA),
          Map.entry(1003, PgType.TEXT),
          Map.entry(1005, PgType.INT2),
          Map.entry(1007, PgType.INT4),
          Map.entry(TEXT_ARRAY, PgType.TEXT),
          Map.entry(1014, PgType.TEXT),
          Map.entry(1015, PgType.TEXT),
          Map.entry(1016, PgType.INT8),
          Map.entry(1021, PgType.FLOAT4),
          Map.entry(1022, PgType.FLOAT8),
          Map.entry(1028, PgType.INT8),
          Map.entry(1115, PgType.TIMESTAMP),
          Map.entry(1182, PgType.DATE),
          Map.entry(1183, PgType.TIME),
          Map.entry(1185, PgType.TIMESTAMPTZ),
          Map.entry(1187, PgType.INTERVAL),
          Map.entry(1231, PgType.NUMERIC),
          Map.entry(2951, PgType.UUID));

  /** char, name, json, xml, unknown, bpchar and varchar. */
  private static final Set<Integer> TEXTS = Set.of(18, 19, 114, 142, 705, 1042, 1043);

  /** oid, timetz and jsonb, whose binary forms are no text. */
  private static final Set<Integer> SPELT_AS_TEXT = Set.of(26, 1266, 3802);

  private static final Pattern ARRAY =
      Pattern.compile(
          "(?s)\\{(?:\\s*+(?:\"(?:[^\"\\\\]++|\\\\.)*+\"\\s*+|[^{},\"]++)(?:,|(?=\\})))*+\\}");
  private static final Pattern HEX = Pattern.compile("\\\\x(?:\\p{XDigit}{2})*+");
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\"((?:[^\"\\\\]++|\\\\.)*+)\"|(?:[^{},\\s\\\\]++|\\\\.)++(?:\\s++(?:[^{},\\s\\\\]++|\\\\.)++)*+",
          Pattern.DOTALL);
  private static final Pattern ESCAPED_BYTE = Pattern.compile("\\\\(\\\\|[0-3][0-7]{2})|[^\\\\]+");

  /**
   * So JDBC sends a date, with no type or the one that we have told it. DuckDB wants a time too.
   */
  static final String ZONED_DATE = "(\\d{4}-\\d\\d-\\d\\d) ([+-]\\d\\d(?::\\d\\d){0,2})";

  private static final Pattern ONLY_ZONED_DATE = Pattern.compile("\\A" + ZONED_DATE + "\\z");

  private static final int MOST_NUMERIC_WEIGHT = 100;

  private PgParameters() {}

  /** One with no type becomes whatever the statement wants in its place. */
  static PlanExpression of(int oid, boolean binary, byte @Nullable [] value) {
    try {
      if (value == null) {
        return QueryParameters.of(JsonNull.INSTANCE);
      }
      return oid == UNTYPED || oid == UNTYPED_ARRAY
          ? untyped(oid, binary, value)
          : QueryParameters.of(read(oid, binary, value));
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | ArithmeticException
        | DateTimeException e) {
      throw new PgError(PgError.BAD_VALUE, "a parameter is no value of its type, " + oid);
    }
  }

  /**
   * For describing a statement before it has values.
   *
   * @param typed a zero, which gives a result the right type. Otherwise text is NULL, and fits more
   */
  static PlanExpression standIn(int oid, boolean typed) {
    PgType type = PgType.withOid(oid);
    byte[] zero = "0.0".getBytes(UTF_8);
    if (ARRAYS.containsKey(oid) || oid == UNTYPED_ARRAY) {
      return QueryParameters.of(new JsonArray());
    } else if (oid == UNTYPED && typed) {
      return QueryParameters.untyped(
          List.of(
              standIn(PgType.TEXT.oid, true),
              standIn(PgType.NUMERIC.oid, true),
              standIn(PgType.INT4.oid, true)));
    } else if (type == PgType.NUMERIC || (type == PgType.TEXT && typed)) {
      return of(type.oid, false, zero);
    }
    return of(oid, true, typed || type.bytes > 0 ? new byte[Math.max(0, type.bytes)] : null);
  }

  /** Whether its value decides how many decimals a result has. */
  static boolean swaysDecimals(int oid) {
    return oid <= UNTYPED || ARRAYS.getOrDefault(oid, PgType.withOid(oid)) == PgType.NUMERIC;
  }

  private static PlanExpression untyped(int oid, boolean binary, byte[] value) {
    List<PlanExpression> readings = new ArrayList<>();
    Consumer<JsonElement> add =
        read -> {
          PlanExpression plain = QueryParameters.of(read);
          readings.add(plain);
          QueryParameters.asNumber(plain).filter(not(plain::equals)).ifPresent(readings::add);
        };
    if (oid == UNTYPED_ARRAY) {
      add.accept(read(TEXT_ARRAY, binary, value));
    } else if (binary) {
      // So ODBC sends bytes.
      if (Arrays.equals(value, new String(value, UTF_8).getBytes(UTF_8))) {
        add.accept(read(PgType.TEXT.oid, true, value));
      }
      add.accept(read(PgType.BYTEA.oid, true, value));
    } else {
      String text = PgMessage.decode(value);
      add.accept(read(PgType.TEXT.oid, false, value));
      if (ARRAY.matcher(text).matches()) {
        add.accept(array(PgType.TEXT, value));
      } else if (HEX.matcher(text).matches()) {
        add.accept(read(PgType.BYTEA.oid, false, value));
      }
    }
    return QueryParameters.untyped(readings);
  }

  private static JsonElement read(int oid, boolean binary, byte[] value) {
    PgType element = ARRAYS.get(oid);
    if (element != null) {
      return binary ? array(element, ByteBuffer.wrap(value)) : array(element, value);
    }
    PgType type = PgType.withOid(oid);
    if (type.oid != oid && !TEXTS.contains(oid) && (binary || !SPELT_AS_TEXT.contains(oid))) {
      throw new PgError(PgError.UNSUPPORTED, "a parameter can't have PostgreSQL's type " + oid);
    }
    String text = binary ? spelled(type, value) : spelled(type, PgMessage.decode(value));
    return typed(
        type,
        oid == PgType.TEXT.oid
            ? ONLY_ZONED_DATE.matcher(text).replaceFirst("$1 00:00:00$2")
            : text);
  }

  private static JsonElement typed(PgType type, String text) {
    var typed = new JsonObject();
    typed.addProperty("type", type.kind.name());
    typed.addProperty("value", text);
    // A driver picks a whole number's type by its size, which must not make a sum overflow.
    return switch (type) {
      case INT2, INT4 -> new JsonPrimitive(Integer.parseInt(text.strip()));
      default -> typed;
    };
  }

  private static JsonArray array(PgType type, ByteBuffer in) {
    var list = new JsonArray();
    int dimensions = in.getInt();
    if (dimensions > 1) {
      throw new PgError(PgError.UNSUPPORTED, "an array may have one dimension");
    }
    // The flags, the type and the bounds say nothing that the elements don't.
    in.position(dimensions == 1 ? 5 * Integer.BYTES : in.limit());
    while (in.hasRemaining()) {
      int length = in.getInt();
      byte[] value = new byte[Math.clamp(length, 0, in.remaining() + 1)];
      in.get(value);
      list.add(length < 0 ? JsonNull.INSTANCE : typed(type, spelled(type, value)));
    }
    return list;
  }

  private static JsonArray array(PgType type, byte[] text) {
    String written = PgMessage.decode(text);
    if (!written.startsWith("{") || written.startsWith("{{")) {
      throw new PgError(PgError.UNSUPPORTED, "an array with one dimension is wanted, as in {a,b}");
    }
    var list = new JsonArray();
    for (var each : ELEMENT.matcher(written).results().toList()) {
      String value =
          (each.group(1) == null ? each.group() : each.group(1)).replaceAll("(?s)\\\\(.)", "$1");
      list.add(
          each.group().equalsIgnoreCase("NULL")
              ? JsonNull.INSTANCE
              : typed(type, spelled(type, value)));
    }
    return list;
  }

  /** As DuckDB reads it. */
  private static String spelled(PgType type, String text) {
    return switch (type) {
      case BYTEA ->
          spelled(
              type,
              text.startsWith("\\x")
                  ? HexFormat.of().parseHex(text, 2, text.length())
                  : unescaped(text));
      case NUMERIC -> plain(new BigDecimal(text));
      default -> text;
    };
  }

  private static String spelled(PgType type, byte[] value) {
    if (type.bytes > 0 && value.length != type.bytes) {
      throw new IllegalArgumentException();
    }
    ByteBuffer in = ByteBuffer.wrap(value);
    return switch (type) {
      case TEXT -> PgMessage.decode(value);
      case BYTEA -> HexFormat.of().withPrefix("\\x").formatHex(value);
      case BOOL -> Boolean.toString(in.get() != 0);
      case INT2 -> Short.toString(in.getShort());
      case INT4 -> Integer.toString(in.getInt());
      case INT8 -> Long.toString(in.getLong());
      case FLOAT4 -> Float.toString(in.getFloat());
      case FLOAT8 -> Double.toString(in.getDouble());
      case NUMERIC -> plain(numeric(in));
      case UUID -> new UUID(in.getLong(), in.getLong()).toString();
      case DATE -> PgValues.EPOCH.toLocalDate().plusDays(in.getInt()).toString();
      case TIME -> LocalTime.ofNanoOfDay(Math.multiplyExact(in.getLong(), 1_000)).toString();
      case TIMESTAMP, TIMESTAMPTZ ->
          PgValues.EPOCH.plus(in.getLong(), ChronoUnit.MICROS).toString();
      case INTERVAL ->
          "%d microseconds %d days %d months".formatted(in.getLong(), in.getInt(), in.getInt());
    };
  }

  /** PostgreSQL's older spelling of bytes. */
  private static byte[] unescaped(String text) {
    var bytes = new ByteArrayOutputStream();
    Matcher part = ESCAPED_BYTE.matcher(text);
    for (int at = 0; at < text.length(); at = part.end()) {
      if (!part.region(at, text.length()).lookingAt()) {
        throw new IllegalArgumentException();
      } else if (part.group(1) == null) {
        bytes.writeBytes(part.group().getBytes(UTF_8));
      } else {
        bytes.write(part.group(1).equals("\\") ? '\\' : Integer.parseInt(part.group(1), 8));
      }
    }
    return bytes.toByteArray();
  }

  private static String plain(BigDecimal number) {
    if (Math.abs((long) number.scale()) > PgValues.NUMERIC_BASE_DIGITS * MOST_NUMERIC_WEIGHT) {
      throw new ArithmeticException();
    }
    return number.toPlainString();
  }

  private static BigDecimal numeric(ByteBuffer in) {
    int digits = in.getShort();
    int weight = in.getShort();
    int sign = in.getShort();
    int scale = in.getShort();
    if ((sign != 0 && sign != PgValues.NUMERIC_NEGATIVE)
        || Math.max(digits, Math.max(Math.abs(weight), Math.abs(scale))) > MOST_NUMERIC_WEIGHT) {
      throw new ArithmeticException();
    }
    BigDecimal sum = BigDecimal.ZERO;
    for (int digit = 0; digit < digits; digit++) {
      sum = sum.add(BigDecimal.valueOf(in.getShort(), (digit - weight) * 4));
    }
    return (sign == 0 ? sum : sum.negate()).setScale(scale, RoundingMode.UNNECESSARY);
  }
}
