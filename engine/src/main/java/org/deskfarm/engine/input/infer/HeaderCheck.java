package org.deskfarm.engine.input.infer;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.values.MissingValues;

/**
 * Refuses a first row that looks like data or like a title, for jobs that name no column by which
 * to know a header. It judges by the rows beneath: a name stands out from its column's values.
 */
final class HeaderCheck {
  /** Numbers, amounts, dates and times. */
  private static final Pattern FIGURE =
      Pattern.compile("[-+(\\p{Sc}\\h.]*+\\d(?:[-+\\d\\h.,:/'%)\\p{Sc}]|[eET](?=[-+\\d])|Z$)*+");

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Mail addresses, links, UUIDs and digests, which are no column's name. */
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          "(?i)[^@\\s]++@[\\w-]++\\.[\\w.-]++|[a-z][a-z\\d]*+://\\S++|[\\da-f][\\da-f-]{31,}+");

  private static final Pattern DATE = Pattern.compile("\\d{1,4}([-./])\\d\\d?\\1\\d{1,4}.*");

  /** What MapReduce calls its output, here and in Hadoop. It rarely has a header. */
  private static final Pattern PART_FILE = Pattern.compile("(?s).*[/\\\\]part(-[mr])?-\\d{5}");

  static final String NO_HEADER =
      "name its columns with --columns, or with --output-columns in the job that writes it; if the"
          + " row is a header, give --has-header";

  private final List<String> names;
  private final List<List<String>> sample;

  private HeaderCheck(Header header) {
    names = header.namesAsRow();
    sample = header.sample().stream().filter(row -> row.size() == header.width()).toList();
  }

  /** False if the row passes only because nothing speaks against it. */
  static boolean proves(Header header, String path) {
    var check = new HeaderCheck(header);
    long standingOut =
        check.columns().filter(c -> standsOut(check.names.get(c), check.values(c, 0))).count();
    if (check.looksLikeTitle()) {
      throw new BadRecordException(
          "the first row, %s, looks like a title; leave it out with --skip-rows, or give --has-header"
              .formatted(header.shown()));
    } else if (standingOut > 0 && !check.hasSignsOfRecord(standingOut)) {
      return true;
    } else if (check.columns().anyMatch(check::looksLikeValue)) {
      throw new BadRecordException(
          "the first row, %s, looks like data, not a header; %s"
              .formatted(header.shown(), NO_HEADER));
    } else if (isNamedAsOutput(path)) {
      throw new BadRecordException(
          "this looks like a job's output, and nothing shows that its first row, %s, is a header; %s"
              .formatted(header.shown(), NO_HEADER));
    }
    return false;
  }

  static boolean isNamedAsOutput(String path) {
    return PART_FILE.matcher(path).matches();
  }

  /** Either the next row is more like a header, or columns that have values have no name. */
  private boolean looksLikeTitle() {
    if (sample.isEmpty()) {
      return false;
    }
    List<String> next = sample.getFirst();
    if (next.stream().anyMatch(HeaderCheck::isFigure)) {
      return false;
    }
    // pandas and R leave the first column, their index, without a name.
    boolean unnamed =
        columns().anyMatch(c -> c > 0 && names.get(c).isEmpty() && !isNull(next.get(c)));
    boolean sparse = names.stream().filter(name -> !name.isEmpty()).count() == 1;
    return (unnamed && sparse)
        || (next.stream().noneMatch(HeaderCheck::isNull)
            && columns().anyMatch(c -> standsOut(next.get(c), values(c, 1))));
  }

  /**
   * Whether the row has a date above dates, or so many values like those beneath them. A record may
   * have a word for a figure that isn't known yet.
   */
  private boolean hasSignsOfRecord(long enough) {
    List<String> figures = names.stream().filter(HeaderCheck::isFigure).toList();
    // pandas calls a column 0 if it has no name.
    boolean labels = figures.equals(List.of("0")) || (!figures.isEmpty() && namesPeriods(figures));
    List<String> signs = columns().filter(this::isLikeThoseBeneath).mapToObj(names::get).toList();
    return signs.stream().filter(name -> !(labels && isFigure(name))).count() >= enough
        || signs.stream().anyMatch(DATE.asMatchPredicate());
  }

  /** A record's figures may be in order too, but are then of the size of the others' figures. */
  private boolean namesPeriods(List<String> figures) {
    // A record may lack an amount, but seldom the number or year that it is listed by.
    List<String> keys =
        columns()
            .filter(c -> standsOut(names.get(c), values(c, 0)))
            .filter(c -> FirstRowFigures.countRows(values(c, 0)))
            .mapToObj(names::get)
            .toList();
    if (keys.stream().anyMatch(UsualNames::isKeyOrSubjectAlone)
        && (figures.equals(List.of("1")) || FirstRowFigures.areMultiples(figures))) {
      return true;
    } else if (!FirstRowFigures.areSeries(figures)) {
      return false;
    }
    List<Integer> places = columns().filter(c -> isFigure(names.get(c))).boxed().toList();
    // Even steps are no chance, unless the records have them too. Among small counts a few do.
    long even =
        sample.stream()
            .map(row -> places.stream().map(row::get).toList())
            .filter(row -> FirstRowFigures.haveStepsLike(row, figures))
            .count();
    boolean mayBeChance =
        !FirstRowFigures.areEvenlySpaced(figures)
            || (keys.isEmpty() ? even > 0 : 2 * even > sample.size());
    return !(mayBeChance
        && places.stream().allMatch(c -> FirstRowFigures.isAmong(names.get(c), values(c, 0))));
  }

  private boolean isLikeThoseBeneath(int column) {
    String name = names.get(column);
    if (!isFigure(name)) {
      // Any long list of words has "word" in it.
      return looksLikeValue(column) && !shape(name).equals(name.toLowerCase(Locale.ROOT));
    }
    List<String> values = values(column, 0);
    return FirstRowFigures.isYear(name)
        ? !values.isEmpty() && values.stream().allMatch(FirstRowFigures::isYear)
        : values.stream().map(HeaderCheck::shape).anyMatch(shape(name)::equals);
  }

  private boolean looksLikeValue(int column) {
    String name = names.get(column);
    List<String> values = values(column, 0);
    String shape = shape(name);
    return isFigure(name)
        || values.contains(name)
        || (!shape.equals(name)
            && !values.isEmpty()
            && values.stream().allMatch(value -> shape(value).equals(shape)));
  }

  /** A word above figures. */
  private static boolean standsOut(String name, List<String> values) {
    return !isFigure(name)
        && !isNull(name)
        && !values.isEmpty()
        && values.stream().allMatch(HeaderCheck::isFigure);
  }

  private IntStream columns() {
    return IntStream.range(0, names.size());
  }

  private List<String> values(int column, int firstRow) {
    return sample.stream()
        .skip(firstRow)
        .map(row -> row.get(column))
        .filter(v -> !isNull(v))
        .toList();
  }

  private static String shape(String value) {
    return IDENTIFIER.matcher(value).matches() ? "@" : DIGITS.matcher(value).replaceAll("#");
  }

  static boolean isFigure(String value) {
    // Most values show what they are without the pattern.
    int plain = 0;
    while (plain < value.length() && isPlain(value.charAt(plain), plain == 0)) {
      plain++;
    }
    return !value.isEmpty()
        && (plain == value.length()
            || (!Character.isLetter(value.charAt(0)) && FIGURE.matcher(value).matches()));
  }

  private static boolean isPlain(char character, boolean first) {
    return (character >= '0' && character <= '9')
        || (!first && character >= '+' && character <= ':');
  }

  static boolean isNull(String value) {
    return MissingValues.include(value);
  }
}
