package org.deskfarm.engine.input;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells whether a file's first rows start with R's row names, which its header leaves out. If its
 * last column is empty too, they look like rows that end with a delimiter.
 */
final class RowNames {
  private final Set<String> seen = new HashSet<>();
  private boolean quotedAndUnique = true;
  private boolean counting = true;
  private boolean otherValuesAreBare;

  void add(RowSplitter row) {
    List<String> values = Header.values(row);
    String first = values.getFirst();
    quotedAndUnique &= row.quotes(0) > 0 && seen.add(first);
    counting &= first.equals(Integer.toString(seen.size()));
    otherValuesAreBare |=
        IntStream.range(1, values.size())
            .anyMatch(c -> row.quotes(c) == 0 && !values.get(c).isEmpty());
  }

  /** R numbers its rows unless they have names, and quotes either, though it quotes no figure. */
  boolean areLikely() {
    return quotedAndUnique && (counting || otherValuesAreBare);
  }
}
