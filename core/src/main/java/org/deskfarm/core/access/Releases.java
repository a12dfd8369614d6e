package org.deskfarm.core.access;

import java.util.Objects;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Release;

/** Which releases of deskfarm can be in one cluster. */
public final class Releases {
  /** To be raised by any change to messages or log records that an older peer would misread. */
  private static final int PROTOCOL = 2;

  private Releases() {}

  public static Release own() {
    String version = Releases.class.getPackage().getImplementationVersion();
    return Release.newBuilder()
        .setVersion(Objects.requireNonNullElse(version, "unreleased"))
        .setProtocol(PROTOCOL)
        .build();
  }

  /** Throws {@link Refused} if a peer of that release can't work with this one. */
  static void check(Release other) {
    if (other.getProtocol() != PROTOCOL) {
      throw new Refused(
          Refusal.Reason.INVALID,
          "this PC has deskfarm %s (protocol %d), which can't work with the cluster's %s (protocol %d)"
              .formatted(other.getVersion(), other.getProtocol(), own().getVersion(), PROTOCOL));
    }
  }
}
