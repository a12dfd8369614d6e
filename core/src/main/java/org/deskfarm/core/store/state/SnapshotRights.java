package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.HeldRight;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.RightsReport;
import org.deskfarm.format.wire.SnapshotFact;

/**
 * Who may read a snapshot: its owner, those whom it is shared with by name, and the readers of all
 * of its folder. Once anything of it has left the folder, those last can only become fewer.
 */
final class SnapshotRights {
  private final Namespace names;

  SnapshotRights(Namespace names) {
    this.names = names;
  }

  Audience audience(Kept snapshot) {
    return Audience.ofSnapshot(
        snapshot.owner(), throughFolder(snapshot), snapshot.fact().getGrantsList());
  }

  /** From now on it gains no reader through its folder. */
  void fixReaders(Kept snapshot) {
    names.snapshots.put(withFixedReaders(snapshot), snapshot.node());
  }

  /** Or a right that was taken away could come back, when a closed part leaves the folder. */
  void afterChangeAt(String path) {
    names.snapshots.overlapping(path).stream()
        .filter(each -> each.fact().getDiverged())
        .forEach(this::fixReaders);
  }

  /** Takes away what this principal was given by the snapshots' own names. */
  void revoke(List<Kept> snapshots, String principal) {
    for (Kept each : snapshots) {
      List<String> others = without(each.fact().getGrantsList(), principal);
      names.snapshots.put(each.fact().toBuilder().clearGrants().addAllGrants(others), each.node());
    }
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
            .filter(each -> Paths.within(each.path(), path) && !admits(each, principal))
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
        : "%s can still read %s, as one of a group or of everyone."
            .formatted(Principals.name(principal), names.snapshots.named(open, clearance.user));
  }

  /** A change that names the snapshot itself. Returns a notice, which may be empty. */
  String apply(RightsChange change, Kept snapshot, Clearance clearance) {
    requireRead(snapshot, clearance);
    Rights.requireOwner(snapshot.readAs(), snapshot.owner(), clearance);
    String principal = change.getName();
    var grants = new TreeSet<>(without(snapshot.fact().getGrantsList(), principal));
    if (change.getKind() == RightsChange.Kind.SHARE && !change.getWrite()) {
      Rights.requireRoom(snapshot.readAs(), grants.size());
      grants.add(principal);
      names.snapshots.put(
          snapshot.fact().toBuilder().clearGrants().addAllGrants(grants), snapshot.node());
      return "";
    } else if (change.getKind() != RightsChange.Kind.UNSHARE) {
      throw new Refused(
          INVALID, snapshot.readAs() + " is a snapshot, which can only be shared for reading");
    }
    SnapshotFact.Builder fact = withFixedReaders(snapshot);
    if (principal.equals(Principals.EVERYONE)) {
      // Sets that have everyone are not kept, so there is none to take that name from.
      fact.addReadersBuilder()
          .addAllPrincipals(
              new TreeSet<>(names.spot(snapshot.path()).audience().readers().getFirst()));
    }
    for (PrincipalSet.Builder set : fact.getReadersBuilderList()) {
      List<String> others = without(set.getPrincipalsList(), principal);
      set.clearPrincipals().addAllPrincipals(others);
    }
    names.snapshots.put(fact.clearGrants().addAllGrants(grants), snapshot.node());
    return leftOpen(List.of(new Kept(fact.build(), snapshot.node())), principal, clearance);
  }

  RightsReport.Builder report(Kept snapshot, Clearance clearance) {
    requireRead(snapshot, clearance);
    var report = RightsReport.newBuilder().setOwner(snapshot.owner());
    List<String> named = new ArrayList<>(List.of(snapshot.owner()));
    named.addAll(without(snapshot.fact().getGrantsList(), snapshot.owner()));
    named.forEach(
        each ->
            report
                .addRightsBuilder()
                .setPath(snapshot.readAs())
                .getGrantBuilder()
                .setPrincipal(each));
    List<PrincipalSet> sets = withFixedReaders(snapshot).getReadersList();
    for (String each :
        sets.isEmpty() ? List.of(Principals.EVERYONE) : sets.getFirst().getPrincipalsList()) {
      if (!named.contains(each)) {
        HeldRight.Builder right = report.addRightsBuilder().setPath(snapshot.path());
        right.getGrantBuilder().setPrincipal(each);
        sets.stream()
            .filter(set -> !set.getPrincipalsList().contains(each))
            .forEach(right::addOnly);
      }
    }
    return report;
  }

  private void requireRead(Kept snapshot, Clearance clearance) {
    clearance.requireReadOfSnapshot(
        snapshot.readAs(), new Spot(snapshot.readAs(), snapshot.node(), audience(snapshot)));
  }

  private boolean admits(Kept snapshot, String principal) {
    return audience(snapshot).includes(new Rights(names).standingFor(principal));
  }

  private SnapshotFact.Builder withFixedReaders(Kept snapshot) {
    Audience now = Audience.ofSnapshot(snapshot.owner(), throughFolder(snapshot), List.of());
    return snapshot.fact().toBuilder()
        .setDiverged(true)
        .clearReaders()
        .addAllReaders(Audience.commonReaders(List.of(now)));
  }

  /** Nobody reads it so unless its owner has something at its path. */
  private List<PrincipalSet> throughFolder(Kept snapshot) {
    Spot live = names.spot(snapshot.path());
    boolean inPlace =
        live.path().equals(snapshot.path()) && live.audience().owner().equals(snapshot.owner());
    List<PrincipalSet> sets = new ArrayList<>(snapshot.fact().getReadersList());
    sets.addAll(
        inPlace
            ? Audience.commonReaders(Clearance.audiencesIn(live))
            : List.of(PrincipalSet.getDefaultInstance()));
    return sets;
  }

  private static List<String> without(Collection<String> principals, String principal) {
    return principals.stream().filter(each -> !each.equals(principal)).toList();
  }
}
