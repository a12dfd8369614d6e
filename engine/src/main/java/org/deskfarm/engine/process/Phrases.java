package org.deskfarm.engine.process;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Finds any of many phrases in one pass over a line, since a script may log one for each record.
 */
final class Phrases {
  /** Whether a phrase that was found counts there. */
  interface Place {
    boolean fits(String phrase, int at);
  }

  private static final int SLOT_BITS = 12;

  /** By a hash of their first four letters. */
  private final List<List<String>> slots =
      new ArrayList<>(Collections.nCopies(1 << SLOT_BITS, List.of()));

  Phrases(Collection<String> phrases) {
    for (String phrase : phrases) {
      int slot = slot(phrase.chars().limit(Integer.BYTES).reduce(0, Phrases::shift));
      List<String> alike = new ArrayList<>(slots.get(slot));
      alike.add(phrase);
      slots.set(slot, List.copyOf(alike));
    }
  }

  boolean anyIn(String line, Place place) {
    int letters = 0;
    for (int last = 0; last < line.length(); last++) {
      letters = shift(letters, line.charAt(last));
      List<String> alike = slots.get(slot(letters));
      int at = last + 1 - Integer.BYTES;
      for (int each = 0; each < alike.size(); each++) {
        if (line.startsWith(alike.get(each), at) && place.fits(alike.get(each), at)) {
          return true;
        }
      }
    }
    return false;
  }

  private static int shift(int letters, int next) {
    return letters << Byte.SIZE | (next & 0xFF);
  }

  private static int slot(int letters) {
    return (letters * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
