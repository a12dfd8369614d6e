package org.deskfarm.lab.office;

/**
 * What could be read at one noon.
 *
 * @param output the share of the latest output's chunks that a holder or parity could give
 * @param history the same for the claims
 */
public record Noon(int peers, int present, double output, double history) {
  /** With this share of the PCs present, parity covers what four random copies miss. */
  private static final double ENOUGH_PRESENT = 0.5;

  /** About how many more PCs would have to stay for everything to be in reach. */
  public int morePcsNeeded() {
    return output == 1 && history == 1
        ? 0
        : Math.max(1, (int) Math.ceil(ENOUGH_PRESENT * peers) - present);
  }
}
