package org.deskfarm.core.store.placement;

import java.util.List;
import org.deskfarm.core.env.Loop;

/**
 * The room that each disk keeps free for puts and jobs. Parity and extra copies are not written to
 * it, and {@code Evictor} removes them as other data uses it up.
 */
public final class Headroom {
  /** Of a disk: eviction starts below the first share, and optional writes stop at the second. */
  private static final double LOW_WATERMARK = 0.10;

  private static final double HIGH_WATERMARK = 0.15;

  /** For this long after a write was refused, each disk makes room for one of its size. */
  private static final long REFUSAL_MILLIS = 60_000;

  private final Loop loop;
  private long refusedSize;
  private long refusedUntil = Long.MIN_VALUE;
  private long exhaustedUntil = Long.MIN_VALUE;

  Headroom(Loop loop) {
    this.loop = loop;
  }

  /**
   * No three present disks had room for an object of this size. If {@code lasting}, the absent ones
   * wouldn't make up three either.
   */
  void refused(long size, boolean lasting) {
    exhaustedUntil = lasting ? loop.now() + REFUSAL_MILLIS : exhaustedUntil;
    refusedSize = Math.max(loop.now() < refusedUntil ? refusedSize : 0, size);
    refusedUntil = loop.now() + REFUSAL_MILLIS;
  }

  /** Whether the peer can take optional objects of this size, beside those that it is fetching. */
  public boolean hasSpare(Member member, long size) {
    double kept = low(member) * HIGH_WATERMARK / LOW_WATERMARK;
    return member.freeBytes() - member.renewingBytes - size * (1 + member.acquiring) > kept;
  }

  /** What its disk can hold, and still have this room. */
  public static long usableBytes(Member member) {
    return Math.round(
        (1 - LOW_WATERMARK) * (double) (member.session.disk().getUsedBytes() + member.freeBytes()));
  }

  /** What the peer should give up: enough to bring it halfway between the watermarks, or 0. */
  public long shortfall(Member member) {
    double low = low(member);
    double halfway = low * (1 + HIGH_WATERMARK / LOW_WATERMARK) / 2;
    return member.freeBytes() < low ? (long) halfway - member.freeBytes() : 0;
  }

  /**
   * Whether a write was lately refused for lasting want of room, or evictions have failed to free
   * most disks.
   */
  public boolean exhausted(List<Member> present) {
    return loop.now() < exhaustedUntil
        || 2 * present.stream().filter(member -> shortfall(member) > 0).count() > present.size();
  }

  private double low(Member member) {
    double room = (double) member.session.disk().getUsedBytes() + member.freeBytes();
    boolean wanted = loop.now() < refusedUntil && refusedSize < room;
    return Math.max(LOW_WATERMARK * room, wanted ? refusedSize + 1.0 : 0);
  }
}
