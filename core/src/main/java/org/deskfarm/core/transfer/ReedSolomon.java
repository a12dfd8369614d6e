package org.deskfarm.core.transfer;

import java.util.Arrays;
import java.util.stream.IntStream;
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
    boolean[] given = new boolean[width];
    Arrays.stream(sources).filter(block -> block < width).forEach(chunk -> given[chunk] = true);
    int[] lacking = IntStream.range(0, width).filter(chunk -> !given[chunk]).toArray();
    int[] parity = Arrays.stream(sources).filter(block -> block >= width).toArray();
    int[] ofParity = solve(width, parity, lacking, wanted);

    int[] coefficients = new int[width];
    for (int i = 0, nextParity = 0; i < width; i++) {
      if (sources[i] >= width) {
        coefficients[i] = ofParity[nextParity++];
        continue;
      }
      // A chunk that is a source makes up whatever the parity leaves of its share.
      coefficients[i] = share(width, wanted, sources[i]);
      for (int each = 0; each < parity.length; each++) {
        coefficients[i] ^= Galois.multiply(ofParity[each], share(width, parity[each], sources[i]));
      }
    }
    return coefficients;
  }

  /** One equation for each chunk: its share of the sum must equal its share of the wanted block. */
  private static int[] solve(int width, int[] parity, int[] chunks, int wanted) {
    int count = chunks.length;
    int[][] equations = new int[count][count + 1];
    for (int row = 0; row < count; row++) {
      for (int i = 0; i < count; i++) {
        equations[row][i] = share(width, parity[i], chunks[row]);
      }
      equations[row][count] = share(width, wanted, chunks[row]);
    }
    for (int column = 0; column < count; column++) {
      eliminate(equations, column);
    }
    return Arrays.stream(equations).mapToInt(equation -> equation[count]).toArray();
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
