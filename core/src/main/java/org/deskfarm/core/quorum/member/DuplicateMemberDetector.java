package org.deskfarm.core.quorum.member;

import java.util.HashMap;
import java.util.Map;
import org.deskfarm.format.wire.Member;

/**
 * Tells a leader whether two processes run as one member, or one has only followed the other. How
 * lately the first was heard proves nothing: messages wait, and a sleeper's clock may stand still.
 */
final class DuplicateMemberDetector {
  private record Rival(Member member, long boot) {}

  private final Beats beats;
  private final FollowerProgress followers;

  /** The number of the first beat that was sent after each had been turned away. */
  private final Map<Rival, Long> nextBeats = new HashMap<>();

  DuplicateMemberDetector(Beats beats, FollowerProgress followers) {
    this.beats = beats;
    this.followers = followers;
  }

  /** For a process that is turned away: whether the other has answered since it first was. */
  boolean runsBeside(Member member, long boot) {
    long beat = nextBeats.computeIfAbsent(new Rival(member, boot), _ -> beats.last() + 1);
    return followers.answers(member, beat);
  }
}
