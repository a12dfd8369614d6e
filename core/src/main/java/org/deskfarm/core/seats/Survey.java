package org.deskfarm.core.seats;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/**
 * What the peers have told an administrator, and what to recover from.
 *
 * @param leader set if the coordinator works, so that there is nothing to recover
 * @param sources in Raft's order, the latest first
 * @param seen the newest commits that those who answered have seen
 * @param contradicted a leader has met someone who has seen a commit that it lacks
 * @param allAnswered no peer that anyone has heard of was silent
 * @param desktops those that answered, may hold a seat and can write to their disks
 * @param silentHolders seats, standbys and keepers that did not answer, and may hold more
 * @param unreadable peers that could not read all that they hold
 * @param fatalEntries for each peer that has twice died of an entry of its log, that entry's index
 */
public record Survey(
    @Nullable String leader,
    List<Source> sources,
    List<Position> seen,
    boolean contradicted,
    int answers,
    boolean allAnswered,
    List<Contact> desktops,
    List<String> silentHolders,
    List<String> unreadable,
    SortedMap<String, Long> fatalEntries) {
  /**
   * The newest state of the catalogue that a peer holds.
   *
   * @param sealed it is a sealed copy, not a seat's or standby's log
   */
  public record Source(Contact peer, CopyHead head, boolean sealed) {
    /** Whether it has all the clients' changes that the other has, be they committed or not. */
    public boolean covers(Source other) {
      return holds(other.lastChange());
    }

    /** See {@link Survey#blank}. */
    public boolean isBlank() {
      return !head.hasPosition();
    }

    Position lastChange() {
      return Positions.change(head.getPosition());
    }

    private Position committed() {
      return head.hasCommitted() && !sealed ? head.getCommitted() : lastChange();
    }

    private boolean holds(Position commit) {
      return Lineages.holds(head, commit);
    }
  }

  static Survey of(
      Map<String, Holdings> answers, Map<String, Contact> contacts, Directory directory) {
    List<Source> sources = new ArrayList<>();
    List<Contact> desktops = new ArrayList<>();
    List<String> unreadable = new ArrayList<>();
    SortedMap<String, Long> fatalEntries = new TreeMap<>();
    List<Position> seen = new ArrayList<>(List.of(directory.seen()));
    answers.forEach(
        (name, held) -> {
          Contact peer = requireNonNull(contacts.get(name));
          seen.add(held.getSeen());
          if (held.getMayHoldSeat()) {
            desktops.add(peer);
          }
          if (held.getUnreadable()) {
            unreadable.add(name);
          }
          if (held.getFatalEntry() != 0) {
            fatalEntries.put(name, held.getFatalEntry());
          }
          if (held.hasLog()) {
            sources.add(new Source(peer, held.getLog(), false));
          }
          if (held.hasCopy()) {
            sources.add(new Source(peer, held.getCopy(), true));
          }
        });
    sources.sort(
        Comparator.comparing((Source source) -> source.head().getPosition(), Positions.ORDER)
            .thenComparing(source -> !source.sealed())
            .reversed());
    Seating seating = directory.seating();
    List<String> silent =
        Stream.of(seating.getSeatsList(), seating.getStandbysList(), seating.getKeepersList())
            .flatMap(List::stream)
            .map(Contact::getName)
            .filter(name -> !answers.containsKey(name))
            .toList();
    return new Survey(
        workingLeader(answers, sources),
        sources,
        seen,
        answers.values().stream().anyMatch(Holdings::getContradicted),
        answers.size(),
        seating.getSeatsCount() > 0
            && silent.isEmpty()
            && answers.keySet().containsAll(contacts.keySet()),
        desktops,
        silent,
        unreadable,
        fatalEntries);
  }

  /**
   * The leader need not answer itself: the administrator may be the only one who can't reach it.
   */
  private static @Nullable String workingLeader(
      Map<String, Holdings> answers, List<Source> sources) {
    for (var answer : answers.entrySet()) {
      Holdings held = answer.getValue();
      String leader = held.getLeading() ? answer.getKey() : held.getLeader();
      Holdings own = answers.get(leader);
      if (!leader.isEmpty()
          && (own == null || (own.getLeading() && !own.getContradicted()))
          && sources.stream()
              .noneMatch(source -> Lineages.lacks(held.getLineage(), source.committed()))) {
        return leader;
      }
    }
    return null;
  }

  /** The source that has every other's changes. There is none if the histories differ. */
  public Optional<Source> best() {
    List<Position> commits = sources.stream().map(Source::committed).distinct().toList();
    List<Source> complete =
        sources.stream().filter(source -> commits.stream().allMatch(source::holds)).toList();
    return complete.stream()
        .filter(source -> complete.stream().allMatch(source::covers))
        .min(Comparator.comparing(source -> founder(source).isEmpty()));
  }

  /** An empty catalogue, for when no other is left. It stands for a sealed copy. */
  public Optional<Source> blank() {
    return desktops.stream()
        .findFirst()
        .map(desktop -> new Source(desktop, CopyHead.getDefaultInstance(), true));
  }

  /** One source for each history that has changes of its own. */
  public List<Source> branches() {
    List<Source> tips = new ArrayList<>();
    for (Source source : sources) {
      if (tips.stream().noneMatch(tip -> tip.covers(source))) {
        tips.removeIf(source::covers);
        tips.add(source);
      }
    }
    return tips;
  }

  /** As if only these sources had been found. */
  public Survey only(Predicate<Source> wanted) {
    return new Survey(
        leader,
        sources.stream().filter(wanted).toList(),
        seen,
        contradicted,
        answers,
        allAnswered,
        desktops,
        silentHolders,
        unreadable,
        fatalEntries);
  }

  /** Whether someone has seen a client's change that this source lacks. */
  public boolean lacksCommits(Source source) {
    boolean byLeader = contradicted && sources.stream().allMatch(other -> other.covers(source));
    return byLeader || !commits().allMatch(source::holds);
  }

  /** Whether someone has seen a client's change committed at or after this index. */
  public boolean committedFrom(long index, Source source) {
    return commits()
        .anyMatch(
            commit ->
                commit.getEpoch() == source.head().getPosition().getEpoch()
                    && commit.getIndex() >= index);
  }

  private Stream<Position> commits() {
    return Stream.concat(
        seen.stream().map(Positions::change), sources.stream().map(Source::committed));
  }

  /** Who can begin a new epoch from this source. */
  public Optional<Contact> founder(Source source) {
    return desktops.contains(source.peer())
        ? Optional.of(source.peer())
        : desktops.stream().filter(_ -> source.sealed()).findFirst();
  }
}
