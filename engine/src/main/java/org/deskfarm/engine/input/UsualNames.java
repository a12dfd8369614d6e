package org.deskfarm.engine.input;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Words by which columns are often named. They only spare a file a refusal that its form alone
 * would bring, so one that is missing here costs an option, and never a row.
 */
final class UsualNames {
  private static final Set<String> KEYS =
      Set.of(
          "id",
          "no",
          "nr",
          "num",
          "number",
          "key",
          "code",
          "ref",
          "row",
          "index",
          "seq",
          "name",
          "date",
          "day",
          "month",
          "year",
          "time",
          "timestamp",
          "claim",
          "policy");
  private static final Set<String> OTHERS =
      Set.of(
          "type",
          "kind",
          "category",
          "class",
          "status",
          "label",
          "title",
          "description",
          "text",
          "word",
          "value",
          "note",
          "notes",
          "comment",
          "city",
          "country",
          "state",
          "region",
          "address",
          "email",
          "mail",
          "url",
          "line",
          "user");

  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("[^\\p{L}\\d]+|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final int MOST_WORDS = 3;

  private UsualNames() {}

  /** Of a column whose values all differ. */
  static boolean isKey(String name) {
    return KEYS.contains(lastWord(name));
  }

  /** "Mexico City" and "first line" end as names do, so only a key's name may have a space. */
  static boolean isUsual(String name) {
    return name.contains(" ")
        ? Set.of("id", "code", "name").contains(lastWord(name))
        : isKey(name) || OTHERS.contains(lastWord(name));
  }

  private static String lastWord(String name) {
    List<String> words = BETWEEN_WORDS.splitAsStream(name).limit(MOST_WORDS + 1L).toList();
    return words.isEmpty() || words.size() > MOST_WORDS
        ? ""
        : words.getLast().toLowerCase(Locale.ROOT);
  }
}
