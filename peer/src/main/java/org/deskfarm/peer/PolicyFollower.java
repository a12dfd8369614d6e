package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.net.PolicyFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a running peer to the office's policy, as that changes and as the hours pass. */
final class PolicyFollower {
  /** What the peer may use. */
  record Allowances(int slots, long memoryBytes, long diskBytes) {}

  interface OfficeSize {
    int peers() throws InterruptedException;
  }

  private static final Logger log = LoggerFactory.getLogger(PolicyFollower.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Path folder;
  private final Allowances own;
  private final boolean owned;
  private OfficePolicy followed;
  private volatile Allowances allowed;
  private volatile OfficePolicy heard;

  /** Working hours hold only for a PC that is {@code owned}. */
  PolicyFollower(Path folder, Allowances own, boolean owned) {
    this.folder = folder;
    this.own = own;
    this.owned = owned;
    followed = PolicyFile.read(folder);
    heard = followed;
    allowed = allowancesUnder(followed);
  }

  Allowances allowed() {
    return allowed;
  }

  long version() {
    return heard.policy().getVersion();
  }

  /** Any thread may call it. */
  void hear(Policy policy) {
    heard = new OfficePolicy(policy);
  }

  /** Runs until the thread is interrupted. {@code obey} is given the old and the new. */
  void keepUp(OfficeSize office, BiConsumer<Allowances, Allowances> obey) {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        if (!heard.equals(followed) || !allowancesUnder(followed).equals(allowed)) {
          Thread.sleep(OfficePolicy.turnMillis(office.peers(), ThreadLocalRandom.current()));
          OfficePolicy policy = heard;
          allowNow(obey);
          keep(policy);
        }
      }
    } catch (InterruptedException _) {
      // The peer is closing.
    }
  }

  /** For a PC that was away when the policy changed, and must not start what that forbids. */
  synchronized void allowNow(BiConsumer<Allowances, Allowances> obey) {
    Allowances next = allowancesUnder(heard);
    if (!next.equals(allowed)) {
      log.info("The office's policy now leaves this PC {}", next);
      obey.accept(allowed, next);
      allowed = next;
    }
  }

  private void keep(OfficePolicy policy) {
    if (!policy.equals(followed)) {
      followed = policy;
      try {
        PolicyFile.write(folder, policy.policy());
      } catch (IOException e) {
        log.warn("Can't keep the office's policy for the caretaker: {}", e.toString());
      }
    }
  }

  private Allowances allowancesUnder(OfficePolicy policy) {
    boolean resting =
        policy.paused()
            || (owned && policy.inWorkingHours(LocalDateTime.now(ZoneId.systemDefault())));
    return new Allowances(
        resting ? 0 : (int) policy.limit(PolicyKey.SLOTS, own.slots),
        policy.limit(PolicyKey.MEMORY_ALLOWANCE_BYTES, own.memoryBytes),
        policy.limit(PolicyKey.DISK_ALLOWANCE_BYTES, own.diskBytes));
  }
}
