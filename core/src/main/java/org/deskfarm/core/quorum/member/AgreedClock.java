package org.deskfarm.core.quorum.member;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day as the median of the members' wall clocks, so that one PC's wrong clock dates no
 * file and no certificate.
 */
final class AgreedClock {
  private static final Logger LOG = LoggerFactory.getLogger(AgreedClock.class);

  /** A clock this near the median is used as it is: it runs more evenly than messages arrive. */
  private static final long CLOSE_MILLIS = 60_000;

  private static final long WRONG_MILLIS = 600_000;
  private static final long FRESH_MILLIS = 5_000;

  /** {@code origin} is what that clock read when {@link Loop#now} was 0. */
  private record Reading(long origin, long heardAt) {}

  private final Loop loop;
  private final Map<String, Reading> readings = new HashMap<>();
  private long agreedOrigin;
  private boolean wrong;

  /**
   * The last answer stands for the rest of an action, unless a clock is heard. Each record asks.
   */
  private long answeredAt = Long.MIN_VALUE;

  AgreedClock(Loop loop) {
    this.loop = loop;
    agreedOrigin = loop.wallClock() - loop.now();
  }

  void heard(Member member, long clockMillis) {
    answeredAt = Long.MIN_VALUE;
    readings.put(member.getName(), new Reading(clockMillis - loop.now(), loop.now()));
  }

  /** Takes the leader's word, as a member that hears no other clock must. */
  void told(long agreedMillis) {
    answeredAt = Long.MIN_VALUE;
    agree(agreedMillis - loop.now());
  }

  long now() {
    if (answeredAt != loop.now()) {
      answeredAt = loop.now();
      takeMedian(loop.wallClock() - loop.now());
    }
    return agreedOrigin + loop.now();
  }

  private void takeMedian(long own) {
    readings.values().removeIf(reading -> loop.now() - reading.heardAt() > FRESH_MILLIS);
    long[] origins =
        LongStream.concat(LongStream.of(own), readings.values().stream().mapToLong(Reading::origin))
            .sorted()
            .toArray();
    // Of two in the middle, the one that has not jumped.
    long earlier = origins[(origins.length - 1) / 2];
    long later = origins[origins.length / 2];
    long median =
        Math.abs(earlier - agreedOrigin) < Math.abs(later - agreedOrigin) ? earlier : later;
    agree(Math.abs(own - median) <= CLOSE_MILLIS ? own : median);
  }

  private void agree(long origin) {
    agreedOrigin = origin;
    long agreed = origin + loop.now();
    boolean wasWrong = wrong;
    wrong = Math.abs(loop.wallClock() - agreed) > WRONG_MILLIS;
    if (wrong && !wasWrong) {
      LOG.warn(
          "This PC's clock says {}, but the other seats' clocks say {}",
          Instant.ofEpochMilli(loop.wallClock()),
          Instant.ofEpochMilli(agreed));
    }
  }
}
