package org.deskfarm.engine.stream;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds where a partition may be cut into ranges with no change to its order, and no parting of
 * keys that the partitioner takes for one. That is wherever the start of the order changes, as far
 * as that start depends on the partitioner's parts alone.
 */
final class KeyGroups {
  private final List<KeyPart> partitionBy;
  private final LineFields fields;
  private final int mostFields;

  /** No key has more than {@code mostFields} fields. */
  KeyGroups(List<KeyPart> partitionBy, LineFields fields, int mostFields) {
    this.partitionBy = partitionBy;
    this.fields = fields;
    this.mostFields = mostFields;
  }

  /** Empty if the order doesn't start within the partitioner's parts. */
  List<KeyPart> startOf(List<KeyPart> order) {
    List<KeyPart> start = new ArrayList<>();
    for (KeyPart part : order) {
      List<KeyPart> covers = partitionBy.stream().filter(each -> startsIn(part, each)).toList();
      if (covers.stream().noneMatch(cover -> endsIn(part, cover))) {
        covers.stream()
            .filter(cover -> !part.numeric() || endsNumbers(cover))
            .limit(1)
            .forEach(cover -> start.add(part.noFurtherThan(cover)));
        break;
      }
      start.add(part);
    }
    return start;
  }

  /** A count of characters may run on past its field, so only whole fields are compared. */
  private static boolean startsIn(KeyPart part, KeyPart cover) {
    if (part.firstField() == cover.firstField()) {
      return part.firstCharacter() == cover.firstCharacter();
    }
    return part.firstField() > cover.firstField()
        && part.firstCharacter() == 1
        && cover.firstCharacter() == 1
        && (cover.lastField() == 0
            || (cover.lastCharacter() == 0 && cover.lastField() >= part.firstField()));
  }

  private boolean endsIn(KeyPart part, KeyPart cover) {
    if (cover.lastField() == 0) {
      return true;
    } else if (cover.lastCharacter() > 0) {
      return part.lastField() == cover.lastField()
          && part.lastCharacter() > 0
          && part.lastCharacter() <= cover.lastCharacter();
    }
    return cover.lastField() >= mostFields
        || (part.lastField() > 0
            && part.lastField() <= cover.lastField()
            && part.lastCharacter() == 0);
  }

  /** Whether no number goes on past a part's end. */
  private boolean endsNumbers(KeyPart cover) {
    return cover.lastCharacter() == 0 && "-.0123456789".indexOf(fields.separator()[0]) < 0;
  }
}
