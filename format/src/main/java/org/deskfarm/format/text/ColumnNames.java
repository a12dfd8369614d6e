package org.deskfarm.format.text;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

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
   * Numbers the names that would be equal without their layout, as dx and Dx of a life table would.
   * The numbers don't depend on the columns' order.
   */
  public static List<String> toldApart(List<String> names) {
    Map<String, TreeSet<String>> spellings = new HashMap<>();
    for (String name : names) {
      spellings.computeIfAbsent(withoutLayout(name), _ -> new TreeSet<>()).add(name);
    }
    List<String> apart = new ArrayList<>();
    for (String name : names) {
      TreeSet<String> alike = Objects.requireNonNull(spellings.get(withoutLayout(name)));
      apart.add(alike.size() == 1 ? name : name + " (" + alike.headSet(name, true).size() + ")");
    }
    return apart;
  }

  /** Two headers have the same columns where these are equal. */
  public static List<String> comparable(List<String> names) {
    return withoutLayout(toldApart(names));
  }

  /** Without the unnamed columns that a delimiter at the end of a header makes. */
  public static List<String> toLastNamed(List<String> names) {
    int named = names.size();
    while (named > 0 && names.get(named - 1).isEmpty()) {
      named--;
    }
    return names.subList(0, named);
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
