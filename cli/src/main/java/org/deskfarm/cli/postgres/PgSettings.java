package org.deskfarm.cli.postgres;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A session's settings. Drivers set many that change no answer, and those are only remembered. One
 * that would change how values are read or written is refused.
 */
final class PgSettings {
  /** A client is told these as it connects. */
  static final Map<String, String> FIXED =
      Collections.unmodifiableMap(
          new TreeMap<>(
              Map.ofEntries(
                  Map.entry("server_version", "14.0"),
                  Map.entry("server_version_num", "140000"),
                  Map.entry("server_encoding", "UTF8"),
                  Map.entry("client_encoding", "UTF8"),
                  Map.entry("DateStyle", "ISO, MDY"),
                  Map.entry("IntervalStyle", "postgres"),
                  Map.entry("TimeZone", "UTC"),
                  Map.entry("integer_datetimes", "on"),
                  Map.entry("standard_conforming_strings", "on"),
                  Map.entry("max_identifier_length", "4096"),
                  Map.entry("max_index_keys", "32"),
                  Map.entry("search_path", "public"),
                  Map.entry("transaction_isolation", "read committed"),
                  Map.entry("transaction_read_only", "on"))));

  private static final Map<String, String> ALLOWED =
      Map.of(
          "client_encoding", "(?i)utf-?8|unicode",
          "DateStyle", "(?i)iso.*",
          "IntervalStyle", "(?i)postgres",
          "TimeZone", "(?i)(etc/)?(utc|gmt)|default|local",
          "standard_conforming_strings", "(?i)on|true");

  private static final Pattern SET =
      Pattern.compile(
          "(?is)SET\\s+(?:SESSION\\s+|LOCAL\\s+)?(TIME ZONE|[\\w.]+)\\s*(?:=|TO\\b)?(.*)");
  private static final int MOST = 200;

  private final Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  PgSettings() {
    values.putAll(FIXED);
  }

  void set(String statement) {
    Matcher words = SET.matcher(statement);
    if (!words.matches()) {
      throw new PgError(PgError.BAD_STATEMENT, "SET needs a name and a value");
    }
    String name = canonical(words.group(1));
    String value = words.group(2).strip().replaceAll("^'|'$", "");
    ALLOWED.forEach(
        (fixed, allowed) -> {
          if (fixed.equalsIgnoreCase(name) && !value.matches(allowed)) {
            throw new PgError(PgError.UNSUPPORTED, fixed + " is always " + FIXED.get(fixed));
          }
        });
    if (FIXED.keySet().stream().noneMatch(name::equalsIgnoreCase) && values.size() < MOST) {
      values.put(name, value);
    }
  }

  String show(String name) {
    String value = values.get(canonical(name));
    if (value == null) {
      throw new PgError("42704", "unrecognized configuration parameter \"" + name + "\"");
    }
    return value;
  }

  private static String canonical(String name) {
    return name.replaceAll("(?i)time zone", "TimeZone")
        .replaceAll("(?i)transaction isolation level", "transaction_isolation");
  }
}
