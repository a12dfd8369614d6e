package org.deskfarm.engine.input.infer;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.engine.input.scan.RowSplitter;

/**
 * Tells whether a file's first rows start with R's row names, which its header leaves out. If its
 * last column is empty too, they look like rows that end with a delimiter.
 */
final class RowNames {
  static final String UNNAMED_COLUMN =
      "If the header leaves a column unnamed, as R's does, give --skip-rows 1 and name them all"
          + " with --columns";
  static final String ADVICE =
      "If a delimiter ends each row, give --allow trailing. " + UNNAMED_COLUMN;
  static final String DOUBT = "each row has one field more than the header. " + ADVICE;

  /** So many rows show enough. */
  private static final int MOST_ROWS = 1_000;

  private static final Pattern FRACTION = Pattern.compile("-?\\d*[.,]\\d+");

  private final Set<String> seen = new HashSet<>();
  private final Set<String> seconds = new HashSet<>();
  private boolean unique = true;
  private boolean secondMayBeKey = true;
  private int rows;
  private int quoted;
  private boolean counting = true;
  private boolean otherValuesAreBare;

  void add(RowSplitter row) {
    if (rows == MOST_ROWS) {
      return;
    }
    rows++;
    List<String> values = Header.values(row);
    String first = values.getFirst();
    unique &= !first.isEmpty() && seen.add(first);
    String second = values.size() > 1 ? values.get(1) : "";
    secondMayBeKey &=
        !second.isEmpty() && !FRACTION.matcher(second).matches() && seconds.add(second);
    quoted += row.quotes(0);
    counting &= first.equals(Integer.toString(seen.size()));
    otherValuesAreBare |=
        IntStream.range(1, values.size())
            .anyMatch(c -> row.quotes(c) == 0 && !values.get(c).isEmpty());
  }

  /** R numbers its rows unless they have names, and quotes either, though it quotes no figure. */
  boolean areLikely() {
    return unique && quoted == rows && (counting || otherValuesAreBare);
  }

  /**
   * Whether R could have written the rows, and the header doesn't explain why their first values
   * all differ. R quotes its row names if it quotes its header, and not otherwise. A key's name
   * explains nothing if the rows count from 1 and the key could be their second value.
   */
  boolean arePossible(Header header) {
    return unique
        && quoted == (header.quoted() ? rows : 0)
        && ((counting && secondMayBeKey) || !UsualNames.isKey(header.names().getFirst()));
  }
}
