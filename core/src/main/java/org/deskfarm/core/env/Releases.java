package org.deskfarm.core.env;

import java.util.Objects;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Release;

/** Which releases of deskfarm can be in one cluster. */
public final class Releases {
  /** Raising it takes a full stop of the cluster. Raise {@link #HIGHEST_LEVEL} instead. */
  private static final int PROTOCOL = 2;

  /** The {@link FeatureLevel} of the release before this one. */
  private static final int LOWEST_LEVEL = 1;

  /** To be raised by a release that adds a message or a record which the last would misread. */
  private static final int HIGHEST_LEVEL = 2;

  private Releases() {}

  public static Release own() {
    String version = Releases.class.getPackage().getImplementationVersion();
    return Release.newBuilder()
        .setVersion(Objects.requireNonNullElse(version, "unreleased"))
        .setProtocol(PROTOCOL)
        .setLowestFeatureLevel(LOWEST_LEVEL)
        .setHighestFeatureLevel(HIGHEST_LEVEL)
        .build();
  }

  /** Whether it is the release before this one, whose tasks follow other rules. */
  public static boolean isOlder(Release other) {
    return other.getHighestFeatureLevel() == LOWEST_LEVEL;
  }

  /** Throws {@link Refused} if a peer of that release can't work with this one. */
  public static void check(Release other) {
    if (other.getProtocol() != PROTOCOL) {
      throw new Refused(
          Refusal.Reason.INVALID,
          "this PC has deskfarm %s (protocol %d), which can't work with the cluster's %s (protocol %d)"
              .formatted(other.getVersion(), other.getProtocol(), own().getVersion(), PROTOCOL));
    }
  }
}
