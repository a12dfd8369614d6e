package org.deskfarm.engine.input.infer;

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

  /** What offices keep lists of. These are values too, as "Broker" is a channel. */
  private static final Set<String> SUBJECTS =
      Set.of(
          """
          account agent area bank branch brand broker business carrier cause cedant channel client
          company contact county cover coverage currency customer department destination district
          division employee entity from gender grade group industry insured insurer item language
          level lob location make manager model new occupation office old origin owner parent
          partner peril portfolio product program province rating reinsurer risk role scenario
          sector segment sex site source supplier target team territory to treaty underwriter unit
          vendor zone
          abteilung art bezeichnung gefahr gruppe kunde land nach produkt sparte stadt vertrag von
          agence branche courtier garantie groupe nom pays produit ville
          """
              .strip()
              .split("\\s+"));

  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("[^\\p{L}\\d]+|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Pattern JOINED_WORDS = Pattern.compile("\\p{L}+_[\\p{L}_]+");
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

  /** As `paid_cents` and "Claim Number" are. Where there are rows, those say more. */
  static boolean isLikely(String name) {
    return isKey(name) || JOINED_WORDS.matcher(name).matches();
  }

  /** Whether each of several names is that of a subject. */
  static boolean areSubjects(List<String> names) {
    return names.size() > 1 && names.stream().allMatch(UsualNames::isSubject);
  }

  /** With more words it may be a record's label, as "Prior year" and "Same day" are. */
  static boolean isKeyOrSubjectAlone(String name) {
    return name.chars().allMatch(Character::isLetter) && (isKey(name) || isSubject(name));
  }

  private static boolean isSubject(String name) {
    return SUBJECTS.contains(lastWord(name));
  }

  private static String lastWord(String name) {
    List<String> words = BETWEEN_WORDS.splitAsStream(name).limit(MOST_WORDS + 1L).toList();
    return words.isEmpty() || words.size() > MOST_WORDS
        ? ""
        : words.getLast().toLowerCase(Locale.ROOT);
  }
}
