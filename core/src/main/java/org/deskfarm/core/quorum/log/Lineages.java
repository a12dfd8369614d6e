package org.deskfarm.core.quorum.log;

import java.util.List;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Lineage;
import org.deskfarm.format.wire.Position;

/**
 * Which history holds what. Seats that are restored from old disks begin a second branch, and then
 * a later term no longer means more of the same history.
 */
public final class Lineages {
  private static final int REIGNS_TOLD = 16;

  private Lineages() {}

  public static Lineage of(long epoch, List<Position> reigns) {
    return Lineage.newBuilder().setEpoch(epoch).addAllReigns(reigns).build();
  }

  /** Short enough for every beat. */
  public static Lineage abridge(Lineage whole) {
    int count = whole.getReignsCount();
    return count <= REIGNS_TOLD
        ? whole
        : whole.toBuilder()
            .clearReigns()
            .addAllReigns(whole.getReignsList().subList(count - REIGNS_TOLD, count))
            .setAbridged(true)
            .build();
  }

  /** With the earlier reigns put back, if one of these others has its first. */
  public static Lineage restore(Lineage told, List<Lineage> others) {
    for (Lineage other : others) {
      int first = isAbridged(told) ? other.getReignsList().indexOf(told.getReigns(0)) : -1;
      if (first > 0) {
        return other.toBuilder()
            .clearReigns()
            .addAllReigns(other.getReignsList().subList(0, first))
            .addAllReigns(told.getReignsList())
            .build();
      }
    }
    return told;
  }

  /** Whether it takes the whole lineage to say if the history has this commit. */
  public static boolean stopsShortOf(Lineage told, Position commit) {
    return isAbridged(told)
        && commit.getEpoch() == told.getEpoch()
        && commit.getIndex() > 0
        && commit.getIndex() < told.getReigns(0).getIndex();
  }

  /** Whether one leader told both, at whatever length. */
  public static boolean endAlike(Lineage one, Lineage other) {
    return (one.getReignsCount() == 0 || other.getReignsCount() == 0)
        ? one.equals(other)
        : one.getReignsList().getLast().equals(other.getReignsList().getLast());
  }

  /** Whether this history has the commit, or has superseded its epoch. */
  public static boolean includes(Lineage lineage, Position commit) {
    return commit.getEpoch() == lineage.getEpoch()
        ? includes(lineage.getReignsList(), commit)
        : commit.getEpoch() < lineage.getEpoch();
  }

  /** A commit from before all these reigns is too old to check, and is let pass. */
  public static boolean includes(List<Position> reigns, Position commit) {
    for (Position start : reigns.reversed()) {
      if (start.getIndex() <= commit.getIndex()) {
        return commit.getReign() == 0
            ? start.getTerm() == commit.getTerm()
            : start.getReign() == commit.getReign();
      }
    }
    return reigns.isEmpty() || commit.getTerm() < reigns.getFirst().getTerm();
  }

  /**
   * Whether a history of the commit's own epoch is without it. An older release tells no lineage.
   */
  public static boolean lacks(Lineage lineage, Position commit) {
    return lineage.getEpoch() == commit.getEpoch() && !includes(lineage, commit);
  }

  /** Whether it lacks the commit although its leader came no earlier, which Raft never allows. */
  public static boolean partsFrom(Lineage lineage, Position commit) {
    return lacks(lineage, commit) && term(lineage) >= commit.getTerm();
  }

  /** Whether a log or copy holds the commit. */
  public static boolean holds(CopyHead head, Position commit) {
    Position end = head.getPosition();
    // A leader of an older release passes on the last lineage that it found in a label.
    if (commit.getEpoch() != end.getEpoch() || term(head.getLineage()) < end.getTerm()) {
      return !Positions.before(end, commit);
    }
    return commit.getIndex() <= end.getIndex() && includes(head.getLineage(), commit);
  }

  private static boolean isAbridged(Lineage lineage) {
    return lineage.getAbridged() && lineage.getReignsCount() > 0;
  }

  private static int term(Lineage lineage) {
    return lineage.getReignsCount() == 0 ? 0 : lineage.getReignsList().getLast().getTerm();
  }
}
