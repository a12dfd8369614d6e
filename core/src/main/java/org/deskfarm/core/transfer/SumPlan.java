package org.deskfarm.core.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;

/**
 * Decides who adds up which terms of a recipe. Each holder adds up its own, and each other floor or
 * site its holders' sums, so that one object's worth of bytes crosses from it however many terms it
 * has.
 */
public final class SumPlan {
  /** A reader that would have over twice as many streams from its own floor has only these. */
  private static final int BRANCHES = 5;

  private SumPlan() {}

  /**
   * Whom to ask for what. One that speaks for others is told only of those, so requests end.
   *
   * @param terms of different objects, each with a holder other than this peer
   * @param branching whether a few holders may speak for this floor's too. As many bytes move, but
   *     not all through one port, so the sum ends sooner and fewer of its sources leave meanwhile
   */
  public static Map<Contact, List<Term>> shares(
      PeerChooser peers, Collection<Term> terms, boolean branching) {
    Map<Long, Term> byObject = new HashMap<>();
    Map<Long, List<Contact>> choices = new LinkedHashMap<>();
    for (Term term : terms) {
      Term trusted = keeping(term, holder -> !peers.suspects.contains(holder.getName()));
      Term best = trusted.getHoldersCount() > 0 ? trusted : term;
      byObject.put(term.getObject().getId(), best);
      choices.put(term.getObject().getId(), choices(best, peers.floor()));
    }
    Map<Contact, List<Term>> shares = new LinkedHashMap<>();
    Map<String, Contact> speakers = new HashMap<>();
    Map<Contact, List<Long>> cover = peers.cover(choices);
    Predicate<Contact> near = holder -> holder.getFloor().equals(peers.floor());
    Map<Contact, Contact> nearSpeakers =
        branching ? branches(peers, cover.keySet().stream().filter(near).toList()) : Map.of();
    cover.forEach(
        (holder, objects) -> {
          String floor = holder.getFloor();
          String place = Floors.sameSite(floor, peers.floor()) ? floor : Floors.sitePath(floor);
          Contact asked =
              near.test(holder)
                  ? nearSpeakers.getOrDefault(holder, holder)
                  : speakers.computeIfAbsent(place, _ -> holder);
          Predicate<Contact> told =
              near.test(holder)
                  ? each -> each.equals(holder) && !each.equals(asked)
                  : each -> each.getFloor().equals(floor);
          List<Term> share = shares.computeIfAbsent(asked, _ -> new ArrayList<>());
          for (long id : objects) {
            share.add(keeping(Objects.requireNonNull(byObject.get(id)), told));
          }
        });
    return shares;
  }

  /**
   * Who speaks for each holder. A sum that is resumed keeps its branches, and their connections.
   */
  private static Map<Contact, Contact> branches(PeerChooser peers, List<Contact> holders) {
    Map<Contact, Contact> speakers = new HashMap<>();
    if (holders.size() > 2 * BRANCHES) {
      Map<Integer, Contact> byBranch = new HashMap<>();
      for (Contact holder :
          holders.stream().sorted(Comparator.comparingLong(peers::lot)).toList()) {
        int branch = Math.floorMod(peers.lot(holder), BRANCHES);
        speakers.put(holder, byBranch.computeIfAbsent(branch, _ -> holder));
      }
    }
    return speakers;
  }

  /** What to try after a failure. If it is the same recipe, nothing is left to try. */
  public static Recipe after(HolderFailure failure, Recipe recipe) {
    UnaryOperator<Term> remaining =
        term ->
            failure.getObject() == 0 || failure.getObject() == term.getObject().getId()
                ? without(failure.getPeer(), term)
                : term;
    return Recipe.newBuilder()
        .addAllTerms(recipe.getTermsList().stream().map(remaining).toList())
        .addAllSpares(recipe.getSparesList().stream().map(remaining).toList())
        .setBlock(recipe.getBlock())
        .build();
  }

  /** Of a recipe with spares: every block that may be asked for, as it is. */
  public static List<Term> runners(Recipe recipe) {
    return Stream.concat(recipe.getTermsList().stream(), recipe.getSparesList().stream())
        .map(term -> term.toBuilder().setCoefficient(1).build())
        .toList();
  }

  /** What to multiply the first of those {@link #runners} by. */
  public static int[] coefficients(Recipe recipe, List<Term> first) {
    return ReedSolomon.coefficients(
        first.stream().mapToInt(Term::getBlock).toArray(), recipe.getBlock());
  }

  public static Term without(String peer, Term term) {
    return keeping(term, holder -> !holder.getName().equals(peer));
  }

  /** The leader lists first the other floor that it has booked, and each floor costs a stream. */
  private static List<Contact> choices(Term term, String floor) {
    List<String> floors = List.of(floor, term.getHolders(0).getFloor());
    return keeping(term, holder -> floors.contains(holder.getFloor())).getHoldersList();
  }

  private static Term keeping(Term term, Predicate<Contact> wanted) {
    List<Contact> kept = term.getHoldersList().stream().filter(wanted).toList();
    return kept.size() == term.getHoldersCount()
        ? term
        : term.toBuilder().clearHolders().addAllHolders(kept).build();
  }
}
