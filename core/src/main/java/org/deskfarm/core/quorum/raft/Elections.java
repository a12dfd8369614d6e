package org.deskfarm.core.quorum.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.Member;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a member gives up on its leader, and when it stands itself. A mistake here costs
 * only a pre-vote, which fails unless a majority has given up too.
 */
public final class Elections {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

  static final long LEAST_PATIENCE_MILLIS = 600;
  private static final long MOST_PATIENCE_MILLIS = 2_000;

  /** A leader whose process runs is given this long to finish whatever keeps it from beating. */
  public static final long BUSY_PATIENCE_MILLIS = 15_000;

  /** How much of a long gap between beats is remembered at the next: half is left after 7 s. */
  private static final double GAP_DECAY = 0.99;

  /** Voters stand one after another, this far apart, so that the vote is seldom split. */
  private static final long TURN_MILLIS = 30;

  /** The peers are connected to the first few, so each of those has time for a second try. */
  private static final long HEIRS_TURN_MILLIS = 200;

  /** A voter whose PC is starved lets the others go first. */
  private static final long MILLIS_PER_STARVED_PERCENT = 5;

  private static final long TRIAL_MILLIS = 150;

  /** A real vote waits for two disks in turn, so it gets longer, and longer each time it fails. */
  private static final long LEAST_VOTE_MILLIS = 500;

  private static final long MOST_VOTE_MILLIS = 4_000;

  private final Loop loop;
  private final Consensus consensus;
  private final Member self;
  private final BooleanSupplier mayStand;
  private @Nullable Link leaderLink;
  private @Nullable Member leader;
  private long heardAt;
  private double longestGap;

  private long standAt;
  private long voteMillis = LEAST_VOTE_MILLIS;
  private int awaitedTerm;
  private int heirs;
  private boolean yielded;

  public Elections(Loop loop, Consensus consensus, Member self, BooleanSupplier mayStand) {
    this.loop = loop;
    this.consensus = consensus;
    this.self = self;
    this.mayStand = mayStand;
  }

  public boolean hasLeader() {
    return leaderLink != null;
  }

  /** The leader that this member follows. */
  public @Nullable Member leader() {
    return hasLeader() ? leader : null;
  }

  public void heard(Link link, Member from) {
    long gap = from.equals(leader) ? Math.min(loop.now() - heardAt, MOST_PATIENCE_MILLIS) : 0;
    longestGap = Math.max((double) gap, longestGap * GAP_DECAY);

    heardAt = loop.now();
    leaderLink = link;
    leader = from;
    voteMillis = LEAST_VOTE_MILLIS;
    consensus.standByLeader();
  }

  public void broken(Link link) {
    if (link.equals(leaderLink)) {
      giveUp();
    }
  }

  /** Silence while this process itself was stopped proves nothing. */
  public void paused() {
    heardAt = loop.now();
  }

  public void giveUp() {
    leaderLink = null;
    yielded = false;
    consensus.forgetLeader();
    List<Member> rivals = new ArrayList<>(consensus.membership().getVotersList());
    rivals.remove(leader);
    // Even the first waits a little, for the others to notice the loss too.
    int ahead = Math.max(0, rivals.indexOf(self));
    long delay = TURN_MILLIS / 3 + TURN_MILLIS * ahead + HEIRS_TURN_MILLIS * Math.min(ahead, heirs);
    delay += MILLIS_PER_STARVED_PERCENT * loop.starvedPercent();
    standAt = loop.now() + delay;
    loop.after(delay, this::standIfDue);
  }

  /** This member has backed another, who should have time to finish. */
  public void backed(boolean trial) {
    // Only once between its own tries, or one who can never win would hold it off for ever.
    if (!trial || !yielded) {
      yielded = true;
      standAt = loop.now() + spread(voteMillis);
    }
  }

  /** Called after each step of Raft. */
  public void observe() {
    if (consensus.candidate() && awaitedTerm != consensus.term()) {
      awaitedTerm = consensus.term();
      standAt = loop.now() + spread(voteMillis);
      voteMillis = Math.min(MOST_VOTE_MILLIS, 2 * voteMillis);
    } else if (consensus.leading()) {
      leaderLink = null;
      leader = self;
      voteMillis = LEAST_VOTE_MILLIS;
    }
  }

  public void tick(long allowanceMillis, int heirs) {
    this.heirs = heirs;
    // A leader that has lately been slow but alive, as under a heavy job, is given longer.
    long patience =
        Math.clamp(
            (long) (2 * longestGap), LEAST_PATIENCE_MILLIS + allowanceMillis, MOST_PATIENCE_MILLIS);
    long silence = loop.now() - heardAt;
    if (leaderLink != null
        && silence > patience
        && (silence > BUSY_PATIENCE_MILLIS || !leaderLink.pulsedWithin(patience))) {
      LOG.info("The leader has been silent for {} ms", silence);
      giveUp();
    } else if (consensus.candidate() && consensus.diskLagMillis() > 0) {
      // Its ballots have not even left yet.
      standAt = Math.max(standAt, loop.now() + voteMillis / 2);
    }
    standIfDue();
  }

  private void standIfDue() {
    if (!hasLeader() && !consensus.leading() && loop.now() >= standAt && mayStand.getAsBoolean()) {
      yielded = false;
      standAt = loop.now() + spread(TRIAL_MILLIS);
      consensus.forgetLeader();
      consensus.campaign();
    }
  }

  private long spread(long millis) {
    return millis + loop.random().nextLong(millis / 2);
  }
}
