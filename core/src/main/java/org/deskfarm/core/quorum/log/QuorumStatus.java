package org.deskfarm.core.quorum.log;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Electorate;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.format.wire.Seating;

/**
 * The seats of which a leader needs a majority, and those of them that can't vote now.
 *
 * @param reasons for each peer that runs and has a log, but doesn't help to make a majority, why
 * @param release the one that the office is known to run, or empty, as after a stop
 * @param leader the one that a majority follows, though it may not answer; or empty
 */
public record QuorumStatus(
    List<String> seats,
    List<String> missing,
    SortedMap<String, String> reasons,
    String release,
    String leader) {
  private static final String FORKED =
      "it follows another history than this profile has seen, as after a restore from backups."
          + " Switch on every seat, and if that does not help, run `deskfarm admin recover`";

  private static final String BEHIND =
      "its log lacks a commit that has been seen. Switch on every seat. If that does not help, as"
          + " after a restore from backups, run `deskfarm admin recover`";

  /** The answers so far. */
  public static final class Sheet {
    private final Set<String> seated = new HashSet<>();
    private final SortedMap<String, String> reasons = new TreeMap<>();
    private final Map<String, String> followed = new HashMap<>();
    private Electorate newest = Electorate.getDefaultInstance();
    private Position awaited = Position.getDefaultInstance();

    public void answered(String peer, Seating answer, boolean forked) {
      if (!answer.getAbstention().isEmpty()) {
        reasons.put(peer, answer.getAbstention());
      } else if (answer.getSeated()) {
        seated.add(peer);
        reasons.compute(peer, (_, _) -> forked ? FORKED : null);
        followed.put(peer, answer.getFollowed());
      }
      if (Positions.before(newest.getEnd(), answer.getElectorate().getEnd())) {
        newest = answer.getElectorate();
      }
      if (Positions.before(awaited, answer.getElectorate().getAwaited())) {
        awaited = answer.getElectorate().getAwaited();
      }
    }

    /**
     * A change of seats counts once it is in a log, but is published only once it is committed. So
     * the newest log's voters are the seats, unless even that log lacks a known commit.
     */
    public QuorumStatus result(Seating published, Position committed, ReleaseSwitch last) {
      boolean behind =
          newest.getVotersCount() > 0
              && (Positions.before(newest.getEnd(), committed)
                  || Positions.before(newest.getEnd(), awaited));
      List<String> seats =
          newest.getVotersCount() == 0 || behind
              ? published.getSeatsList().stream().map(Contact::getName).toList()
              : List.copyOf(newest.getVotersList());
      // With a seat missing, that is the likelier cause, and is named.
      if (behind && seated.containsAll(seats)) {
        seats.forEach(seat -> reasons.putIfAbsent(seat, BEHIND));
      }
      String leader = seats.stream().filter(seat -> isFollowed(seat, seats)).findAny().orElse("");
      return new QuorumStatus(
          seats,
          seats.stream().filter(seat -> !seated.contains(seat) && !seat.equals(leader)).toList(),
          reasons,
          last.getOrLater() ? "" : last.getRelease(),
          leader);
    }

    /** A leader that is too busy to answer follows itself. */
    private boolean isFollowed(String leader, List<String> seats) {
      List<String> followers =
          seats.stream()
              .filter(seat -> !reasons.containsKey(seat))
              .filter(seat -> leader.equals(followed.getOrDefault(seat, seat)))
              .toList();
      return followers.contains(leader)
          && 2 * followers.size() > seats.size()
          && followers.stream().anyMatch(followed::containsKey);
    }
  }
}
