package org.deskfarm.format.schema;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;

/** Spells types as SQL does, and reads them so. */
public final class ColumnTypes {
  /** The most digits of a DECIMAL that always fits in a long. */
  public static final int SHORT_PRECISION = 18;

  public static final int LONG_PRECISION = 38;

  private static final Pattern DECLARATION =
      Pattern.compile(
          "\\G\\s*(?:\"(?<quoted>(?:[^\"]|\"\")++)\"|(?<bare>[^\",]+?))\\s++(?<type>\\w++)\\s*"
              + "(?:\\(\\s*(?<precision>\\d{1,4})\\s*(?:,\\s*(?<scale>\\d{1,4})\\s*)?\\)\\s*)?"
              + "(?:,(?!\\s*$)|$)");
  private static final Pattern BARE_NAME = Pattern.compile("\\w+");

  public static final List<ColumnType> DECLARABLE =
      List.of(
          ColumnType.VARCHAR,
          ColumnType.BOOLEAN,
          ColumnType.TINYINT,
          ColumnType.SMALLINT,
          ColumnType.INTEGER,
          ColumnType.BIGINT,
          ColumnType.DECIMAL,
          ColumnType.FLOAT,
          ColumnType.DOUBLE,
          ColumnType.DATE,
          ColumnType.TIME,
          ColumnType.TIMESTAMP,
          ColumnType.TIMESTAMPTZ);
  private static final Map<String, String> ALIASES =
      Map.of(
          "TEXT",
          "VARCHAR",
          "STRING",
          "VARCHAR",
          "BOOL",
          "BOOLEAN",
          "INT",
          "INTEGER",
          "NUMERIC",
          "DECIMAL",
          "REAL",
          "FLOAT",
          "DATETIME",
          "TIMESTAMP");

  private ColumnTypes() {}

  /** Such as {@code DECIMAL(18,2)}. A column with no values is text, as it is to DuckDB. */
  public static String spell(TypedColumn column) {
    return switch (column.getType()) {
      case DECIMAL -> "DECIMAL(" + column.getPrecision() + "," + column.getScale() + ")";
      case NO_VALUES -> ColumnType.VARCHAR.name();
      default -> column.getType().name();
    };
  }

  /** As {@code --types} takes them. */
  public static String spell(List<TypedColumn> columns) {
    return columns.stream()
        .map(column -> quoted(column.getName()) + " " + spell(column))
        .collect(Collectors.joining(", "));
  }

  /**
   * Reads a list such as {@code paid DECIMAL(14,2), "post code" VARCHAR}.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static List<TypedColumn> parse(String list) {
    Map<String, TypedColumn> columns = new LinkedHashMap<>();
    Matcher next = DECLARATION.matcher(list);
    int end = 0;
    for (; next.find(); end = next.end()) {
      String name =
          next.group("bare") != null
              ? next.group("bare")
              : next.group("quoted").replace("\"\"", "\"");
      if (columns.put(name, declared(next).setName(name).build()) != null) {
        throw new IllegalArgumentException("--types names " + name + " twice.");
      }
    }
    if (end < list.length() || columns.isEmpty()) {
      throw new IllegalArgumentException(
          "--types takes names with their types, as in 'paid DECIMAL(14,2), postcode VARCHAR'.");
    }
    return List.copyOf(columns.values());
  }

  /** With room for so many digits, which must be 38 at most. */
  public static TypedColumn.Builder decimal(int wholeDigits, int scale) {
    return TypedColumn.newBuilder()
        .setType(ColumnType.DECIMAL)
        .setPrecision(wholeDigits + scale <= SHORT_PRECISION ? SHORT_PRECISION : LONG_PRECISION)
        .setScale(scale);
  }

  /** The bits of a type of whole numbers, or else 0. */
  public static int bits(ColumnType type) {
    return switch (type) {
      case TINYINT -> Byte.SIZE;
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      case BIGINT -> Long.SIZE;
      default -> 0;
    };
  }

  public static boolean isExact(ColumnType type) {
    return type == ColumnType.DECIMAL || bits(type) > 0;
  }

  public static boolean isFloating(ColumnType type) {
    return type == ColumnType.FLOAT || type == ColumnType.DOUBLE;
  }

  /** Of {@code Manifest.columns}. */
  public static ColumnList unpack(ByteString serialised) {
    try {
      return ColumnList.parseFrom(serialised);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a file's stored columns are damaged", e);
    }
  }

  private static TypedColumn.Builder declared(Matcher parts) {
    String written = parts.group("type").toUpperCase(Locale.ROOT);
    String usual = ALIASES.getOrDefault(written, written);
    ColumnType type =
        DECLARABLE.stream()
            .filter(each -> each.name().equals(usual))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--types has no type %s; it takes %s."
                            .formatted(
                                written,
                                DECLARABLE.stream()
                                    .map(Enum::name)
                                    .collect(Collectors.joining(", ")))));
    var column = TypedColumn.newBuilder().setType(type);
    String precision = parts.group("precision");
    if (type != ColumnType.DECIMAL) {
      if (precision != null) {
        throw new IllegalArgumentException("--types takes " + written + " without a size.");
      }
      return column;
    }
    column.setPrecision(precision == null ? 0 : Integer.parseInt(precision));
    column.setScale(parts.group("scale") == null ? 0 : Integer.parseInt(parts.group("scale")));
    if (column.getPrecision() < Math.max(1, column.getScale())
        || column.getPrecision() > LONG_PRECISION) {
      throw new IllegalArgumentException(
          "--types needs a DECIMAL's digits, up to 38, and how many of those are decimals, as in"
              + " DECIMAL(14,2).");
    }
    return column;
  }

  private static String quoted(String name) {
    return BARE_NAME.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"';
  }
}
