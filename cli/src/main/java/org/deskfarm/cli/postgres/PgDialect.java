package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.sql.plan.QueryParameters;

/** A statement without what drivers write and DuckDB would not take, or would take otherwise. */
record PgDialect(String text, Map<String, PlanExpression> parameters) {
  /** Tools put the schema before a table's name, and before a column's table. */
  private static final Pattern SCHEMA =
      Pattern.compile("(?i)(?:(?:deskfarm|\"deskfarm\")\\.)?(?:public|\"public\")\\.(?=\"/)");

  /** JDBC's simple mode puts a date into the statement so. */
  private static final Pattern ZONED_DATE =
      Pattern.compile("\\('" + PgParameters.ZONED_DATE + "'\\)");

  /** DuckDB takes only two digits after the x. */
  private static final Pattern BYTES =
      Pattern.compile(
          "(?i)(?:E'\\\\|')\\\\x((?:\\p{XDigit}{2})*+)'(?=\\)?\\s*(?:::|AS\\s)\\s*bytea\\b)");

  private static final String VALUE =
      "('[+-]?\\d+(?:\\.\\d+)?(?:e[+-]?\\d{1,2})?'|\\d++(?:\\.\\d++)?|\\$\\d++)";

  /** A NUMERIC keeps all its digits in PostgreSQL, and three decimals in DuckDB. */
  private static final List<Pattern> NUMERIC_VALUES =
      List.of(
          Pattern.compile(
              "(?i)(?<![.\\d][eE]?[+-]?)" + VALUE + "\\s*::\\s*numeric\\b(?!\\s*[(\\[])"),
          Pattern.compile("(?i)CAST\\s*\\(\\s*" + VALUE + "\\s+AS\\s+numeric\\s*\\)"));

  /** ODBC can put a fraction or bytes into the statement so, and DuckDB would misread either. */
  private static final Pattern UNTYPED =
      Pattern.compile("'(?:-?\\d*\\.\\d+|\\\\x(?:\\p{XDigit}{2}){2,}+)'");

  private static final Pattern BEFORE_OPERAND =
      Pattern.compile("[=<>+*/%(-]|between|and|when|then|else|where|or|on|not|having");

  private static final Pattern AFTER_KEY =
      Pattern.compile(
          "[,);]|having|order|limit|offset|fetch|window|qualify|union|except|intersect");

  /** The protocol's own have smaller numbers. */
  private static final int FIRST_ADDED = 1 << 16;

  /** For a column. It has room for the product of two. */
  private static final String FINE_DECIMAL = "DECIMAL(38,12)";

  static PgDialect of(String statement, Map<String, PlanExpression> given) {
    Map<String, PlanExpression> parameters = new HashMap<>(given);
    String text = PgText.replace(statement, SCHEMA, _ -> "");
    text =
        PgText.replace(
            text, ZONED_DATE, date -> "('%s 00:00:00%s')".formatted(date.group(1), date.group(2)));
    text = PgText.replace(text, BYTES, hex -> "'" + hex.group(1).replaceAll("..", "\\\\x$0") + "'");
    for (Pattern cast : NUMERIC_VALUES) {
      text = PgText.replace(text, cast, value -> "(" + number(value.group(1), parameters) + ")");
    }
    return new PgDialect(withUntypedValues(withTypes(text), parameters), parameters);
  }

  private static String number(String written, Map<String, PlanExpression> parameters) {
    if (!written.startsWith("$")) {
      return new BigDecimal(written.replace("'", "")).toPlainString();
    }
    parameters.computeIfPresent(
        written.substring(1),
        (_, value) ->
            QueryParameters.asNumber(value)
                .orElseThrow(() -> new PgError(PgError.BAD_VALUE, written + " is no number")));
    return written;
  }

  /** In casts, FLOAT and NUMERIC with no size mean less to DuckDB. */
  private static String withTypes(String statement) {
    List<MatchResult> tokens = PgText.tokens(statement);
    var edited = new StringBuilder();
    // For each open bracket, the two words before it.
    Deque<String> calls = new ArrayDeque<>(List.of(""));
    int done = 0;
    for (int at = 0; at < tokens.size(); at++) {
      String word = word(tokens, at);
      if (word.equals("(")) {
        calls.push(word(tokens, at - 2) + word(tokens, at - 1));
      } else if (word.equals(")") && calls.size() > 1) {
        calls.pop();
      } else if (word.matches("float|numeric") && !word(tokens, at + 1).equals("(")) {
        boolean inCast = word(tokens, at - 1).equals("as") && calls.element().endsWith("cast");
        if (inCast || (word(tokens, at - 2) + word(tokens, at - 1)).equals("::")) {
          // SQLAlchemy casts every divisor, and DuckDB divides in doubles anyway.
          boolean divisor = inCast && calls.element().equals("/cast");
          edited.append(statement, done, tokens.get(at).start());
          edited.append(word.equals("float") || divisor ? "DOUBLE" : FINE_DECIMAL);
          done = tokens.get(at).end();
        }
      }
    }
    return edited.append(statement, done, statement.length()).toString();
  }

  /** Makes parameters of them, which take the types of their places. A PIVOT can have none. */
  private static String withUntypedValues(
      String statement, Map<String, PlanExpression> parameters) {
    List<MatchResult> tokens = PgText.tokens(statement);
    if (tokens.stream()
        .anyMatch(each -> each.group().matches("(?i)(un)?pivot|pivot_(wider|longer)"))) {
      return statement;
    }
    var edited = new StringBuilder();
    boolean mixesRows =
        tokens.stream().anyMatch(each -> each.group().equalsIgnoreCase("values"))
            && tokens.stream().anyMatch(each -> UNTYPED.matcher(each.group()).matches());
    // A column of the answer would be named after its parameter, but the first branch names it.
    boolean combined = false;
    Map<Integer, Integer> repeats = repeatsOfKeys(tokens);
    Map<Integer, String> names = new HashMap<>();
    int depth = 0;
    int done = 0;
    for (int at = 0; at < tokens.size(); at++) {
      String token = tokens.get(at).group();
      depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
      String before = word(tokens, at - 1);
      combined |= depth == 0 && before.matches("union|except|intersect");
      // A whole number is read right as text, and long lists of codes shouldn't cost trials.
      boolean whole = token.matches("'-?\\d+'") && (mixesRows || before.matches("[+*/%-]"));
      if ((whole || UNTYPED.matcher(token).matches())
          && (BEFORE_OPERAND.matcher(before).matches()
              || (before.matches(",|select") && (depth > 0 || combined)))
          && !word(tokens, at + 1).matches("(?s)[:'].*")) {
        String name =
            names.computeIfAbsent(
                repeats.getOrDefault(at, at),
                _ -> Integer.toString(FIRST_ADDED + parameters.size()));
        byte[] value = token.substring(1, token.length() - 1).getBytes(UTF_8);
        parameters.put(name, PgParameters.of(PgParameters.UNTYPED, false, value));
        edited.append(statement, done, tokens.get(at).start()).append(" $" + name + " ");
        done = tokens.get(at).end();
      }
    }
    return edited.append(statement, done, statement.length()).toString();
  }

  /**
   * For each token that repeats a key of a GROUP BY, the key's own token. The two must get the same
   * parameter, or DuckDB takes them for different expressions.
   */
  private static Map<Integer, Integer> repeatsOfKeys(List<MatchResult> tokens) {
    List<String> words =
        IntStream.range(0, tokens.size()).mapToObj(at -> word(tokens, at)).toList();
    Map<Integer, Integer> repeats = new HashMap<>();
    for (int at = 0; at < words.size(); at++) {
      boolean more = words.get(at).equals("by") && word(tokens, at - 1).equals("group");
      int start = at + 1;
      while (more) {
        int end = endOfKey(tokens, start);
        List<String> key = words.subList(start, end);
        if (key.size() > 1 && key.stream().anyMatch(each -> each.startsWith("'"))) {
          for (int other = 0; other + key.size() <= words.size(); other++) {
            if (key.equals(words.subList(other, other + key.size()))
                && !word(tokens, other - 1).equals(".")) {
              for (int step = 0; step < key.size(); step++) {
                repeats.put(other + step, start + step);
              }
            }
          }
        }
        more = word(tokens, end).equals(",");
        start = end + 1;
      }
    }
    return repeats;
  }

  private static int endOfKey(List<MatchResult> tokens, int start) {
    int end = start;
    int depth = 0;
    while (end < tokens.size() && (depth > 0 || !AFTER_KEY.matcher(word(tokens, end)).matches())) {
      String word = word(tokens, end++);
      depth += word.matches("[(\\[]") ? 1 : word.matches("[)\\]]") ? -1 : 0;
    }
    return end;
  }

  private static String word(List<MatchResult> tokens, int at) {
    return at < 0 || at >= tokens.size() ? "" : tokens.get(at).group().toLowerCase(Locale.ROOT);
  }
}
