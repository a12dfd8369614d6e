package org.deskfarm.core.quorum.recovery;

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
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Lineage;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/**
 * What the peers have told an administrator, and what to recover from.
 *
 * @param leader set if the coordinator works, so that there is nothing to recover
 * @param sources in Raft's order, the latest first
 * @param seen the newest commits that those who answered have seen
 * @param holdings what each peer that answered said, by its name
 * @param allAnswered no peer that anyone has heard of was silent
 * @param desktops those that answered, may hold a seat and can write to their disks
 * @param silentHolders seats, standbys and keepers that did not answer, and may hold more
 * @param officeRelease the one that the office last switched to, or empty
 */
public record Survey(
    @Nullable String leader,
    List<Source> sources,
    List<Position> seen,
    SortedMap<String, Holdings> holdings,
    boolean allAnswered,
    List<Contact> desktops,
    List<String> silentHolders,
    String officeRelease) {

  /**
   * The newest state of the catalogue that a peer holds.
   *
   * @param sealed it is a sealed copy, not a seat's or standby's log
   * @param lineage the head's, as far back as any log that answered can tell it
   */
  public record Source(Contact peer, CopyHead head, boolean sealed, Lineage lineage) {
    public Source(Contact peer, CopyHead head, boolean sealed) {
      this(peer, head, sealed, head.getLineage());
    }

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
      return Lineages.holds(head.toBuilder().setLineage(lineage).build(), commit);
    }
  }

  /** {@code contacts} are of all who were asked, and {@code seating} is the newest known. */
  public static Survey of(
      Map<String, Holdings> answers, Map<String, Contact> contacts, Seating seating) {
    List<Source> sources = new ArrayList<>();
    List<Contact> desktops = new ArrayList<>();
    List<Position> seen = new ArrayList<>(List.of(seating.getSeen()));
    List<Lineage> logs = answers.values().stream().map(held -> held.getLog().getLineage()).toList();
    answers.forEach(
        (name, held) -> {
          Contact peer = requireNonNull(contacts.get(name));
          seen.add(held.getSeen());
          if (held.getMayHoldSeat() && isOfThisRelease(held)) {
            desktops.add(peer);
          }
          if (held.hasLog()) {
            sources.add(new Source(peer, held.getLog(), false));
          }
          if (held.hasCopy()) {
            Lineage lineage = Lineages.restore(held.getCopy().getLineage(), logs);
            sources.add(new Source(peer, held.getCopy(), true, lineage));
          }
        });
    sources.sort(
        Comparator.comparing((Source source) -> source.head().getPosition(), Positions.ORDER)
            .thenComparing(source -> !source.sealed())
            .reversed());
    List<String> silent =
        holdersIn(seating)
            .map(Contact::getName)
            .filter(name -> !answers.containsKey(name))
            .toList();
    return new Survey(
        workingLeader(answers, sources),
        sources,
        seen,
        new TreeMap<>(answers),
        seating.getSeatsCount() > 0
            && silent.isEmpty()
            && answers.keySet().containsAll(contacts.keySet()),
        desktops,
        silent,
        seating.getLastSwitch().getRelease());
  }

  static Stream<Contact> holdersIn(Seating seating) {
    return Stream.of(seating.getSeatsList(), seating.getStandbysList(), seating.getKeepersList())
        .flatMap(List::stream);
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

  public int answers() {
    return holdings.size();
  }

  /** The peers that could not read all that they hold. */
  public List<String> unreadable() {
    return holdings.keySet().stream().filter(name -> heldBy(name).getUnreadable()).toList();
  }

  /** For each peer that was twice stopped in an entry of its log, that entry's index. */
  public SortedMap<String, Long> fatalEntries() {
    SortedMap<String, Long> entries = new TreeMap<>();
    holdings.forEach((name, held) -> entries.put(name, held.getFatalEntry()));
    entries.values().removeIf(index -> index == 0);
    return entries;
  }

  /** The source that has every other's changes. There is none if the histories differ. */
  public Optional<Source> best() {
    List<Position> commits = sources.stream().map(Source::committed).distinct().toList();
    List<Source> complete =
        sources.stream().filter(source -> commits.stream().allMatch(source::holds)).toList();
    return complete.stream()
        .filter(source -> complete.stream().allMatch(source::covers))
        .max(Comparator.comparing(source -> founder(source).isPresent()));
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
        holdings,
        allAnswered,
        desktops,
        silentHolders,
        officeRelease);
  }

  /** Whether someone has seen a client's change that this source lacks. */
  public boolean lacksCommits(Source source) {
    boolean byLeader =
        holdings.values().stream().anyMatch(Holdings::getContradicted)
            && sources.stream().allMatch(other -> other.covers(source));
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

  /** Whether a new epoch from this source can be without this entry and all after it. */
  public boolean canOmit(long index, Source source) {
    long fixed =
        source.sealed()
            ? source.head().getPosition().getIndex()
            : heldBy(source.peer().getName()).getSnapshotIndex();
    return fixed < index;
  }

  /** Whether it is a log that somebody has put in the place of the one that its peer wrote. */
  public boolean wasPutBack(Source source) {
    return !source.sealed() && heldBy(source.peer().getName()).getLogPutBack();
  }

  /** Who can begin a new epoch from this source. A log can't leave its peer. */
  public Optional<Contact> founder(Source source) {
    Optional<Contact> holder = Optional.of(source.peer()).filter(desktops::contains);
    if (!source.sealed()) {
      return holder;
    }
    return holder.or(() -> desktops.stream().findFirst());
  }

  /** Those that answered, but can't begin an epoch that this release could work with. */
  public List<String> ofOtherReleases() {
    return holdings.keySet().stream().filter(peer -> !isOfThisRelease(heldBy(peer))).toList();
  }

  /** Whether this release has handed the office over, so that its recovery would call that off. */
  public boolean awaitsLaterRelease() {
    return Releases.isAfter(officeRelease, Releases.own().getVersion());
  }

  /** The release that must do the recovery instead: one that has taken over, or that all run. */
  public Optional<String> rightfulRelease() {
    boolean noneOfOurs = ofOtherReleases().size() == answers();
    return holdings.values().stream()
        .map(Holdings::getRelease)
        .filter(Releases::isVersion)
        .filter(
            theirs ->
                (noneOfOurs || awaitsLaterRelease()) && !Releases.isAfter(officeRelease, theirs))
        .reduce((one, other) -> Releases.isAfter(one, other) ? one : other);
  }

  private static boolean isOfThisRelease(Holdings held) {
    return held.getRelease().equals(Releases.own().getVersion());
  }

  private Holdings heldBy(String peer) {
    return requireNonNull(holdings.get(peer));
  }
}
