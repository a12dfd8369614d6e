package org.deskfarm.format.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ValueTrait;
import org.jspecify.annotations.Nullable;

/**
 * A column that Hive, Spark and DuckDB keep in a folder's name, as in {@code line=motor/}. It has
 * one value for all of a file's rows.
 *
 * @param text null for NULL
 * @param escaped the name has it with a percent sign, so DuckDB takes it for text
 * @param declared the type that its writer gave it, if it is a value of that
 * @param hasNamesake another column of the file differs from it only in layout
 */
public record FolderValue(
    String name,
    @Nullable String text,
    boolean escaped,
    @Nullable TypedColumn declared,
    boolean hasNamesake) {
  private static final Pattern FOLDER = Pattern.compile("(?<![^/])([^/=?\\n]+)=([^/=?\\n]*)/");
  private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})+");
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  public static FolderValue ofText(String name, String text) {
    return new FolderValue(name, text, true, null, false);
  }

  /** Those of a file's place that the file has no column for, in the order of their names. */
  public static List<FolderValue> of(FilePlace place, List<String> ownColumns) {
    if (place.path().indexOf('=') < 0) {
      return List.of();
    }
    List<String> written =
        Stream.concat(ownColumns.stream(), place.partitions().stream().map(TypedColumn::getName))
            .map(ColumnNames::withoutLayout)
            .toList();
    Set<String> taken = new HashSet<>(written);
    Map<String, TypedColumn> partitions = new HashMap<>();
    place.partitions().forEach(column -> partitions.put(column.getName(), column));
    List<MatchResult> folders =
        FOLDER.matcher(place.path().replace(File.separatorChar, '/')).results().toList();
    // A folder that has been renamed is like any other.
    for (String name : partitions.keySet()) {
      String key = ColumnNames.withoutLayout(name);
      if (Collections.frequency(written, key) == 1
          && folders.stream().noneMatch(folder -> decoded(folder.group(1)).equals(name))) {
        taken.remove(key);
      }
    }
    List<FolderValue> values = new ArrayList<>();
    for (MatchResult folder : folders) {
      String name = decoded(folder.group(1));
      String key = ColumnNames.withoutLayout(name);
      TypedColumn declared = partitions.remove(name);
      if (declared != null || taken.add(key)) {
        String text = folder.group(2).equals(HIVE_NULL) ? null : decoded(folder.group(2));
        values.add(
            new FolderValue(
                name,
                text,
                folder.group(2).contains("%"),
                declared != null && FolderTexts.fits(text, declared) ? declared : null,
                Collections.frequency(written, key) > 1));
      }
    }
    values.sort(Comparator.comparing(FolderValue::name));
    return values;
  }

  /** The one among these that is a table's column of this name. */
  public static Optional<FolderValue> named(String column, List<FolderValue> values) {
    return values.stream().filter(value -> value.isOf(column)).findFirst();
  }

  /** The same, as it is in a column of that type. */
  public static Optional<FolderValue> in(TypedColumn column, List<FolderValue> values) {
    return named(column.getName(), values)
        .map(
            value ->
                value.mayBeNull() && column.getType() != ColumnType.VARCHAR
                    ? new FolderValue(value.name, null, false, null, value.hasNamesake)
                    : value);
  }

  boolean isOf(String column) {
    return hasNamesake
        ? name.equals(column)
        : ColumnNames.withoutLayout(name).equals(ColumnNames.withoutLayout(column));
  }

  /** As in DuckDB, the word NULL is text in a column of texts, and NULL in any other. */
  public boolean mayBeNull() {
    return !escaped && declared == null && "NULL".equalsIgnoreCase(text);
  }

  /** The folder's name for a value, or for NULL. All the readers above take it back as it was. */
  public static String folderFor(String column, @Nullable String text) {
    // A name is hidden if it starts with _ or a dot, or has an ending such as .partial.
    String name = encoded(column, column.startsWith("_"));
    return name + "=" + (text == null ? HIVE_NULL : encoded(text, isNull(text)));
  }

  /** Empty for NULL. */
  public byte[] bytes() {
    return text == null ? new byte[0] : text.getBytes(UTF_8);
  }

  /** A whole number, or a date's or a timestamp's microseconds. Empty if it is neither. */
  public Optional<BigDecimal> number() {
    if (text == null) {
      return Optional.empty();
    } else if (declared != null) {
      return FolderTexts.number(text, declared.getType());
    }
    return escaped ? Optional.empty() : FolderTexts.number(text, FolderTexts.typeOf(text));
  }

  public Optional<ValueRange> range() {
    return number().map(value -> new ValueRange(value, value));
  }

  /**
   * As the judge would describe a file's column of this value, but with only DuckDB's types for
   * folders.
   */
  TypedColumn column() {
    var facts = new ColumnFacts();
    if (declared != null) {
      return declared.toBuilder().setAllNull(text == null).build();
    } else if (text == null || mayBeNull()) {
      return facts.column().build();
    } else if (number().isEmpty()) {
      facts.add(ColumnType.VARCHAR);
      facts.add(text.chars().anyMatch(Character::isDigit) ? ValueTrait.CODED : ValueTrait.WORD);
      facts.addDigits(text.chars().allMatch(Character::isDigit) ? text.length() : 0);
    } else if (FolderTexts.typeOf(text) == ColumnType.BIGINT) {
      facts.add(ColumnType.BIGINT);
      facts.add(ValueTrait.PLAIN_WHOLE);
    } else {
      boolean date = FolderTexts.typeOf(text) == ColumnType.DATE;
      facts.add(date ? ColumnType.DATE : ColumnType.TIMESTAMP);
      facts.add(date ? ValueTrait.PLAIN_DATE : ValueTrait.PLAIN_TIME);
    }
    return facts.column().build();
  }

  private static boolean isNull(String written) {
    return written.equalsIgnoreCase("NULL") || written.equals(HIVE_NULL);
  }

  private static String encoded(String text, boolean withFirst) {
    var encoded = new StringBuilder();
    for (byte each : text.getBytes(UTF_8)) {
      boolean plain = each > 0 && (Character.isLetterOrDigit(each) || "-_".indexOf(each) >= 0);
      encoded.append(
          plain && !(withFirst && encoded.isEmpty())
              ? Character.toString(each)
              : "%" + HexFormat.of().withUpperCase().toHexDigits(each));
    }
    return encoded.toString();
  }

  private static String decoded(String written) {
    return ESCAPES
        .matcher(written)
        .replaceAll(escapes -> Matcher.quoteReplacement(URLDecoder.decode(escapes.group(), UTF_8)));
  }
}
