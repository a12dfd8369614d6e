package org.deskfarm.format.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 */
public record FolderValue(String name, @Nullable String text, boolean escaped) {
  private static final Pattern FOLDER = Pattern.compile("(?<![^/])([^/=?\\n]+)=([^/=?\\n]*)/");
  private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})+");
  private static final Pattern WHOLE = Pattern.compile("0|-?[1-9]\\d{0,18}");
  private static final Pattern MOMENT =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?)?");
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
  private static final int DATE_LENGTH = "2024-05-07".length();

  /** Those of a file's path that the file has no column for, in the order of their names. */
  public static List<FolderValue> of(String path, List<String> ownColumns) {
    if (path.indexOf('=') < 0) {
      return List.of();
    }
    Set<String> taken = new HashSet<>(ColumnNames.withoutLayout(ownColumns));
    return FOLDER
        .matcher(path.replace(File.separatorChar, '/'))
        .results()
        .map(
            folder ->
                new FolderValue(
                    decoded(folder.group(1)),
                    isNull(folder.group(2)) ? null : decoded(folder.group(2)),
                    folder.group(2).contains("%")))
        .filter(value -> taken.add(ColumnNames.withoutLayout(value.name)))
        .sorted(Comparator.comparing(FolderValue::name))
        .toList();
  }

  /** The one among these that is a table's column of this name. */
  public static Optional<FolderValue> named(String column, List<FolderValue> values) {
    return values.stream()
        .filter(
            value ->
                ColumnNames.withoutLayout(value.name).equals(ColumnNames.withoutLayout(column)))
        .findFirst();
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

  /** A whole number, or a date's or a timestamp's microseconds. Empty if it is text or NULL. */
  public Optional<BigDecimal> number() {
    try {
      if (text != null && !escaped && WHOLE.matcher(text).matches()) {
        return Optional.of(BigDecimal.valueOf(Long.parseLong(text)));
      } else if (text != null && !escaped && MOMENT.matcher(text).matches()) {
        LocalDateTime moment =
            text.length() == DATE_LENGTH
                ? LocalDate.parse(text).atStartOfDay()
                : LocalDateTime.parse(text.replace(' ', 'T'));
        return Optional.of(
            BigDecimal.valueOf(
                ChronoUnit.MICROS.between(Instant.EPOCH, moment.toInstant(ZoneOffset.UTC))));
      }
      return Optional.empty();
    } catch (NumberFormatException | DateTimeParseException onlyText) {
      return Optional.empty();
    }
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
    if (text == null) {
      return facts.column().build();
    } else if (number().isEmpty()) {
      facts.add(ColumnType.VARCHAR);
      facts.add(text.chars().anyMatch(Character::isDigit) ? ValueTrait.CODED : ValueTrait.WORD);
      facts.addDigits(text.chars().allMatch(Character::isDigit) ? text.length() : 0);
    } else if (WHOLE.matcher(text).matches()) {
      facts.add(ColumnType.BIGINT);
      facts.add(ValueTrait.PLAIN_WHOLE);
    } else {
      boolean date = text.length() == DATE_LENGTH;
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
