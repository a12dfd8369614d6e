package org.deskfarm.core.quorum.log;

import java.util.Comparator;
import org.deskfarm.format.wire.Position;

/** The order of places in the log. */
public final class Positions {
  /** Raft's order of logs: one that ends in a later term is newer, even if it is shorter. */
  public static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::getEpoch)
          .thenComparingInt(Position::getTerm)
          .thenComparingLong(Position::getIndex);

  private Positions() {}

  public static Position of(long epoch, int term, long index) {
    return Position.newBuilder().setEpoch(epoch).setTerm(term).setIndex(index).build();
  }

  /** The last client's change up to this position. */
  public static Position change(Position position) {
    return position.hasChange() ? position.getChange() : position;
  }

  public static boolean before(Position first, Position second) {
    return ORDER.compare(first, second) < 0;
  }
}
