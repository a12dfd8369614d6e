package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Sharing;

/**
 * Who may read and write a file or folder, as the way down from the top decides.
 *
 * @param owner that of the nearest folder that has one, if it has none itself
 * @param hosts the owners on the way down, but for {@linkplain #isGuest guests}
 * @param readers a user must be in each of these sets of principals. The first is the folders', and
 *     the others are outputs' limits
 * @param frozen it is a snapshot's, and so that of all in it, whatever has become of the files
 */
record Audience(
    String owner,
    List<String> hosts,
    List<Set<String>> readers,
    Set<String> writers,
    boolean frozen) {
  static final Audience TOP =
      new Audience(Inode.SHARED, List.of(Inode.SHARED), List.of(Set.of()), Set.of(), false);

  /** Its grants count in place of {@code readers}, but not of {@code limits}. */
  static Audience ofSnapshot(
      String owner,
      List<PrincipalSet> readers,
      List<String> grants,
      List<PrincipalSet> limits,
      boolean ownerCleared) {
    Set<String> named = amended(grants, List.of(), Set.of(owner));
    List<Set<String>> sets = new ArrayList<>();
    readers.forEach(set -> sets.add(amended(set.getPrincipalsList(), List.of(), named)));
    Set<String> cleared = ownerCleared ? Set.of(owner) : Set.of();
    limits.forEach(set -> sets.add(amended(set.getPrincipalsList(), List.of(), cleared)));
    return new Audience(owner, List.of(owner), sets, Set.of(), true);
  }

  /** That of a child. Most have the same one, and get this very instance. */
  Audience below(Inode child) {
    String childOwner = child.owner.equals(Inode.SHARED) ? owner : child.owner;
    if (frozen || (!child.hasSharing() && childOwner.equals(owner))) {
      return this;
    }
    Sharing sharing = child.sharing();
    List<String> withheld = sharing.getWithheldList();
    Set<String> pastLimits = granted(childOwner, sharing, grant -> !grant.getLimited());
    List<Set<String>> sets = new ArrayList<>();
    sets.add(amended(readers.getFirst(), withheld, granted(childOwner, sharing, _ -> true)));
    limits().forEach(set -> sets.add(amended(set, withheld, pastLimits)));
    sharing
        .getInputReadersList()
        .forEach(set -> sets.add(amended(set.getPrincipalsList(), List.of(), pastLimits)));
    boolean foreign = !childOwner.equals(host());
    if (foreign
        && !isCommon()
        && !sharing.getGivenIn().equals(host())
        && (isGuest() || child.isOutput())) {
      return new Audience(childOwner, hosts, sets, writers, false);
    }
    return new Audience(
        childOwner,
        foreign ? Stream.concat(hosts.stream(), Stream.of(childOwner)).toList() : hosts,
        sets,
        amended(writers, withheld, granted(childOwner, sharing, Grant::getWrite)),
        false);
  }

  /** Who decides who writes here. */
  String host() {
    return hosts.getLast();
  }

  /** Whether it is one user's output in another's folder. Its owner decides only who reads it. */
  boolean isGuest() {
    return !owner.equals(host());
  }

  List<Set<String>> limits() {
    return readers.stream().skip(1).toList();
  }

  /** Whether it is the top, or a folder there that is nobody's. Anyone may add to those. */
  boolean isCommon() {
    return owner.equals(Inode.SHARED);
  }

  boolean includes(Set<String> principals) {
    return readers.stream().noneMatch(set -> Collections.disjoint(set, principals));
  }

  /** Whether it gives nobody a right that the other doesn't, whoever may be in the groups. */
  boolean isWithin(Audience other) {
    return covers(other.writers, writers) && readsNoMoreThan(other);
  }

  boolean readsNoMoreThan(Audience other) {
    return other.readers.stream()
        .allMatch(wide -> readers.stream().anyMatch(set -> covers(wide, set)));
  }

  /** Those who are in all these audiences, as {@code Sharing.input_readers} has them. */
  static List<PrincipalSet> commonReaders(Collection<Audience> audiences) {
    return Sharings.fewest(
        audiences.stream()
            .filter(audience -> !audience.isCommon())
            .flatMap(audience -> audience.readers.stream())
            .filter(set -> !set.contains(Principals.EVERYONE)));
  }

  private static Set<String> granted(String owner, Sharing sharing, Predicate<Grant> counts) {
    return Stream.concat(
            Stream.of(owner),
            sharing.getGrantsList().stream().filter(counts).map(Grant::getPrincipal))
        .collect(Collectors.toSet());
  }

  private static boolean covers(Set<String> wide, Set<String> narrow) {
    return wide.contains(Principals.EVERYONE) || wide.containsAll(narrow);
  }

  private static Set<String> amended(
      Collection<String> inherited, List<String> withheld, Set<String> granted) {
    Set<String> principals = new HashSet<>(inherited);
    withheld.forEach(principals::remove);
    principals.addAll(granted);
    principals.remove(Inode.SHARED);
    return principals;
  }
}
