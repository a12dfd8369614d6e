package org.deskfarm.peer.owner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.deskfarm.core.env.Releases;
import org.deskfarm.engine.process.Exec;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.PolicyFile;
import org.deskfarm.peer.OwnModes;
import org.deskfarm.peer.Peer;
import org.deskfarm.peer.PeerMain;
import org.deskfarm.peer.owner.Lookout.Duty;
import org.deskfarm.peer.owner.Lookout.Verdict;
import org.deskfarm.peer.release.Installation;
import org.deskfarm.peer.release.ReleaseNote;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that stays on a PC that is in use: it starts the peer when it may, and ends it again. */
public final class Caretaker {
  private static final Logger log = LoggerFactory.getLogger(Caretaker.class);

  /** Only while tasks may be running does a late look cost the owner anything. */
  private static final Duration WORKING_PAUSE = Duration.ofMillis(400);

  private static final Duration RESTING_PAUSE = Duration.ofSeconds(2);

  /**
   * Counted from the last look that found the owner away, so that a slow look shortens the notice.
   * The rest of the owner's two seconds is for killing a peer that is still there.
   */
  private static final Duration LONGEST_STAY = Duration.ofMillis(1_300);

  /** Left for the next release, which then doesn't wait again for the owner to have gone. */
  private static final String AT_WORK = "switched-at-work";

  private static final Duration LONGEST_SWITCH = Duration.ofMinutes(1);

  private final Path folder;
  private final Lookout lookout;
  private OwnerPolicy policy;
  private long policyChangedAt;
  private Verdict verdict = new Verdict(Duty.NONE, "");

  private Caretaker(Path folder, OwnerPolicy policy) {
    this.folder = folder;
    this.policy = policy;
    lookout = new Lookout(policy, Desk.ofThisPc(), now());
  }

  /** Runs the peer in this folder until it stops by itself, and returns a failing exit status. */
  public static int run(Path folder) throws IOException, InterruptedException {
    var _ = OwnModes.restoredIn(folder);
    handOverIfDue(folder);
    int status = tend(folder);
    // Windows can't replace a process, and its service starts the right release by itself.
    if (status == PeerMain.SWITCHED && !Platform.WINDOWS) {
      Exec.closeFilesThen();
      handOverIfDue(folder);
    }
    return status;
  }

  public static List<String> arguments(Path folder) {
    return List.of("peer", "run", "--folder", folder.toString());
  }

  private static void handOverIfDue(Path folder) throws IOException, InterruptedException {
    var installation = Installation.ofThisProcess();
    String release = ReleaseNote.choose(folder, installation);
    if (!release.equals(Releases.own().getVersion())) {
      installation.handOver(release, arguments(folder));
    }
  }

  private static int tend(Path folder) throws IOException, InterruptedException {
    if (!Files.exists(folder.resolve(Credentials.FILE))) {
      throw new IOException(folder + " holds no peer; enrol this PC with `peer join`");
    }
    // A mistake in the settings should show now, and not tonight.
    PeerConfig config = PeerConfig.read(folder);
    if (config.founder()) {
      throw new IOException("`cluster init` didn't finish in " + folder + "; delete it");
    }
    OwnerPolicy policy = OwnerPolicy.read(folder);
    if (!policy.owned()) {
      PeerMain.start(
          folder,
          new Peer.Limits(config.slots(), policy.memoryAllowanceBytes(), false),
          Wakefulness.ofThisPc());
      PeerMain.awaitSwitch();
      return PeerMain.SWITCHED;
    }
    var caretaker = new Caretaker(folder, policy);
    File atWork = folder.resolve(AT_WORK).toFile();
    boolean justSwitched =
        Math.abs(System.currentTimeMillis() - atWork.lastModified()) < LONGEST_SWITCH.toMillis();
    if (atWork.delete() && justSwitched) {
      caretaker.lookout.skipWait();
    }
    OptionalInt stopped;
    do {
      stopped = caretaker.doDuty();
    } while (stopped.isEmpty());
    if (stopped.getAsInt() == PeerMain.SWITCHED) {
      if (caretaker.verdict.duty() == Duty.WORK) {
        Files.writeString(folder.resolve(AT_WORK), "");
      }
      return PeerMain.SWITCHED;
    }
    log.error("The peer stopped with status {}", stopped.getAsInt());
    return stopped.getAsInt() == PeerMain.REVOKED ? PeerMain.REVOKED : 1;
  }

  /** Returns when the duty has changed, or with the peer's exit status if it stopped by itself. */
  private OptionalInt doDuty() throws IOException, InterruptedException {
    Duty duty = verdict.duty();
    if (duty == Duty.NONE) {
      while (look() == duty) {
        Thread.sleep(RESTING_PAUSE);
      }
      return OptionalInt.empty();
    }
    Process shift = Shift.begin(folder, duty, policy);
    Duration confirmedAt = now();
    try {
      do {
        confirmedAt = now();
        if (shift.waitFor(duty == Duty.WORK ? WORKING_PAUSE : RESTING_PAUSE)) {
          return OptionalInt.of(shift.exitValue());
        }
      } while (look() == duty);
      return OptionalInt.empty();
    } finally {
      Duration spent = duty == Duty.WORK ? now().minus(confirmedAt) : Duration.ZERO;
      Shift.end(shift, LONGEST_STAY.minus(spent));
    }
  }

  /** The peer keeps the office's policy in a file, whenever it runs. */
  private void followOffice() {
    long changedAt = folder.resolve(PolicyFile.FILE).toFile().lastModified();
    if (changedAt != policyChangedAt) {
      policyChangedAt = changedAt;
      try {
        policy = OwnerPolicy.read(folder);
        lookout.follow(policy);
      } catch (IOException e) {
        log.warn("Keeping to the old settings: {}", e.getMessage());
      }
    }
  }

  private Duty look() throws InterruptedException {
    followOffice();
    Verdict last = verdict;
    verdict = lookout.look(now());
    if (!verdict.equals(last)) {
      String doing =
          switch (verdict.duty()) {
            case NONE -> "Standing aside";
            case SERVE -> "Serving stored data only";
            case WORK -> "Working";
          };
      log.info("{}: {}", doing, verdict.reason());
    }
    return verdict.duty();
  }

  private static Duration now() {
    return Duration.ofNanos(System.nanoTime());
  }
}
