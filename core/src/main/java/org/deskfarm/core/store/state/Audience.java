package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Sharing;

/**
 * Who may read and write a file or folder, as the way down from the top decides.
 *
 * @param owner that of the nearest folder that has one, if it has none itself
 * @param readers a user must be in each of these sets of principals
 * @param frozen it is a snapshot's, and so that of all in it, whatever has become of the files
 */
record Audience(String owner, List<Set<String>> readers, Set<String> writers, boolean frozen) {
  static final Audience TOP = new Audience(Inode.SHARED, List.of(Set.of()), Set.of(), false);

  /** An output's sets are in its tags, and in those of outputs that are made from it. */
  private static final int MOST_SETS = 16;

  private static final int MOST_IN_A_SET = 1_000;

  static Audience ofSnapshot(String owner, List<PrincipalSet> readers, List<String> grants) {
    Set<String> named = amended(grants, List.of(), Set.of(owner));
    return new Audience(
        owner,
        readers.stream().map(set -> amended(set.getPrincipalsList(), List.of(), named)).toList(),
        Set.of(),
        true);
  }

  /** That of a child. Most have the same one, and get this very instance. */
  Audience below(Inode child) {
    String childOwner = child.owner.equals(Inode.SHARED) ? owner : child.owner;
    if (frozen || (!child.hasSharing() && childOwner.equals(owner))) {
      return this;
    }
    Sharing sharing = child.sharing();
    Set<String> reading = new HashSet<>(Set.of(childOwner));
    Set<String> writing = new HashSet<>(reading);
    for (Grant grant : sharing.getGrantsList()) {
      reading.add(grant.getPrincipal());
      if (grant.getWrite()) {
        writing.add(grant.getPrincipal());
      }
    }
    List<Set<String>> sets = new ArrayList<>();
    readers.forEach(set -> sets.add(amended(set, sharing.getWithheldList(), reading)));
    sharing
        .getInputReadersList()
        .forEach(set -> sets.add(amended(set.getPrincipalsList(), List.of(), reading)));
    return new Audience(
        childOwner, sets, amended(writers, sharing.getWithheldList(), writing), false);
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
    List<NavigableSet<String>> smallestFirst =
        audiences.stream()
            .filter(audience -> !audience.isCommon())
            .flatMap(audience -> audience.readers.stream())
            .filter(set -> !set.contains(Principals.EVERYONE))
            .distinct()
            .<NavigableSet<String>>map(TreeSet::new)
            .sorted(
                Comparator.<Set<String>>comparingInt(Set::size)
                    .thenComparing(set -> String.join(" ", set)))
            .toList();
    List<Set<String>> needed = new ArrayList<>();
    for (Set<String> set : smallestFirst) {
      if (needed.stream().anyMatch(set::containsAll)) {
        continue;
      }
      if (needed.size() < MOST_SETS) {
        needed.add(set);
      } else {
        // Like the limit below, this can only leave readers out.
        needed.getLast().retainAll(set);
      }
    }
    return needed.stream()
        .map(set -> set.stream().limit(MOST_IN_A_SET).toList())
        .map(set -> PrincipalSet.newBuilder().addAllPrincipals(set).build())
        .toList();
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
