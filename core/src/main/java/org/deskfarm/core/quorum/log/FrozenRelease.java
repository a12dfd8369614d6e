package org.deskfarm.core.quorum.log;

import java.util.Arrays;
import java.util.Optional;

/** An earlier release whose state machine is kept in a jar, to replay its logs. Oldest first. */
public enum FrozenRelease {
  /** It also replays the logs of 0.1.0 and 0.2.0. None of the three marked its entries. */
  V0_3("0.3.0", 0, 2, "core.seats.ClientChanges"),
  V0_4("0.4.0", 3, 3, "core.quorum.log.ClientChanges"),
  V0_5("0.5.0", 4, 4, "core.quorum.log.ClientChanges"),
  V0_6("0.6.0", 5, 5, "core.quorum.log.ClientChanges");

  public final String version;
  public final int logFormat;
  private final int snapshotVersion;

  /** What it called {@link ClientChanges}. */
  public final String clientChanges;

  FrozenRelease(String version, int logFormat, int snapshotVersion, String clientChanges) {
    this.version = version;
    this.logFormat = logFormat;
    this.snapshotVersion = snapshotVersion;
    this.clientChanges = clientChanges;
  }

  public static Optional<FrozenRelease> ofSnapshot(int version) {
    return Arrays.stream(values()).filter(each -> version <= each.snapshotVersion).findFirst();
  }

  public static Optional<FrozenRelease> ofLog(int format) {
    return Arrays.stream(values()).filter(each -> format == each.logFormat).findFirst();
  }
}
