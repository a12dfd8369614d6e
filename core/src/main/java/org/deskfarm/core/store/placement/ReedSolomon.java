package org.deskfarm.core.store.placement;

import java.util.Arrays;
import org.deskfarm.format.parity.Galois;

/**
 * The arithmetic of a parity group. Block {@code b} beyond the data is the sum of each chunk {@code
 * c} divided by {@code b XOR c}. Every square part of such a matrix can be inverted, which is why
 * any {@code width} blocks give all the others. Stored parity depends on this rule.
 */
public final class ReedSolomon {
  private ReedSolomon() {}

  /** What to multiply each source block by, so that their sum is the wanted block. */
  public static int[] coefficients(int[] sources, int wanted) {
    int width = sources.length;
    // One equation for each chunk: its share of the sum must equal its share of the wanted block.
    int[][] equations = new int[width][width + 1];
    for (int chunk = 0; chunk < width; chunk++) {
      for (int i = 0; i < width; i++) {
        equations[chunk][i] = share(width, sources[i], chunk);
      }
      equations[chunk][width] = share(width, wanted, chunk);
    }
    for (int column = 0; column < width; column++) {
      eliminate(equations, column);
    }
    return Arrays.stream(equations).mapToInt(equation -> equation[width]).toArray();
  }

  private static int share(int width, int block, int chunk) {
    if (block < width) {
      return block == chunk ? 1 : 0;
    }
    return Galois.inverse(block ^ chunk);
  }

  /** One step of Gauss-Jordan elimination. */
  private static void eliminate(int[][] equations, int column) {
    int row = column;
    while (equations[row][column] == 0) {
      row++;
    }
    int scale = Galois.inverse(equations[row][column]);
    int[] pivot =
        Arrays.stream(equations[row]).map(value -> Galois.multiply(value, scale)).toArray();
    equations[row] = equations[column];
    equations[column] = pivot;
    for (int other = 0; other < equations.length; other++) {
      int factor = equations[other][column];
      if (other != column && factor != 0) {
        for (int i = column; i < pivot.length; i++) {
          equations[other][i] ^= Galois.multiply(factor, pivot[i]);
        }
      }
    }
  }
}
