package org.deskfarm.cli.postgres;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A session's settings. Drivers set many that change no answer, and those are only remembered. Any
 * other is refused, unless it says what holds anyway.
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
                  Map.entry("default_transaction_isolation", "read committed"),
                  Map.entry("transaction_isolation", "read committed"),
                  Map.entry("transaction_read_only", "on"))));

  /** By their names, the values that say what holds anyway. */
  private static final Map<String, String> ALLOWED =
      Map.of(
          "client_encoding|names", "utf-?8|unicode",
          "datestyle", "(iso|[dmy]{3}|[, ])+",
          "intervalstyle", "postgres",
          "timezone", "(etc/)?(utc|gmt)|local",
          "standard_conforming_strings", "on|true",
          "bytea_output", "hex",
          "(default_)?transaction_isolation", "read (un)?committed",
          "role", "none");

  /** Whatever their values, these change no answer. A name with a dot is a program's own. */
  private static final Pattern IDLE =
      Pattern.compile(
          """
          (?ix) application_name | client_min_messages | extra_float_digits | search_path | schema
          | \\w+_timeout | \\w*work_mem | jit | geqo | enable_(\\w+scan|\\w+join|nestloop|hashagg|sort)
          | max_parallel_\\w+ | cursor_tuple_fraction | plan_cache_mode | synchronous_commit
          | (default_)?transaction_(read_only|deferrable) | escape_string_warning | row_security
          | lc_(messages|monetary) | log_\\w+ | \\w+\\.[\\w.]+
          """);

  private static final Pattern OF_TRANSACTIONS =
      Pattern.compile(
          "(?is)SET\\s+(SESSION\\s+CHARACTERISTICS\\s+AS\\s+)?TRANSACTION\\s+(?!SNAPSHOT).*");
  private static final Pattern SET =
      Pattern.compile(
          "(?is)SET\\s+(?:SESSION\\s+|LOCAL\\s+)?\"?(TIME\\s+ZONE|[\\w.]+)\"?\\s*(?:=|TO\\b)?(.*)");
  private static final Pattern OPTION =
      Pattern.compile("(?s)\\s*(?:-c\\s*|--)([\\w.-]+)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*");
  private static final int MOST = 200;

  private final Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** With the names and values of a client's opening message. */
  PgSettings(Map<String, String> opening) {
    values.putAll(FIXED);
    opening.forEach(
        (name, value) -> {
          switch (name) {
            // Drivers send their PC's own encoding unasked, and JDBC its zone, spelt so. They go by
            // what they are told in reply.
            case "user", "database", "client_encoding", "TimeZone" -> {}
            case "options" -> setOptions(value);
            default -> set(name, value);
          }
        });
  }

  /** {@link PgCommands} has checked a transaction's isolation. */
  void set(String statement) {
    Matcher words = SET.matcher(statement);
    if (!words.matches()) {
      throw new PgError(PgError.BAD_STATEMENT, "SET needs a name and a value");
    } else if (!OF_TRANSACTIONS.matcher(statement).matches()) {
      set(canonical(words.group(1)), words.group(2).strip().replaceAll("^[\"']|[\"']$", ""));
    }
  }

  private void setOptions(String options) {
    Matcher option = OPTION.matcher(options.strip());
    for (int end = option.regionEnd();
        option.regionStart() < end;
        option.region(option.end(), end)) {
      if (!option.lookingAt()) {
        throw new PgError(PgError.UNSUPPORTED, "each option must be like -c name=value");
      }
      set(option.group(1).replace('-', '_'), option.group(2).replaceAll("(?s)\\\\(.)", "$1"));
    }
  }

  private void set(String name, String value) {
    String allowed =
        ALLOWED.entrySet().stream()
            .filter(each -> name.matches("(?i)" + each.getKey()))
            .map(Map.Entry::getValue)
            .findAny()
            .orElse(null);
    if (allowed == null && !IDLE.matcher(name).matches()) {
      throw new PgError(PgError.UNSUPPORTED, name + " can't be set on this connection");
    } else if (allowed != null && !value.matches("(?i)default|" + allowed)) {
      throw new PgError(
          PgError.UNSUPPORTED,
          values.containsKey(name)
              ? name + " is always " + values.get(name)
              : name + " can't be " + value);
    } else if (allowed == null
        && FIXED.keySet().stream().noneMatch(name::equalsIgnoreCase)
        && values.size() < MOST) {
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
    return name.replaceAll("(?i)time\\s+zone", "TimeZone")
        .replaceAll("(?i)transaction isolation level", "transaction_isolation");
  }
}
