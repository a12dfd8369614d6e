package org.deskfarm.core.seats;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Electorate;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Seating;

/** The seats of which a leader needs a majority, and those of them that can't vote now. */
public record QuorumStatus(List<String> seats, List<String> missing) {
  /** The answers so far, from peers that have a sound log. */
  static final class Sheet {
    private final Set<String> seated = new HashSet<>();
    private Electorate newest = Electorate.getDefaultInstance();

    void answered(String peer, Electorate electorate) {
      seated.add(peer);
      if (Positions.before(newest.getEnd(), electorate.getEnd())) {
        newest = electorate;
      }
    }

    /**
     * A change of seats counts once it is in a log, but is published only once it is committed. So
     * the newest log's voters are the seats, unless even that log lacks a known commit.
     */
    QuorumStatus result(Seating published, Position committed) {
      List<String> seats =
          newest.getVotersCount() == 0 || Positions.before(newest.getEnd(), committed)
              ? published.getSeatsList().stream().map(Contact::getName).toList()
              : List.copyOf(newest.getVotersList());
      return new QuorumStatus(
          seats, seats.stream().filter(seat -> !seated.contains(seat)).toList());
    }
  }
}
