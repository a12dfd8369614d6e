package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.PrincipalSet;
import org.jspecify.annotations.Nullable;

/** What one user may read and change in the tree as it is now. All checks of rights end here. */
final class Clearance {
  /** A file or folder, with its own audience. */
  record Spot(String path, Inode node, Audience audience) {
    Spot child(String name) {
      Inode child = node.child(name);
      return new Spot(Paths.join(path, name), child, audience.below(child));
    }
  }

  final Identity user;
  final Spot top;
  final UserGroups groups;
  private final Set<String> principals;

  Clearance(Identity user, Inode root, UserGroups groups) {
    this.user = user;
    this.groups = groups;
    top = new Spot(Paths.ROOT, root, Audience.TOP);
    principals = groups.principalsOf(user.name());
  }

  boolean reads(Audience audience) {
    return isAdmin() || audience.isCommon() || audience.includes(principals);
  }

  boolean writes(Audience audience) {
    return isAdmin()
        || audience.isCommon()
        || (!Collections.disjoint(audience.writers(), principals) && audience.includes(principals));
  }

  /** A folder's owner may be rid even of what she can't read. */
  boolean removes(Audience audience) {
    return writes(audience) || hosts(audience);
  }

  /** Whether the user governs the place, or a folder above it. */
  boolean hosts(Audience audience) {
    return audience.hosts().stream().anyMatch(this::governs);
  }

  /** Whether the user decides who else has rights there. */
  boolean governs(String owner) {
    return isAdmin() || owner.equals(user.name());
  }

  /** Whether the user may read this, or anything under it. */
  boolean reaches(Inode node, Audience audience) {
    if (reads(audience) && (!audience.isCommon() || node.isUniform())) {
      return true;
    }
    return !node.isUniform()
        && node.children().values().stream()
            .anyMatch(child -> reaches(child, audience.below(child)));
  }

  /** From the top to what is at a tidy path, or as far as that exists. */
  List<Spot> wayTo(String path) {
    return wayTo(path, top);
  }

  static List<Spot> wayTo(String path, Spot top) {
    List<Spot> way = new ArrayList<>(List.of(top));
    for (String name : Paths.names(path)) {
      if (!way.getLast().node.children().containsKey(name)) {
        break;
      }
      way.add(way.getLast().child(name));
    }
    return way;
  }

  /** Each of them can share what is at this path. */
  List<String> ownersOnWayTo(String path) {
    return wayTo(path).stream().map(spot -> spot.audience.owner()).toList();
  }

  /** That of what is at a tidy path, or of the nearest folder above it. */
  Audience audienceAt(String path) {
    return wayTo(path).getLast().audience;
  }

  /** Refuses alike whether or not a closed folder has anything at this path. */
  void requireRead(String path) {
    List<Spot> way = wayTo(path);
    int closed = way.size();
    while (!reads(way.get(closed - 1).audience)) {
      closed--;
    }
    if (closed < way.size()) {
      throw denied(way.get(closed).path, way.get(closed));
    }
  }

  /** Likewise for a path in the snapshot with this top. */
  void requireReadOfSnapshot(String path, Spot snapshot) {
    if (!reads(snapshot.audience)) {
      requireRead(path);
      throw denied(snapshot.path, snapshot);
    }
  }

  /** Refuses unless the user may learn whether anything has this name. */
  void requireSight(String path) {
    if (!reads(audienceAt(path))) {
      requireRead(Paths.parent(path));
    }
  }

  /** Whether this path, which need not exist, is no secret to the user. No name at the top is. */
  boolean isShown(String path) {
    return Paths.parent(path).equals(Paths.ROOT)
        || Stream.of(path, Paths.parent(path))
            .map(this::audienceAt)
            .anyMatch(audience -> !audience.isCommon() && reads(audience));
  }

  /** {@code what} stands for the spot in the message. */
  Refused denied(String what, Spot closed) {
    boolean byInputs =
        closed.node.sharing().getInputReadersList().stream().anyMatch(this::isOutside);
    return new Refused(
        FORBIDDEN,
        "%s belongs to %s, and is not shared with %s%s"
            .formatted(
                what,
                closed.audience.owner(),
                user.name(),
                byInputs ? ", who could not read all that it was made from" : ""));
  }

  boolean isOutside(PrincipalSet set) {
    return Collections.disjoint(principals, set.getPrincipalsList());
  }

  /**
   * The first thing at or under a spot whose audience fails a test. It visits only where rights
   * change.
   */
  static @Nullable Spot firstFailing(Spot spot, Predicate<Audience> test) {
    return firstFailing(spot, test, (_, _) -> false);
  }

  /** The same, but it passes over some children of folders. */
  static @Nullable Spot firstFailing(
      Spot spot, Predicate<Audience> test, BiPredicate<Spot, Spot> passedOver) {
    if (!test.test(spot.audience)) {
      return spot;
    }
    for (String name :
        spot.audience.frozen() ? List.<String>of() : spot.node.childrenWithOtherRights()) {
      Spot child = spot.child(name);
      Spot found = passedOver.test(spot, child) ? null : firstFailing(child, test, passedOver);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  static Set<Audience> audiencesIn(Spot spot) {
    Set<Audience> audiences = new HashSet<>();
    var _ =
        firstFailing(
            spot,
            audience -> {
              audiences.add(audience);
              return true;
            });
    return audiences;
  }

  /** Adds the largest trees at or under a spot that the user may read whole. */
  void addReadableParts(Spot spot, Map<String, Inode> parts) {
    if (firstFailing(spot, this::reads) == null) {
      parts.put(spot.path, spot.node);
    } else if (!spot.node.isUniform()) {
      spot.node.children().keySet().forEach(name -> addReadableParts(spot.child(name), parts));
    }
  }

  private boolean isAdmin() {
    return user.role() == Identity.Role.ADMIN;
  }
}
