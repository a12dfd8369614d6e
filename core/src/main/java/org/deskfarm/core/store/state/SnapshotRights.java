package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.HeldRight;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.RightsReport;
import org.deskfarm.format.wire.SnapshotFact;

/**
 * Who may read a snapshot: its owner, those whom it is shared with by name, and, until anything of
 * it leaves the folder, the readers of all of that. What others own in it keeps their limits.
 */
final class SnapshotRights {
  private final Namespace names;

  SnapshotRights(Namespace names) {
    this.names = names;
  }

  Audience audience(Kept snapshot) {
    return Audience.ofSnapshot(
        snapshot.owner(),
        throughFolder(snapshot),
        snapshot.fact().getGrantsList(),
        limits(snapshot),
        isOwnerPastLimits(snapshot));
  }

  private static boolean isOwnerPastLimits(Kept snapshot) {
    return snapshot.fact().getOwnerCleared()
        || snapshot.fact().getAdmitted().equals(snapshot.owner());
  }

  /** To be called while its files are still in place. */
  void diverge(Kept snapshot) {
    SnapshotFact.Builder fact = snapshot.fact().toBuilder();
    if (isInPlace(snapshot)) {
      fact.setClosed(new SnapshotClosures(names, snapshot).asInFolder());
    }
    names.snapshots.put(
        fact.setDiverged(true).clearReaders().clearLimits().addAllLimits(limits(snapshot)),
        snapshot.node());
  }

  /** Whether it has something of another owner's that not everyone may read. */
  boolean hasLimits(Kept snapshot) {
    return !limits(snapshot).isEmpty();
  }

  /** Whether it has something of another owner's that this principal may not read. */
  boolean isLimitedAgainst(Kept snapshot, String principal) {
    return !Audience.ofSnapshot(
            snapshot.owner(), List.of(), List.of(), limits(snapshot), isOwnerPastLimits(snapshot))
        .includes(names.groups.standingFor(principal));
  }

  /** Takes a principal out of the sets of every snapshot. */
  void narrowAll(String principal) {
    for (Kept each : names.snapshots.overlapping(Paths.ROOT)) {
      SnapshotFact.Builder fact = each.fact().toBuilder().clearReaders().clearLimits();
      fact.addAllReaders(Sharings.narrowed(each.fact().getReadersList(), List.of(principal)));
      fact.addAllLimits(Sharings.narrowed(each.fact().getLimitsList(), List.of(principal)));
      names.snapshots.put(fact, each.node());
    }
  }

  /** Takes away what this principal was given by the snapshots' own names. */
  void revoke(List<Kept> snapshots, String principal) {
    for (Kept each : snapshots) {
      names.snapshots.put(revoked(each.fact(), principal), each.node());
    }
  }

  private static SnapshotFact.Builder revoked(SnapshotFact fact, String principal) {
    SnapshotFact.Builder others =
        fact.toBuilder().clearGrants().addAllGrants(without(fact.getGrantsList(), principal));
    return fact.getAdmitted().equals(principal) ? others.clearAdmitted() : others;
  }

  /** Those that have something of a path, and whose rights this user decides. */
  List<Kept> governed(String path, Clearance clearance) {
    return names.snapshots.overlapping(path).stream()
        .filter(each -> each.hasAnyOf(path) && clearance.governs(each.owner()))
        .toList();
  }

  /** For whoever shared a path. It may be empty. */
  String leftClosed(String path, String principal, Clearance clearance) {
    List<Kept> closed =
        governed(path, clearance).stream()
            .filter(each -> Spellings.within(each.path(), path) && !admits(each, principal))
            .toList();
    return closed.isEmpty()
        ? ""
        : "Snapshots that stay closed to %s, unless you share them by name: %s."
            .formatted(Principals.name(principal), names.snapshots.named(closed, clearance.user));
  }

  /** For whoever took a right away. It may be empty. */
  String leftOpen(List<Kept> snapshots, String principal, Clearance clearance) {
    List<Kept> open = snapshots.stream().filter(each -> admits(each, principal)).toList();
    return open.isEmpty()
        ? ""
        : "%s can still read %s, as %s."
            .formatted(
                Principals.name(principal),
                names.snapshots.named(open, clearance.user),
                open.stream().allMatch(each -> each.owner().equals(principal))
                    ? "the owner"
                    : "one of a group or of everyone");
  }

  /** A change that names the snapshot itself. Returns a notice, which may be empty. */
  String apply(RightsChange change, Kept snapshot, Clearance clearance) {
    requireRead(snapshot, clearance);
    Rights.requireOwner(snapshot.readAs(), snapshot.owner(), clearance);
    String principal = change.getName();
    if (change.getKind() == RightsChange.Kind.SHARE && !change.getWrite()) {
      var grants = new TreeSet<>(without(snapshot.fact().getGrantsList(), principal));
      Rights.requireRoom(snapshot.readAs(), grants.size());
      grants.add(principal);
      SnapshotFact.Builder shared = snapshot.fact().toBuilder().clearGrants().addAllGrants(grants);
      // Nobody else can let its owner in, once the outputs that shut her out have left the folder.
      boolean clears =
          principal.equals(snapshot.owner()) && clearance.user.role() == Identity.Role.ADMIN;
      names.snapshots.put(clears ? shared.setAdmitted(principal) : shared, snapshot.node());
      return !clears && isLimitedAgainst(snapshot, principal)
          ? "%s stays closed to %s: it has another user's files, which that user has not shared so widely."
              .formatted(snapshot.readAs(), Principals.name(principal))
          : "";
    } else if (change.getKind() != RightsChange.Kind.UNSHARE) {
      throw new Refused(
          INVALID, snapshot.readAs() + " is a snapshot, which can only be shared for reading");
    }
    List<PrincipalSet> readers = new ArrayList<>(readersThroughFolder(snapshot));
    if (principal.equals(Principals.EVERYONE)) {
      // Sets that have everyone are not kept, so there is none to take that name from.
      readers.addAll(Sharings.fewest(Stream.of(live(snapshot).audience().readers().getFirst())));
    }
    SnapshotFact.Builder fact =
        revoked(snapshot.fact(), principal)
            .clearReaders()
            .addAllReaders(Sharings.narrowed(readers, List.of(principal)));
    names.snapshots.put(fact, snapshot.node());
    return leftOpen(List.of(new Kept(fact.build(), snapshot.node())), principal, clearance);
  }

  RightsReport.Builder report(Kept snapshot, Clearance clearance) {
    requireRead(snapshot, clearance);
    var report = RightsReport.newBuilder().setOwner(snapshot.owner());
    List<String> named = new ArrayList<>(List.of(snapshot.owner()));
    named.addAll(without(snapshot.fact().getGrantsList(), snapshot.owner()));
    List<PrincipalSet> limits = limits(snapshot);
    for (String each : named) {
      report.addRights(
          held(
              each,
              snapshot.readAs(),
              each.equals(snapshot.owner()) && isOwnerPastLimits(snapshot) ? List.of() : limits));
    }
    List<PrincipalSet> sets = readersThroughFolder(snapshot);
    for (String each :
        sets.isEmpty() ? List.of(Principals.EVERYONE) : sets.getFirst().getPrincipalsList()) {
      if (!named.contains(each)) {
        report.addRights(held(each, snapshot.path(), sets));
      }
    }
    return report;
  }

  private static HeldRight.Builder held(String principal, String path, List<PrincipalSet> sets) {
    HeldRight.Builder right = HeldRight.newBuilder().setPath(path);
    right.getGrantBuilder().setPrincipal(principal);
    sets.stream()
        .filter(set -> !set.getPrincipalsList().contains(principal))
        .forEach(right::addOnly);
    return right;
  }

  private void requireRead(Kept snapshot, Clearance clearance) {
    clearance.requireReadOfSnapshot(
        snapshot.readAs(), new Spot(snapshot.readAs(), snapshot.node(), audience(snapshot)));
  }

  private boolean admits(Kept snapshot, String principal) {
    return audience(snapshot).includes(names.groups.standingFor(principal));
  }

  private List<PrincipalSet> readersThroughFolder(Kept snapshot) {
    return Audience.commonReaders(
        List.of(
            Audience.ofSnapshot(
                snapshot.owner(), throughFolder(snapshot), List.of(), List.of(), true)));
  }

  private List<PrincipalSet> throughFolder(Kept snapshot) {
    if (!isInPlace(snapshot)) {
      return List.of(PrincipalSet.getDefaultInstance());
    }
    List<PrincipalSet> sets = new ArrayList<>(snapshot.fact().getReadersList());
    sets.addAll(Audience.commonReaders(Clearance.audiencesIn(live(snapshot))));
    return sets;
  }

  /** Those that its owner could not lift by sharing the folder. */
  private List<PrincipalSet> limits(Kept snapshot) {
    if (!isInPlace(snapshot)) {
      return snapshot.fact().getLimitsList();
    }
    List<Set<String>> sets = new ArrayList<>();
    addLimits(live(snapshot), snapshot.node(), snapshot.owner(), sets);
    return Sharings.fewest(sets.stream().filter(set -> !set.contains(Principals.EVERYONE)));
  }

  private static void addLimits(Spot live, Inode kept, String owner, List<Set<String>> sets) {
    if (!live.audience().owner().equals(owner)) {
      sets.addAll(
          live.node().sharing().getWithheldCount() > 0
              ? live.audience().readers()
              : live.audience().limits());
    }
    for (String name : live.node().childrenWithOtherRights()) {
      if (kept.children().containsKey(name)) {
        addLimits(live.child(name), kept.child(name), owner, sets);
      }
    }
  }

  private boolean isInPlace(Kept snapshot) {
    return !snapshot.fact().getDiverged()
        && names.find(snapshot.path()) != null
        && live(snapshot).audience().owner().equals(snapshot.owner());
  }

  private Spot live(Kept snapshot) {
    return names.spot(snapshot.path());
  }

  private static List<String> without(List<String> principals, String principal) {
    return Sharings.without(principals, List.of(principal));
  }
}
