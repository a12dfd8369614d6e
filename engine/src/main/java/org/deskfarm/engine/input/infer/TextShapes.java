package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.ValueTrait;

/**
 * Weighs a column's texts against its numbers and dates. It remembers the kinds of text, which
 * differ in more than their digits, to spare judging them again.
 */
final class TextShapes {
  /** Of the text that no option makes a number or a date of. */
  static final Set<ValueTrait> PLAIN =
      EnumSet.of(ValueTrait.WORD, ValueTrait.CODED, ValueTrait.UNTYPED, ValueTrait.UNTYPED_OR_CODE);

  static final int UNKNOWN = Integer.MIN_VALUE;

  private static final int MOST_PLACEHOLDERS = 32;
  private static final int MOST_LOOKALIKES = 10_000;

  /** Once the kinds are many, only so many more shapes are studied, to spare judging them again. */
  private static final int MOST_LATE_SHAPES = 200;

  private static final int REMEMBERED_BITS = 7;
  private static final long MIXER = 0x9E3779B97F4A7C15L;
  private static final Pattern DIGIT = Pattern.compile("\\d");

  private final Set<Long> kinds = new HashSet<>();

  /** The hashes of some shapes that are text whatever their digits, and their weights. */
  private long[] known = {};

  private byte[] knownWeights = {};

  /** The weights of some values whose shape both months and codes have. */
  private final Map<String, Integer> lookalikes = new HashMap<>();

  /** How many more texts there are than numbers and dates. */
  private long lead;

  private int lateShapes;

  /** Counts the field if it needs no judging, and returns its weight; or else {@link #UNKNOWN}. */
  int addIfKnown(Text field) {
    int weight = knownWeight(field);
    lead += weight == UNKNOWN ? 0 : weight;
    return weight;
  }

  int knownWeight(Text field) {
    long shape = known.length > 0 ? hash(field, false) : 0;
    if (shape != 0 && known[slot(shape)] == shape) {
      return knownWeights[slot(shape)];
    }
    return lookalikes.isEmpty()
        ? UNKNOWN
        : lookalikes.getOrDefault(TypedValue.string(field), UNKNOWN);
  }

  /** Counts the {@link #PLAIN} text that the judge has just seen. It uses the judge again. */
  void add(Text field, ValueJudge judge) {
    ValueTrait trait = judge.trait;
    int weight = weigh(field, trait);
    lead += weight;
    if (judge.trait == ValueTrait.UNTYPED_OR_CODE
        || UntypedSpellings.mayBeSmallAmount(TypedValue.string(field).strip())) {
      rememberLookalike(field, weight);
      return;
    }
    if (areMany()) {
      if (lateShapes == MOST_LATE_SHAPES) {
        return;
      }
      lateShapes++;
    }
    // Ones fit every part of a date or a time but the year, which must be a likely one.
    String ones = DIGIT.matcher(new String(field.toByteArray(), UTF_8)).replaceAll("1");
    String dated = ones.replace("1111", "2011");
    boolean coded = isPlainText(ones, judge);
    boolean alwaysText = coded && isPlainText(dated, judge);
    if (judge.trait == ValueTrait.UNTYPED_OR_CODE) {
      rememberLookalike(field, weight);
    } else if (alwaysText && judge.trait == trait && weigh(Text.of(dated), trait) == weight) {
      if (known.length == 0) {
        known = new long[1 << REMEMBERED_BITS];
        knownWeights = new byte[known.length];
      }
      known[slot(hash(field, false))] = hash(field, false);
      knownWeights[slot(hash(field, false))] = (byte) weight;
    }
    // Only its digits keep the sort code 20-45-67 from being a date, so each such is a kind.
    kinds.add(
        coded || Numbers.mayBeNumber(field)
            ? hash(field, true)
            : Arrays.hashCode(field.toByteArray()));
  }

  /**
   * Of a {@link #PLAIN} value: 1 for text, and 0 for a marker. A number or a date that no type
   * keeps has -1, and so has a code that is also how amounts are written, as 00950 and EUR950 are.
   */
  static int weigh(Text field, ValueTrait trait) {
    String value = TypedValue.string(field).strip();
    if (trait == ValueTrait.UNTYPED
        || trait == ValueTrait.UNTYPED_OR_CODE
        || UntypedSpellings.mayBeSmallAmount(value)) {
      return -1;
    } else if (MissingMarkers.include(field)) {
      return 0;
    }
    return trait == ValueTrait.CODED && UntypedSpellings.mayBeAmountOrDate(value) ? -1 : 1;
  }

  /** Counts texts whose kinds are known already, or no longer matter. */
  void addUnjudged(long count) {
    lead += count;
  }

  /** Counts values that are, or may be, numbers or dates. */
  void addOthers(int count) {
    lead -= count;
  }

  long lead() {
    return lead;
  }

  boolean areFreeText() {
    return lead > 0 && areMany();
  }

  boolean areMany() {
    return kinds.size() > MOST_PLACEHOLDERS;
  }

  private void rememberLookalike(Text field, int weight) {
    if (lookalikes.size() < MOST_LOOKALIKES) {
      lookalikes.put(TypedValue.string(field), weight);
    }
  }

  private static boolean isPlainText(String value, ValueJudge judge) {
    return judge.judge(Text.of(value)) == ColumnType.VARCHAR && PLAIN.contains(judge.trait);
  }

  private static long hash(Text field, boolean anyLength) {
    long hash = 1;
    int last = 0;
    for (int at = 0; at < field.length(); at++) {
      int next = isDigit(field.byteAt(at)) ? '1' : field.byteAt(at);
      hash = anyLength && next == '1' && last == '1' ? hash : (hash + next) * MIXER;
      last = next;
    }
    return hash | 1;
  }

  private static int slot(long hash) {
    return (int) (hash >>> (Long.SIZE - REMEMBERED_BITS));
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
