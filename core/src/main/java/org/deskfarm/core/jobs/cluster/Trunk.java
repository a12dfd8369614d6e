package org.deskfarm.core.jobs.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.TrunkUse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules a link between places. Each side is told one rate, the most that any of its peers may
 * send across, chosen so that together they stay just below the link's speed (max-min fair
 * sharing). The link then has no queue, and heartbeats get through however much there is to send.
 *
 * <p>The speed is the lowest that is stated. It is lowered to what was delivered whenever round
 * trips show a queue, and then raised again while senders want more.
 */
final class Trunk {
  private static final Logger log = LoggerFactory.getLogger(Trunk.class);

  /** The rest is for packet headers and acknowledgements. */
  static final double PAYLOAD_SHARE = 0.92;

  /** Bulk data keeps this much of a link, even while a standby loads the catalogue across it. */
  private static final double LEAST_BULK_SHARE = 0.5;

  static final long WINDOW_MILLIS = 1_000;

  /**
   * A round trip across floors is queued if it takes this much longer than the shortest, plus four
   * within one.
   */
  private static final int QUEUE_MILLIS = 60;

  private static final int NEAR_DELAYS = 4;

  /** With fewer, the delay may be one slow PC's. */
  private static final int FEWEST_WITNESSES = 3;

  private static final double LEAST_CLEAR_SHARE = 0.01;

  /** In a window. With less, the other floor is cut off rather than slow. */
  private static final long FEWEST_BYTES = 250_000;

  /** Each window without a queue raises the speed by this much more than the one before did. */
  private static final double GROWTH = 0.01;

  /** A queue lowers the speed no further than to this part of the most that the link delivered. */
  private static final double LEAST_OF_PEAK = 0.6;

  /** A stated speed stands through so many windows with a queue, as senders may start in a rush. */
  private static final int DOUBTED_WINDOWS = 3;

  /** Reports don't line up with windows, so the peak is of a mean over about this many. */
  private static final int PEAK_WINDOWS = 3;

  /** Of those that are about to send, some are still computing. */
  private static final double OVERBOOKING = 1.5;

  /** It grows by this in each window in which senders were held back from a link that had room. */
  private static final double OVERBOOKING_GROWTH = 1.15;

  private static final double MOST_OVERBOOKING = 12;
  private static final double ROOM_BELOW = 0.9;

  /**
   * Senders that got so far ahead of the link explain a queue, for as long as it takes to drain.
   */
  private static final long OVERRUN_MILLIS = 250;

  private static final long DRAINING_MILLIS = 3_000;

  /** By side and then peer, the latest use of those that have any. */
  private final Map<String, Map<PeerInfo, TrunkUse>> uses = new TreeMap<>();

  /** By side and then name, those that are about to send, and when that was last said. */
  private final Map<String, Map<String, Long>> expected = new TreeMap<>();

  /** By side, while any send from there. */
  private final Map<String, Double> overbooking = new TreeMap<>();

  /** By side, when the link will have carried all that has been sent. */
  private final Map<String, Double> clearAt = new TreeMap<>();

  /** By side, the recent rate of control messages. It fades, so a burst is made up for once. */
  private final Map<String, Double> controlRates = new TreeMap<>();

  private final Map<PeerInfo, Long> stated = new LinkedHashMap<>();
  private final Map<String, Long> inflow = new TreeMap<>();

  // By peer, the shortest round trips of this window.
  private final Map<PeerInfo, Integer> farDelays = new LinkedHashMap<>();
  private final Map<PeerInfo, Integer> nearDelays = new LinkedHashMap<>();

  private final String name;
  private final boolean behindOthers;
  private final Function<PeerInfo, String> sideOf;
  private final SlowdownTrial trial = new SlowdownTrial();
  private double statedRate = Double.POSITIVE_INFINITY;
  private double measuredRate = Double.POSITIVE_INFINITY;
  private double recentRate;
  private double peakRate;

  /** The shortest round trip across floors yet, which is the distance and no queue. */
  private int baseDelayMillis = Integer.MAX_VALUE;

  private boolean heldBack;
  private int calmWindows;
  private int queuedWindows;
  private long windowStart;
  private long tickedAt;
  private long drainingUntil = Long.MIN_VALUE;

  /** The links between the floors of a site, each floor being one side. */
  Trunk(long now) {
    this(now, "between floors", peer -> peer.getContact().getFloor(), false);
  }

  /** {@code behindOthers}: what crosses it may have crossed floors' links too. */
  Trunk(long now, String name, Function<PeerInfo, String> sideOf, boolean behindOthers) {
    this.behindOthers = behindOthers;
    this.name = name;
    this.sideOf = sideOf;
    windowStart = now;
  }

  /** Of payload, each way. Infinite if no speed is stated and the link has never been seen full. */
  double bytesPerSecond() {
    return Math.min(statedRate, measuredRate);
  }

  /** {@code bits} is the speed that is stated for the peer's end, or 0. */
  void joined(PeerInfo peer, long bits) {
    if (bits > 0) {
      stated.put(peer, bits);
      statedRate = Math.min(statedRate, payload(bits));
    }
  }

  void left(PeerInfo peer) {
    usesOn(sideOf.apply(peer)).remove(peer);
    Long bits = stated.remove(peer);
    if (bits != null && !stated.containsValue(bits)) {
      statedRate =
          stated.values().stream()
              .mapToDouble(Trunk::payload)
              .min()
              .orElse(Double.POSITIVE_INFINITY);
    }
  }

  void reported(PeerInfo peer, TrunkUse use) {
    String side = sideOf.apply(peer);
    if (use.getControlBytes() > 0) {
      controlRates.merge(side, use.getControlBytes() * 1000.0 / WINDOW_MILLIS, Double::sum);
    }
    if (use.getMillis() == 0) {
      usesOn(side).remove(peer);
      return;
    }
    usesOn(side).put(peer, use);
    inflow.merge(side, use.getReceivedBytes(), Long::sum);
    heldBack |= wantsMore(use);
    clearAt.compute(
        side,
        (_, before) ->
            Math.max(
                    before == null ? Double.NEGATIVE_INFINITY : before,
                    (double) (tickedAt - use.getMillis()))
                + 1000 * use.getSentBytes() / bulkRate(side));
    if (use.hasFarDelayMillis()) {
      baseDelayMillis = Math.min(baseDelayMillis, use.getFarDelayMillis());
      farDelays.merge(peer, use.getFarDelayMillis(), Math::min);
    }
    if (use.hasNearDelayMillis()) {
      nearDelays.merge(peer, use.getNearDelayMillis(), Math::min);
    }
  }

  /** Returns whether the peers that are about to send have doubled. */
  boolean expect(PeerInfo peer, long now) {
    var senders = expected.computeIfAbsent(sideOf.apply(peer), _ -> new HashMap<>());
    return senders.put(peer.getContact().getName(), now) == null
        && Integer.bitCount(senders.size()) == 1;
  }

  void tick(long now) {
    double fading = StrictMath.exp((double) (tickedAt - now) / WINDOW_MILLIS);
    controlRates.replaceAll((_, rate) -> rate * fading);
    tickedAt = now;
    if (!expected.isEmpty()
        && clearAt.values().stream().anyMatch(at -> at > now + OVERRUN_MILLIS)) {
      drainingUntil = now + DRAINING_MILLIS;
    }
    long millis = now - windowStart;
    if (millis < WINDOW_MILLIS) {
      return;
    }
    long bytes = inflow.values().stream().mapToLong(Long::longValue).max().orElse(0);
    double delivered = bytes * 1000.0 / millis;
    recentRate += (delivered - recentRate) / (peakRate == 0 ? 1 : PEAK_WINDOWS);
    peakRate = Math.max(peakRate, recentRate);
    // A link that has carried far more is filled by this only if a trial shows it to have slowed.
    boolean nearPeak = delivered >= LEAST_OF_PEAK * peakRate;
    boolean queued = bytes >= FEWEST_BYTES && now >= drainingUntil && queued();
    queuedWindows = queued && nearPeak ? queuedWindows + 1 : 0;
    boolean onTrial = Double.isFinite(trial.limit());
    if (trial.proves(onTrial ? queued() : queued && !nearPeak, heldBack, delivered)) {
      log.info("The link {} has slowed to about {} Mb/s", name, (long) trial.rate() / 125_000);
      peakRate = trial.rate();
      recentRate = peakRate;
      measuredRate = PAYLOAD_SHARE * peakRate;
      calmWindows = 0;
    } else if (queuedWindows
        > (Double.isFinite(bytesPerSecond()) && Double.isInfinite(measuredRate)
            ? DOUBTED_WINDOWS
            : 0)) {
      if (Double.isInfinite(measuredRate)) {
        log.info("The link {} is full at about {} Mb/s", name, (long) delivered / 125_000);
      }
      double lowered = PAYLOAD_SHARE * Math.min(delivered, bytesPerSecond());
      measuredRate = Math.max(lowered, LEAST_OF_PEAK * peakRate);
      calmWindows = 0;
    } else if (heldBack && !onTrial && measuredRate < statedRate) {
      calmWindows++;
      measuredRate *= 1 + GROWTH * calmWindows;
    }
    windowStart = now;
    heldBack = false;
    expected.values().forEach(side -> side.values().removeIf(at -> now - at > WINDOW_MILLIS));
    expected.values().removeIf(Map::isEmpty);
    overbooking.keySet().removeIf(side -> usesOn(side).isEmpty());
    expected.keySet().forEach(side -> overbooking.put(side, nextOverbooking(side, now)));
    inflow.clear();
    farDelays.clear();
    nearDelays.clear();
  }

  /** Long maps compute for most of their time, and some PCs have far more to send than others. */
  private double nextOverbooking(String side, long now) {
    double times = overbooking.getOrDefault(side, OVERBOOKING);
    if (clearAt.getOrDefault(side, (double) now) > now + OVERRUN_MILLIS) {
      return Math.max(OVERBOOKING, times / OVERBOOKING_GROWTH / OVERBOOKING_GROWTH);
    }
    Collection<TrunkUse> all = usesOn(side).values();
    boolean wasted =
        all.stream().anyMatch(Trunk::wantsMore)
            && all.stream().mapToDouble(Trunk::rate).sum() < ROOM_BELOW * bulkRate(side);
    return wasted ? Math.min(MOST_OVERBOOKING, times * OVERBOOKING_GROWTH) : times;
  }

  /**
   * Busy PCs answer late too, but also within a floor. A peer that has no such round trip of its
   * own is compared with the others', since it may be just as busy.
   */
  private boolean queued() {
    double usualNear = nearDelays.values().stream().mapToInt(each -> each).average().orElse(0);
    long delayed =
        farDelays.entrySet().stream()
            .filter(
                far -> {
                  double near = nearDelays.getOrDefault(far.getKey(), (int) usualNear);
                  return far.getValue() > baseDelayMillis + QUEUE_MILLIS + NEAR_DELAYS * near;
                })
            .count();
    return delayed >= FEWEST_WITNESSES && 2 * delayed > farDelays.size() && !queueIsElsewhere();
  }

  /**
   * Full floors delay most round trips between sites. But all of those share the site's link, so
   * its stated speed stands while some of them find no queue at all.
   */
  private boolean queueIsElsewhere() {
    long clear =
        farDelays.values().stream().filter(far -> far <= baseDelayMillis + QUEUE_MILLIS).count();
    return behindOthers
        && Double.isFinite(statedRate)
        && clear >= Math.max(FEWEST_WITNESSES, LEAST_CLEAR_SHARE * farDelays.size());
  }

  /**
   * The most that each peer on this side may send across in a second, or 0 for no limit. Peers that
   * began together, each at the whole link's speed, would bury it before they reported. So those
   * that are expected count already.
   */
  long allowance(String side) {
    double left = Math.min(bulkRate(side), trial.limit());
    if (Double.isInfinite(left)) {
      return 0;
    }
    int senders = expected.getOrDefault(side, Map.of()).size();
    if (senders > 0) {
      // What was sent too soon lies in the senders' sockets, and would keep the queue full for
      // good.
      double behindMillis = clearAt.getOrDefault(side, (double) tickedAt) - tickedAt;
      left /= 1 + Math.clamp(behindMillis / WINDOW_MILLIS, 0, 1);
    }
    double[] demands =
        usesOn(side).values().stream()
            .mapToDouble(use -> wantsMore(use) ? Double.POSITIVE_INFINITY : rate(use))
            .sorted()
            .toArray();
    double most = senders > 0 ? overbooking.getOrDefault(side, OVERBOOKING) * left / senders : left;
    int sharers = demands.length;
    for (int i = 0; sharers > 1 && demands[i] < left / sharers; i++) {
      left -= demands[i];
      sharers--;
    }
    return (long) Math.ceil(Math.min(most, left / Math.max(1, sharers)));
  }

  /** What control messages leave of the link. A measured speed is of bulk data already. */
  private double bulkRate(String side) {
    double left = statedRate - controlRates.getOrDefault(side, 0.0);
    return Math.min(measuredRate, Math.max(LEAST_BULK_SHARE * statedRate, left));
  }

  private Map<PeerInfo, TrunkUse> usesOn(String side) {
    return uses.computeIfAbsent(side, _ -> new LinkedHashMap<>());
  }

  private static boolean wantsMore(TrunkUse use) {
    return 2 * use.getHeldMillis() > use.getMillis();
  }

  private static double rate(TrunkUse use) {
    return use.getSentBytes() * 1000.0 / use.getMillis();
  }

  private static double payload(long bitsPerSecond) {
    return PAYLOAD_SHARE * bitsPerSecond / Byte.SIZE;
  }
}
