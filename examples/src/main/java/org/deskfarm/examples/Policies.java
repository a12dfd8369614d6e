package org.deskfarm.examples;

import java.util.Arrays;

/**
 * A Zipf law over policies, fitted to a number of claims so that the busiest policy gets 1% of them
 * and the policies that get any have four on average.
 *
 * <p>A rank is the whole part of a continuous power law, drawn by interpolating between a few
 * thousand quantiles, however many policies there are. {@link StrictMath} makes every machine agree
 * on a claim's policy.
 */
final class Policies {
  private static final double BUSIEST_SHARE = 0.01;
  private static final double CLAIMS_PER_POLICY = 4;
  private static final long NUMBERS = 10_000_000_000L;

  /** Shares no factor with {@link #NUMBERS}, so it scatters ranks without merging any. */
  private static final long SCATTER = 618_033_989;

  private static final int FITTING_ROUNDS = 12;

  private static final int STEPS = 4096;

  private final double[] quantiles = new double[STEPS + 1];

  Policies(long claims) {
    double wanted = Math.max(1, claims / CLAIMS_PER_POLICY);
    double guess = wanted;
    for (int round = 0; round < FITTING_ROUNDS; round++) {
      guess = Math.clamp(guess * wanted / expectedWithClaims(guess, claims), 1, NUMBERS - 1);
    }
    double power = powerFor(guess);
    double span = weightBelow(guess + 1, power);
    Arrays.setAll(quantiles, step -> StrictMath.pow(1 + span * step / STEPS, 1 / power));
  }

  /** The 10-digit number of the policy at a point, from 0 to 1, of the distribution. */
  long number(double point) {
    int step = (int) (point * STEPS);
    double within = point * STEPS - step;
    long rank = (long) (quantiles[step] + within * (quantiles[step + 1] - quantiles[step]));
    return rank * SCATTER % NUMBERS;
  }

  private static double weightBelow(double rank, double power) {
    return StrictMath.pow(rank, power) - 1;
  }

  /** One minus the Zipf exponent. With fewer than 100 policies, they all get the same share. */
  private static double powerFor(double count) {
    double low = 0;
    double high = 1;
    while (high - low > 1e-6) {
      double middle = (low + high) / 2;
      if (weightBelow(2, middle) / weightBelow(count + 1, middle) > BUSIEST_SHARE) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  /** Sums over bands of ranks, within which all policies are about as likely. */
  private static double expectedWithClaims(double count, long claims) {
    double power = powerFor(count);
    double claimsPerWeight = claims / weightBelow(count + 1, power);
    double expected = 0;
    for (double from = 1, to; from < count + 1; from = to) {
      to = Math.min(count + 1, 1.1 * from);
      double inBand = claimsPerWeight * (weightBelow(to, power) - weightBelow(from, power));
      expected -= (to - from) * StrictMath.expm1(-inBand / (to - from));
    }
    return expected;
  }
}
