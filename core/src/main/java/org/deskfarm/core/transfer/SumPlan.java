package org.deskfarm.core.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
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
  private SumPlan() {}

  /**
   * Whom to ask for what. A holder on this floor is told of no other holders, and the one that
   * speaks for another floor or site only of those there, so requests go at most three deep.
   *
   * @param terms of different objects, each with a holder other than this peer
   */
  public static Map<Contact, List<Term>> shares(PeerChooser peers, Collection<Term> terms) {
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
    peers
        .cover(choices)
        .forEach(
            (holder, objects) -> {
              String floor = holder.getFloor();
              boolean near = floor.equals(peers.floor());
              String place = Floors.sameSite(floor, peers.floor()) ? floor : Floors.sitePath(floor);
              Contact asked = near ? holder : speakers.computeIfAbsent(place, _ -> holder);
              List<Term> share = shares.computeIfAbsent(asked, _ -> new ArrayList<>());
              for (long id : objects) {
                Term term = Objects.requireNonNull(byObject.get(id));
                share.add(keeping(term, each -> !near && each.getFloor().equals(floor)));
              }
            });
    return shares;
  }

  /** What to try after a failure. If it is the same recipe, nothing is left to try. */
  public static Recipe after(HolderFailure failure, Recipe recipe) {
    Recipe.Builder remaining = Recipe.newBuilder();
    for (Term term : recipe.getTermsList()) {
      boolean affected =
          failure.getObject() == 0 || failure.getObject() == term.getObject().getId();
      remaining.addTerms(affected ? without(failure.getPeer(), term) : term);
    }
    return remaining.build();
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
