package org.deskfarm.format.text;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** When two spellings name the same column. */
public final class ColumnNames {
  private static final String LAYOUT = "_-.\"\uFEFF";

  private static final Pattern LISTED = Pattern.compile("\\h*\"((?:[^\"]|\"\")*+)\"\\h*,|([^,]*),");

  /** Between two numbers a hyphen is no minus. */
  private static final Pattern MAYBE_MINUS = Pattern.compile("(?<!\\d)-(?=\\d)");

  /** After a letter, as in Q-1, it may only part two words. */
  private static final Pattern MINUS = Pattern.compile("(?<![\\p{L}\\d])-(?=\\d)");

  private ColumnNames() {}

  /** Of two names that are equal without their layout, as pv-100 and pv100 are. */
  public static boolean mayDifferBySign(String one, String other) {
    return !signed(one).equals(signed(other));
  }

  /** The same where one of them has a sure minus, as pv_-100 has. */
  public static boolean differBySign(String one, String other) {
    return mayDifferBySign(one, other)
        && (MINUS.matcher(one).find() || MINUS.matcher(other).find());
  }

  private static String signed(String name) {
    return withoutLayout(MAYBE_MINUS.matcher(name).replaceAll("\u2212"));
  }

  /** As {@link #split} reads them. */
  public static String join(List<String> names) {
    return names.stream()
        .map(
            name ->
                name.contains(",") || name.startsWith("\"")
                    ? '"' + name.replace("\"", "\"\"") + '"'
                    : name)
        .collect(Collectors.joining(","));
  }

  /** The names between commas. One in quotes may have commas of its own. */
  public static List<String> split(String list) {
    return LISTED
        .matcher(list + ",")
        .results()
        .map(each -> each.group(1) == null ? each.group(2) : each.group(1).replace("\"\"", "\""))
        .map(String::strip)
        .toList();
  }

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
    List<String> names = split(list);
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
