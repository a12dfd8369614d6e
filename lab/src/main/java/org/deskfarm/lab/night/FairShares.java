package org.deskfarm.lab.night;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The resources' side of the search for fair shares, by their numbers. It is packed so that those
 * of 10,000 PCs fit a core's own cache.
 */
final class FairShares {
  private static final float FULL = 0.98f;

  // A resource's cells. The level is the most that one flow may use.
  private static final int LEVEL = 0;
  private static final int LOAD = 1;
  private static final int LARGEST_USE = 2;
  private static final int CAPACITY = 3;
  private static final int CELLS = 4;

  final BitSet down = new BitSet();
  final BitSet full = new BitSet();
  double[] carried = {};
  int[] fullSteps = {};
  int[] users = {};

  private float[] cells = {};
  private int count;

  Resource add(double capacity) {
    if (count == users.length) {
      users = Arrays.copyOf(users, 2 * count + 1);
      carried = Arrays.copyOf(carried, users.length);
      fullSteps = Arrays.copyOf(fullSteps, users.length);
      cells = Arrays.copyOf(cells, CELLS * users.length);
    }
    setCapacity(count, capacity);
    return new Resource(this, count++);
  }

  double capacity(int resource) {
    return cells[CELLS * resource + CAPACITY];
  }

  void setCapacity(int resource, double capacity) {
    cells[CELLS * resource + CAPACITY] = (float) capacity;
  }

  /** By a factor, and not by what is left over, which swings wildly where flows are many. */
  void adjustLevels() {
    for (int resource = 0, at = 0; resource < count; resource++, at += CELLS) {
      if (users[resource] > 0) {
        float capacity = cells[at + CAPACITY];
        float share = cells[at + LOAD] == 0 ? 0 : cells[at + LARGEST_USE] / cells[at + LOAD];
        cells[at + LEVEL] =
            down.get(resource) ? 0 : capacity * Math.max(share, 1f / users[resource]);
      }
      cells[at + LOAD] = 0;
      cells[at + LARGEST_USE] = 0;
    }
  }

  float level(int resource) {
    return cells[CELLS * resource + LEVEL];
  }

  void book(int resource, float use) {
    int at = CELLS * resource;
    cells[at + LOAD] += use;
    cells[at + LARGEST_USE] = Math.max(cells[at + LARGEST_USE], use);
  }

  /** Over 1 if it is overbooked. */
  float booked(int resource) {
    return cells[CELLS * resource + LOAD] / cells[CELLS * resource + CAPACITY];
  }

  void noteFull() {
    full.clear();
    for (int resource = 0; resource < count; resource++) {
      if (users[resource] > 0 && booked(resource) >= FULL) {
        full.set(resource);
        fullSteps[resource]++;
      }
    }
  }
}
