package org.deskfarm.cli.postgres;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Just enough of SQL's words to tell a statement's own from what it quotes. */
final class PgText {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<comment>--[^\\n]*+ | /\\*.*?\\*/)
          | [eE]'(?:[^'\\\\]++|\\\\.|'')*+' | '[^']*+' | "[^"]*+"
          | \\$(?<tag>[A-Za-z_]\\w*+|)\\$.*?\\$\\k<tag>\\$
          | \\$(?<parameter>\\d{1,5}+) | \\w[\\w$]*+ | \\S
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private static final Pattern LIST =
      Pattern.compile(
          "(?i)(?:(?:ANY|ALL)\\s*\\(\\s*\\$(\\d{1,5})\\s*\\)|IN\\s*\\$(\\d{1,5}+)(?!\\s*::))");

  private PgText() {}

  /** Each without its leading comments and its semicolon. Empty ones are left out. */
  static List<String> statements(String script) {
    List<String> statements = new ArrayList<>();
    int start = -1;
    for (Matcher token = TOKEN.matcher(script); token.find(); ) {
      if (token.group().equals(";")) {
        if (start >= 0) {
          statements.add(script.substring(start, token.start()).strip());
        }
        start = -1;
      } else if (start < 0 && token.group("comment") == null) {
        start = token.start();
      }
    }
    if (start >= 0) {
      statements.add(script.substring(start).strip());
    }
    return statements;
  }

  /** The numbers of those that it has. */
  static List<Integer> parameters(String statement) {
    return TOKEN
        .matcher(statement)
        .results()
        .filter(token -> token.group("parameter") != null)
        .map(token -> Integer.valueOf(token.group("parameter")))
        .distinct()
        .toList();
  }

  /** Those that stand alone in an ANY or an ALL, or after an IN, and so must be arrays. */
  static Set<Integer> listParameters(String statement) {
    Set<Integer> numbers = new HashSet<>();
    var _ =
        replace(
            statement,
            LIST,
            match -> {
              numbers.add(Integer.valueOf(match.group(match.group(1) == null ? 2 : 1)));
              return "";
            });
    return numbers;
  }

  /** Without comments. */
  static List<MatchResult> tokens(String statement) {
    return TOKEN
        .matcher(statement)
        .results()
        .filter(each -> each.group("comment") == null)
        .toList();
  }

  static List<String> words(String statement) {
    return tokens(statement).stream().map(MatchResult::group).toList();
  }

  /** How many items a SELECT lists, if none is a star. */
  static int selectedItems(List<String> words) {
    int items = 1;
    int depth = 0;
    for (String word : words) {
      if (depth == 0 && word.equalsIgnoreCase("FROM")) {
        break;
      }
      depth += "([".contains(word) ? 1 : ")]".contains(word) ? -1 : 0;
      items += depth == 0 && word.equals(",") ? 1 : 0;
    }
    return items;
  }

  /** Replaces the matches that start where a word does, and so not within quotes or comments. */
  static String replace(
      String statement, Pattern pattern, Function<MatchResult, String> replacement) {
    var edited = new StringBuilder();
    Matcher match = pattern.matcher(statement).useTransparentBounds(true);
    int done = 0;
    for (Matcher token = TOKEN.matcher(statement); token.find(); ) {
      if (token.start() >= done && match.region(token.start(), statement.length()).lookingAt()) {
        edited.append(statement, done, token.start());
        edited.append(replacement.apply(match));
        done = match.end();
      }
    }
    return edited.append(statement, done, statement.length()).toString();
  }
}
