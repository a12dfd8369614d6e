package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Spells out what a statement leaves unsaid, so that it survives when parts are copied. */
public final class StatementText {
  private record Edit(int start, int end, String text) {}

  private static final String BEFORE_VALUES = "SELECT * FROM (";
  private static final String AFTER_VALUES = ") AS valueslist";
  private static final Pattern ODD_SPACE =
      Pattern.compile("[\\u00a0\\u2000-\\u200f\\u202f\\u205f\\u2060\\u3000\\ufeff]");

  private StatementText() {}

  /** DuckDB does this too before it parses, and then gives places in the shorter text. */
  public static String withPlainSpaces(String statement) {
    if (!ODD_SPACE.matcher(statement).find()) {
      return statement;
    }
    String plain = ODD_SPACE.matcher(statement).replaceAll(" ");
    // Only quotations have spaces within them, and those get theirs back.
    return edited(
        plain,
        flattened(SqlPhrase.of(plain))
            .filter(each -> !"([{".contains(each.word()))
            .map(
                each ->
                    new Edit(
                        each.start(), each.end(), statement.substring(each.start(), each.end())))
            .toList());
  }

  /** Writes each {@code ?} as {@code $n}, with the number that DuckDB gives it. */
  public static String withNumberedParameters(String statement) {
    List<SqlPhrase> words = flattened(SqlPhrase.of(statement)).toList();
    List<Edit> edits = new ArrayList<>();
    int highest = 0;
    for (int at = 0; at < words.size(); at++) {
      SqlPhrase word = words.get(at);
      String joined =
          word.is("?") && at + 1 < words.size()
              ? statement.substring(word.start(), words.get(at + 1).end())
              : word.word();
      if (joined.matches("[?$]\\d{1,9}")) {
        highest = Math.max(highest, Integer.parseInt(joined.substring(1)));
      } else if (word.is("?")) {
        edits.add(new Edit(word.start(), word.end(), " $" + ++highest + " "));
      }
    }
    return edited(statement, edits);
  }

  /**
   * Marks each WITH as MATERIALIZED, unless it says otherwise. Under a LIMIT, DuckDB would give
   * each reader a copy, and the copies could break ties differently.
   *
   * @param readOnce tests a name in lower case. Those are left for DuckDB to merge into their
   *     readers
   */
  static String withSharedTables(String statement, Predicate<String> readOnce) {
    List<SqlPhrase> outermost = SqlPhrase.of(statement);
    List<Edit> edits = new ArrayList<>();
    Stream.concat(Stream.of(outermost), flattened(outermost).map(SqlPhrase::inside))
        .forEach(phrases -> share(phrases, readOnce, edits));
    return edited(statement, edits);
  }

  /** DuckDB prints a VALUES within a SELECT, which read again gives a slightly different plan. */
  static String withBareValues(String printed) {
    List<SqlPhrase> words = flattened(SqlPhrase.of(printed)).toList();
    List<Edit> edits = new ArrayList<>();
    for (int at = 3; at < words.size(); at++) {
      SqlPhrase rows = words.get(at);
      int start = words.get(at - 3).start();
      if (printed.startsWith(BEFORE_VALUES + "VALUES ", start)
          && printed.startsWith(AFTER_VALUES, rows.end() - 1)) {
        edits.add(new Edit(start, start + BEFORE_VALUES.length(), ""));
        edits.add(new Edit(rows.end() - 1, rows.end() - 1 + AFTER_VALUES.length(), ""));
      }
    }
    return edited(printed, edits);
  }

  /** How many of its clauses and calls may take any one of several rows. */
  public static long choicesAmongTies(String statement) {
    List<SqlPhrase> words = flattened(SqlPhrase.of(statement)).toList();
    return IntStream.range(1, words.size())
        .filter(at -> choosesAmongTies(words.get(at - 1).word(), words.get(at)))
        .count();
  }

  private static boolean choosesAmongTies(String word, SqlPhrase next) {
    return Set.of("limit", "offset", "fetch", "rows").contains(word)
        || (word.equals("distinct") && next.is("on"))
        || word.equals("asof")
        || (next.is("(") && KnownFunctions.breaksTies(word.replace(".", "")));
  }

  private static void share(List<SqlPhrase> phrases, Predicate<String> readOnce, List<Edit> edits) {
    if (phrases.size() < 2 || !phrases.getFirst().is("with")) {
      return;
    }
    int name = phrases.get(1).is("recursive") ? 2 : 1;
    for (int at = name + 2; at + 1 < phrases.size(); at++) {
      SqlPhrase body = phrases.get(at);
      SqlPhrase before = phrases.get(at - 1);
      if (body.is("(") && (before.is("as") || before.is("materialized"))) {
        if (before.is("as") && !readOnce.test(phrases.get(name).word().replace("\"", ""))) {
          edits.add(new Edit(body.start(), body.start(), " MATERIALIZED "));
        }
        if (!phrases.get(at + 1).is(",")) {
          return;
        }
        name = at + 2;
      }
    }
  }

  public static Stream<SqlPhrase> flattened(List<SqlPhrase> phrases) {
    return phrases.stream()
        .flatMap(each -> Stream.concat(Stream.of(each), flattened(each.inside())));
  }

  private static String edited(String statement, List<Edit> edits) {
    var text = new StringBuilder(statement);
    edits.stream()
        .sorted(Comparator.comparingInt(Edit::start).reversed())
        .forEach(edit -> text.replace(edit.start, edit.end, edit.text));
    return text.toString();
  }
}
