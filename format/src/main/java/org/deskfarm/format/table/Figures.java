package org.deskfarm.format.table;

import java.math.BigDecimal;

/**
 * A column of plain numbers. Each is its value over ten to the scale.
 *
 * @param values by row; {@code Digits.NOT_PLAIN} for a blank
 * @param mark the byte that starts decimals, or 0 if no field has one
 * @param leastDecimals zeros at the end were written up to so many decimals, and no further
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record Figures(long[] values, byte mark, int scale, int leastDecimals) {
  /** Whether a field may have been written with just so many decimals. */
  public boolean mayHaveDecimals(int count) {
    return leastDecimals <= count && count <= Math.max(scale, leastDecimals);
  }

  /** With the decimals that it was written with. */
  public BigDecimal asWritten(int row) {
    var value = BigDecimal.valueOf(values[row], scale);
    BigDecimal shortest = scale > leastDecimals ? value.stripTrailingZeros() : value;
    return shortest.setScale(Math.max(shortest.scale(), leastDecimals));
  }
}
