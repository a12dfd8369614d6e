package org.deskfarm.format.text;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** When two spellings name the same column. */
public final class ColumnNames {
  private static final String LAYOUT = "_-.\"\uFEFF";

  private ColumnNames() {}

  /** Equal for policy_id, Policy ID, PolicyId and policy.id, but not for q1_1 and q11. */
  public static String withoutLayout(String name) {
    var bare = new StringBuilder();
    boolean gap = false;
    for (char next : Normalizer.normalize(name, Normalizer.Form.NFC).toCharArray()) {
      if (Character.isWhitespace(next)
          || Character.isSpaceChar(next)
          || LAYOUT.indexOf(next) >= 0) {
        gap = !bare.isEmpty() && Character.isDigit(bare.charAt(bare.length() - 1));
      } else {
        bare.append(gap && Character.isDigit(next) ? "_" : "").append(next);
        gap = false;
      }
    }
    return bare.toString().toLowerCase(Locale.ROOT);
  }

  public static List<String> withoutLayout(List<String> names) {
    return names.stream().map(ColumnNames::withoutLayout).toList();
  }

  /**
   * The names that an option lists, between commas.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static List<String> listed(String option, String list) {
    List<String> names = Arrays.stream(list.split(",", -1)).map(String::strip).toList();
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (name.isEmpty() || name.chars().anyMatch(Character::isISOControl)) {
        throw new IllegalArgumentException(option + " takes names between commas, as in id,paid.");
      }
      if (!seen.add(name.toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(option + " names " + name + " twice.");
      }
    }
    return names;
  }
}
