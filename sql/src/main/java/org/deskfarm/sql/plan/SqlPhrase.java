package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A word, a sign or a quotation in a statement; or a pair of brackets, with the phrases inside.
 *
 * @param word in lower case. That of brackets is the opening one
 */
public record SqlPhrase(String word, int start, int end, List<SqlPhrase> inside) {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?xs) (?<comment> --[^\\r\\n]*+ | /\\*.*?\\*/ )
          | [eE]'(?:[^'\\\\]++|\\\\.)*+' | '[^']*+' | "[^"]*+" | (?<tag>\\$\\w*\\$).*?\\k<tag>
          | (?:\\d++(?:_\\d++)*+(?:\\.(?:\\d++(?:_\\d++)*+)?+)?+ | \\.\\d++(?:_\\d++)*+) (?:[eE][+-]?\\d++(?:_\\d++)*+)?+
          | \\.?[\\w$\\P{ASCII}]++ | \\S
          """);

  /** Of a statement that DuckDB can parse. Comments are left out. */
  public static List<SqlPhrase> of(String statement) {
    return upToClosingBracket(statement, TOKEN.matcher(statement));
  }

  /** The runs of phrases that these words part. */
  public static List<List<SqlPhrase>> split(List<SqlPhrase> phrases, Set<String> words) {
    List<List<SqlPhrase>> runs = new ArrayList<>();
    for (int from = 0, to = 0; to <= phrases.size(); to++) {
      if (to == phrases.size() || words.contains(phrases.get(to).word)) {
        runs.add(phrases.subList(from, to));
        from = to + 1;
      }
    }
    return runs;
  }

  public boolean is(String other) {
    return word.equals(other);
  }

  private static List<SqlPhrase> upToClosingBracket(String statement, Matcher tokens) {
    List<SqlPhrase> phrases = new ArrayList<>();
    while (tokens.find() && !")]}".contains(tokens.group())) {
      String word = tokens.group().toLowerCase(Locale.ROOT);
      int start = tokens.start();
      if (word.startsWith("/*")) {
        tokens.region(endOfComment(statement, start), statement.length());
      } else if (tokens.group("comment") == null) {
        List<SqlPhrase> inside =
            "([{".contains(word) ? upToClosingBracket(statement, tokens) : List.of();
        phrases.add(
            new SqlPhrase(
                word, start, tokens.hasMatch() ? tokens.end() : tokens.regionEnd(), inside));
      }
    }
    return phrases;
  }

  /** One may lie within another. */
  private static int endOfComment(String statement, int start) {
    int at = start + 2;
    for (int depth = 1; depth > 0 && at < statement.length(); ) {
      int step = statement.startsWith("/*", at) ? 1 : statement.startsWith("*/", at) ? -1 : 0;
      depth += step;
      at += step == 0 ? 1 : 2;
    }
    return at;
  }
}
