package org.deskfarm.core.store.state;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parity group of each row in one page. Neighbours share few groups, so a row has only its
 * group's place in a short list. That saves memory, and the collector millions of references.
 */
final class GroupColumn {
  private final byte[] places = new byte[ObjectRows.PAGE_ROWS];

  // By place: the group or none, and how many rows have it.
  private @Nullable ParityGroup[] groups = new ParityGroup[1];
  private short[] counts = {ObjectRows.PAGE_ROWS};

  private int latest;

  @Nullable ParityGroup get(int row) {
    return groups[Byte.toUnsignedInt(places[row])];
  }

  void set(int row, @Nullable ParityGroup group) {
    int old = Byte.toUnsignedInt(places[row]);
    if (--counts[old] == 0) {
      groups[old] = null;
    }
    latest = Objects.equals(groups[latest], group) ? latest : placeFor(group);
    groups[latest] = group;
    counts[latest]++;
    places[row] = (byte) latest;
  }

  /** A group may come to have two places, which still makes no more than there are rows. */
  private int placeFor(@Nullable ParityGroup group) {
    for (int step = 1; step <= counts.length; step++) {
      int place = (latest + step) % counts.length;
      if (counts[place] == 0 || Objects.equals(groups[place], group)) {
        return place;
      }
    }
    int first = counts.length;
    groups = Arrays.copyOf(groups, 2 * first);
    counts = Arrays.copyOf(counts, 2 * first);
    return first;
  }
}
