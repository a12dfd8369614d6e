package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Sharing;

/** Edits of one node's {@link Sharing}, and of the sets of principals that limit an output. */
final class Sharings {
  /** An output's sets are in its tags, and in those of outputs that are made from it. */
  private static final int MOST_SETS = 16;

  private static final int MOST_IN_A_SET = 1_000;

  private Sharings() {}

  static boolean grants(Sharing sharing, String principal) {
    return sharing.getGrantsList().stream()
        .anyMatch(grant -> grant.getPrincipal().equals(principal));
  }

  static Sharing.Builder withoutGrant(Sharing sharing, String principal) {
    return sharing.toBuilder()
        .clearGrants()
        .addAllGrants(grantsBut(sharing.getGrantsList(), principal));
  }

  static List<Grant> grantsBut(List<Grant> grants, String principal) {
    return grants.stream().filter(grant -> !grant.getPrincipal().equals(principal)).toList();
  }

  /** In place of any that its principal has. */
  static Sharing.Builder withGrant(Sharing sharing, Grant grant) {
    Sharing.Builder others = withoutGrant(sharing, grant.getPrincipal());
    long before =
        others.getGrantsList().stream()
            .filter(other -> other.getPrincipal().compareTo(grant.getPrincipal()) < 0)
            .count();
    return others.addGrants((int) before, grant);
  }

  /** Nobody gave these. They stood for the top of the store, which was open before 0.4.0. */
  static Sharing.Builder withoutUpgrades(Sharing sharing) {
    List<Grant> given =
        sharing.getGrantsList().stream().filter(grant -> !grant.getFromUpgrade()).toList();
    return sharing.toBuilder().clearGrants().addAllGrants(given);
  }

  static Sharing.Builder withholding(Sharing sharing, List<String> principals) {
    return sharing.toBuilder().addAllWithheld(without(principals, sharing.getWithheldList()));
  }

  static Sharing.Builder withLimits(Sharing sharing, List<PrincipalSet> limits) {
    return sharing.toBuilder().clearInputReaders().addAllInputReaders(limits);
  }

  static Sharing.Builder widened(Sharing sharing, String principal) {
    Sharing.Builder widened = sharing.toBuilder();
    widened.getInputReadersBuilderList().stream()
        .filter(set -> !set.getPrincipalsList().contains(principal))
        .forEach(set -> set.addPrincipals(principal));
    return widened;
  }

  static Sharing.Builder narrowed(Sharing sharing, String principal) {
    return withLimits(sharing, narrowed(sharing.getInputReadersList(), List.of(principal)));
  }

  static List<PrincipalSet> narrowed(List<PrincipalSet> sets, List<String> principals) {
    return sets.stream().map(set -> setOf(without(set.getPrincipalsList(), principals))).toList();
  }

  static <T> List<T> without(List<T> all, List<T> unwanted) {
    return all.stream().filter(each -> !unwanted.contains(each)).toList();
  }

  /** Sets that a user is in all of only if they are in all of these. */
  static List<PrincipalSet> fewest(Stream<? extends Collection<String>> sets) {
    List<NavigableSet<String>> smallestFirst =
        sets.distinct()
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
    return needed.stream().map(set -> setOf(set.stream().limit(MOST_IN_A_SET).toList())).toList();
  }

  private static PrincipalSet setOf(List<String> principals) {
    return PrincipalSet.newBuilder().addAllPrincipals(principals).build();
  }
}
