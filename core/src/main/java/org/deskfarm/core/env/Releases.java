package org.deskfarm.core.env;

import java.util.Arrays;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.ReleaseSwitch;

/** This build's release. An office runs one release at a time. */
public final class Releases {
  private static final String VERSION = "0.7.0";

  /**
   * To be raised by each release that changes a record of the log, or what applying one does. Its
   * own code applies only this format. Earlier ones are left to the converter.
   */
  private static final int LOG_FORMAT = 6;

  private Releases() {}

  public static Release own() {
    return Release.newBuilder().setVersion(VERSION).setLogFormat(LOG_FORMAT).build();
  }

  /** Whether this is a release's number, such as 1.2.0, and that release follows the other. */
  public static boolean isAfter(String version, String other) {
    return isVersion(version)
        && (!isVersion(other) || Arrays.compare(numbers(version), numbers(other)) > 0);
  }

  /** Whether a PC may run this release after that switch. */
  public static boolean admits(ReleaseSwitch office, String version) {
    return version.equals(office.getRelease())
        || (office.getOrLater() && isAfter(version, office.getRelease()));
  }

  public static boolean isVersion(String text) {
    return text.matches("[0-9]{1,9}(\\.[0-9]{1,9}){2}");
  }

  /** The lowest number that a release after this one can have. */
  public static String justAfter(String version) {
    int[] numbers = numbers(version);
    return numbers[0] + "." + numbers[1] + "." + (numbers[2] + 1);
  }

  private static int[] numbers(String version) {
    return Arrays.stream(version.split("\\.")).mapToInt(Integer::parseInt).toArray();
  }

  /** What a process of another release is told. Released gateways read INVALID as "no files". */
  public static Refused mismatch(String office) {
    return new Refused(
        Refusal.newBuilder()
            .setReason(Refusal.Reason.FORBIDDEN)
            .setOfficeRelease(office)
            .setMessage(
                "the office runs deskfarm %s, and this is another release; install %s"
                    .formatted(office, office))
            .build());
  }
}
