package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.ClosedPart;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Sharing;
import org.jspecify.annotations.Nullable;

/**
 * Closes what a restored snapshot brings back as {@link SnapshotClosures} noted it. What never left
 * its place keeps today's rights.
 */
final class ReturningParts {
  private static final int MOST_NAMED = 5;

  /**
   * What holds at a name, and at those above it.
   *
   * @param owner whose it was, if that is known
   */
  private record Closed(List<String> withheld, boolean limited, String owner) {
    Closed and(ClosedPart part) {
      Sharing sharing = part.getSharing();
      return new Closed(
          Stream.concat(withheld.stream(), sharing.getWithheldList().stream()).toList(),
          limited || sharing.getInputReadersCount() > 0,
          part.getOwner().isEmpty() ? owner : part.getOwner());
    }
  }

  private final Namespace names;
  private final Kept snapshot;
  private final Map<String, ClosedPart> parts = new HashMap<>();
  private final List<String> narrowed = new ArrayList<>();

  /** Release 0.6.0 noted nothing, so any part may have been closed to any other reader. */
  private final boolean unknown;

  ReturningParts(Namespace names, Kept snapshot) {
    this.names = names;
    this.snapshot = snapshot;
    snapshot.fact().getClosed().getPartsList().forEach(part -> parts.put(part.getName(), part));
    unknown =
        snapshot.fact().getDiverged()
            && !snapshot.fact().hasClosed()
            && Clearance.firstFailing(
                    names.spot(snapshot.path()),
                    each ->
                        each.isCommon()
                            || Set.of(snapshot.owner()).containsAll(each.readers().getFirst()))
                != null;
  }

  /** For the snapshot's copy, which has today's rights. Returns a notice, which may be empty. */
  String close(Inode copy) {
    if (unknown || !parts.isEmpty()) {
      var open = new Closed(List.of(), false, snapshot.owner());
      var _ = close(Paths.ROOT, copy, names.find(snapshot.path()), open);
    }
    return narrowed.isEmpty()
        ? ""
        : "Closed to some of the folder's readers, until you share them by name: %s%s."
            .formatted(
                String.join(", ", narrowed.stream().limit(MOST_NAMED).toList()),
                narrowed.size() > MOST_NAMED
                    ? " and " + (narrowed.size() - MOST_NAMED) + " more"
                    : "");
  }

  /** Returns whether anything here had left. */
  private boolean close(String name, Inode copy, @Nullable Inode live, Closed above) {
    ClosedPart part = parts.getOrDefault(name, ClosedPart.getDefaultInstance());
    boolean bothFolders = live != null && live.isFolder() && copy.isFolder();
    boolean gone = !bothFolders && (live == null || !live.isTwinOf(copy));
    if (unknown && gone && !above.limited) {
      var onlyOwner = PrincipalSet.newBuilder().addPrincipals(snapshot.owner());
      part =
          ClosedPart.newBuilder()
              .setOwner(copy.owner)
              .setSharing(Sharing.newBuilder().addInputReaders(onlyOwner))
              .build();
    }
    Closed closed = above.and(part);
    List<String> left = new ArrayList<>();
    for (String child : copy.children().keySet()) {
      copy.edit(
          List.of(child),
          node -> {
            if (close(
                Paths.join(name, child), node, live == null ? null : live.find(child), closed)) {
              left.add(child);
            }
          });
    }
    if (!gone && left.isEmpty()) {
      return false;
    } else if (closed.limited || !closed.withheld.isEmpty()) {
      narrow(name, copy, part.getSharing(), closed);
    }
    return true;
  }

  private void narrow(String name, Inode copy, Sharing then, Closed closed) {
    String path = name.equals(Paths.ROOT) ? snapshot.path() : snapshot.path() + name;
    if (!copy.owner.equals(closed.owner) && !copy.owner.equals(snapshot.owner())) {
      throw new Refused(
          FORBIDDEN,
          "%s now belongs to %s, and what %s has there was private; move it away first"
              .formatted(path, copy.owner, snapshot.readAs()));
    }
    Sharing now = copy.sharing();
    Sharing present =
        name.equals(Paths.ROOT) ? Arrival.closuresAbove(path, names) : Sharing.getDefaultInstance();
    Sharing.Builder next =
        Sharings.withholding(
                now, Sharings.without(then.getWithheldList(), present.getWithheldList()))
            .clearGrants();
    // A grant that is newer than the part was meant for what has had its name since.
    for (Grant grant : now.getGrantsList()) {
      if (then.getGrantsList().contains(grant)) {
        next.addGrants(grant);
      } else if (!closed.withheld.contains(grant.getPrincipal())) {
        next.addGrants(grant.toBuilder().setLimited(grant.getLimited() || closed.limited));
      }
    }
    copy.setSharing(
        Sharings.withLimits(
            next.build(),
            Sharings.fewest(
                Stream.concat(
                        now.getInputReadersList().stream(),
                        Sharings.without(then.getInputReadersList(), present.getInputReadersList())
                            .stream())
                    .map(PrincipalSet::getPrincipalsList))));
    if (!copy.sharing().equals(now)) {
      narrowed.add(path);
    }
  }
}
