package org.deskfarm.format;

import java.util.Locale;

/** Sizes for people. */
public final class ByteSizes {
  public static final String PREFIXES = "kMGTPE";

  private ByteSizes() {}

  /** Such as "1.5 GB". */
  public static String spell(long bytes) {
    if (bytes < 1_000) {
      return bytes + " B";
    }
    double value = bytes / 1e3;
    int prefix = 0;
    for (; value >= 999.95; prefix++) {
      value /= 1e3;
    }
    return String.format(Locale.ROOT, "%.1f %cB", value, PREFIXES.charAt(prefix));
  }
}
