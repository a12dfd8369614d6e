package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.WorkBudget;

/**
 * One name of a path, as a pattern of Hadoop's: *, ?, [a-c], [^a-c], {a,b}, and \ before a
 * character that means itself. The leader matches users' patterns on its only thread, so this never
 * backtracks as a regular expression may: a name costs its length times the pattern's.
 */
public final class NamePattern {
  /** Each of these can add to what is tried for every character of every name. */
  private static final Pattern CHOICE = Pattern.compile("[*?{,]|\\[[^]]*");

  private static final int MOST_CHOICES = 400;

  /** Takes one character that it accepts, or any number if it repeats. */
  private record Step(IntPredicate accepts, boolean repeats, List<Integer> skipsTo) {}

  private record Braces(int fork, List<Integer> branchEnds) {}

  private final String text;
  private final List<Step> steps = new ArrayList<>();

  public NamePattern(String text) {
    WorkBudget.spend(4L * text.length());
    this.text = text;
    if (CHOICE.matcher(text).results().mapToInt(choice -> choice.group().length()).sum()
        > MOST_CHOICES) {
      throw new Refused(
          INVALID,
          "one name of a pattern can have at most " + MOST_CHOICES + " wildcards and alternatives");
    }
    int[] characters = text.codePoints().toArray();
    Deque<Braces> open = new ArrayDeque<>();
    for (int at = 0; at < characters.length; at++) {
      int character = characters[at];
      if (character == '*') {
        steps.add(new Step(_ -> true, true, List.of(steps.size() + 1)));
      } else if (character == '?') {
        take(_ -> true);
      } else if (character == '[') {
        at = takeClass(characters, at + 1);
      } else if (character == '{') {
        open.push(new Braces(junction(), new ArrayList<>()));
        branch(open.element());
      } else if (character == ',' && !open.isEmpty()) {
        open.element().branchEnds.add(junction());
        branch(open.element());
      } else if (character == '}' && !open.isEmpty()) {
        open.pop().branchEnds.forEach(end -> steps.get(end).skipsTo.add(steps.size()));
      } else {
        int literal =
            character == '\\' && at + 1 < characters.length ? characters[++at] : character;
        take(other -> other == literal);
      }
    }
    if (!open.isEmpty()) {
      throw unclosed('}');
    }
  }

  public static boolean isPattern(String text) {
    return text.chars().anyMatch(character -> "*?[{".indexOf(character) >= 0);
  }

  public boolean matches(String name) {
    var reached = new BitSet();
    var next = new BitSet();
    reached.set(0);
    addSkips(reached);
    for (int at = 0; at < name.length() && !reached.isEmpty(); ) {
      int character = name.codePointAt(at);
      at += Character.charCount(character);
      WorkBudget.spend(reached.cardinality());
      next.clear();
      for (int i = reached.nextSetBit(0);
          i >= 0 && i < steps.size();
          i = reached.nextSetBit(i + 1)) {
        if (steps.get(i).accepts.test(character)) {
          next.set(steps.get(i).repeats ? i : i + 1);
        }
      }
      reached.clear();
      reached.or(next);
      addSkips(reached);
    }
    return reached.get(steps.size());
  }

  /** Adds the steps that can be skipped to. Skips only lead on, so one pass finds them all. */
  private void addSkips(BitSet reached) {
    for (int i = reached.nextSetBit(0); i >= 0 && i < steps.size(); i = reached.nextSetBit(i + 1)) {
      steps.get(i).skipsTo.forEach(reached::set);
    }
  }

  private void take(IntPredicate accepts) {
    steps.add(new Step(accepts, false, List.of()));
  }

  /** Adds a step that takes no character, and returns its number. */
  private int junction() {
    steps.add(new Step(_ -> false, false, new ArrayList<>()));
    return steps.size() - 1;
  }

  private void branch(Braces braces) {
    steps.get(braces.fork).skipsTo.add(steps.size());
  }

  /** Returns the position of the closing bracket. */
  private int takeClass(int[] characters, int from) {
    boolean negated = from < characters.length && "^!".indexOf(characters[from]) >= 0;
    List<IntPredicate> ranges = new ArrayList<>();
    for (int at = negated ? from + 1 : from; at < characters.length; at++) {
      int low = characters[at];
      if (low == ']') {
        take(other -> ranges.stream().anyMatch(range -> range.test(other)) != negated);
        return at;
      }
      boolean range =
          at + 2 < characters.length && characters[at + 1] == '-' && characters[at + 2] != ']';
      at += range ? 2 : 0;
      int high = characters[at];
      ranges.add(other -> low <= other && other <= high);
    }
    throw unclosed(']');
  }

  private Refused unclosed(char missing) {
    return new Refused(INVALID, text + " is neither a name nor a pattern: it lacks a " + missing);
  }
}
