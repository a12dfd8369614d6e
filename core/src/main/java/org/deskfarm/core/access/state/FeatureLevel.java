package org.deskfarm.core.access.state;

import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Request;

/**
 * The logged level of features that the cluster uses. Whatever an older release would misread is
 * written only from some level on, and the level rises once every PC has a release that knows it.
 * So two neighbouring releases can run side by side.
 */
public final class FeatureLevel {
  private static final int FIRST = 1;

  private final Release own;
  private int level = FIRST;

  public FeatureLevel(Release own, AccessImage image) {
    this.own = own;
    raise(image.getFeatureLevel());
  }

  public int current() {
    return level;
  }

  public void save(AccessImage.Builder image) {
    image.setFeatureLevel(level);
  }

  /** A seat that doesn't know the new level must stop, since it would misread what follows. */
  public void raise(int to) {
    if (to > own.getHighestFeatureLevel()) {
      throw new IllegalStateException(tooOld(own, to));
    }
    level = Math.max(level, to);
  }

  /** The highest level that this release and all of those know. */
  public int sharedWith(Stream<Release> others) {
    return others
        .mapToInt(Release::getHighestFeatureLevel)
        .reduce(own.getHighestFeatureLevel(), Math::min);
  }

  /** Throws {@link Refused} if a peer of that release can't work in this cluster now. */
  public void checkPeer(Release other) {
    Releases.check(other);
    if (other.getHighestFeatureLevel() < level) {
      throw new Refused(Reason.INVALID, tooOld(other, level));
    } else if (other.getLowestFeatureLevel() > level) {
      throw new Refused(
          Reason.INVALID,
          "this PC has deskfarm %s, which needs feature level %d, and the cluster is at %d; first upgrade every PC to a release in between"
              .formatted(other.getVersion(), other.getLowestFeatureLevel(), level));
    }
  }

  /** A newer client's request is refused, where its new fields would be silently ignored. */
  public void checkRequest(Request request, boolean newerWorks) {
    int needed = request.getFeatureLevel();
    // A job's own options matter only to the PCs that run its tasks.
    boolean heeded = request.getJob().hasSubmit() && newerWorks;
    if (needed > (heeded ? own.getHighestFeatureLevel() : level)) {
      throw new Refused(
          Reason.INVALID,
          "this needs feature level %d, and the cluster is at %d until every PC has been upgraded"
              .formatted(needed, level));
    }
  }

  /** A client from before level 2 would misread what the cluster now stores and answers. */
  public void checkClient(int known) {
    if (known == 0 && level > FIRST) {
      throw outdatedClient();
    }
  }

  public static Refused outdatedClient() {
    return new Refused(
        Reason.INVALID,
        "this deskfarm is older than the office's, and would misread its answers; install deskfarm "
            + Releases.own().getVersion());
  }

  private static String tooOld(Release release, int level) {
    return "this PC has deskfarm %s, which knows feature level %d at most, and the cluster is at %d; upgrade it"
        .formatted(release.getVersion(), release.getHighestFeatureLevel(), level);
  }
}
