package org.deskfarm.peer.release;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches for releases that are installed, and for the office's switch to one of them. */
public final class ReleaseFollower {
  private static final Logger log = LoggerFactory.getLogger(ReleaseFollower.class);

  private static final long LOOK_SECONDS = 5;

  private final Path folder;
  private final String own = Releases.own().getVersion();
  private final BlockingQueue<ReleaseSwitch> heard = new LinkedBlockingQueue<>();

  public ReleaseFollower(Path folder) {
    this.folder = folder;
  }

  /** Those that follow the one that runs. */
  public static List<String> installed() {
    return Installation.ofThisProcess().after(Releases.own().getVersion());
  }

  /** The office runs this release, unless it has just switched. Doesn't block. */
  public void welcomed() {
    heard.add(ReleaseSwitch.getDefaultInstance());
  }

  /** Doesn't block. */
  public void switched(ReleaseSwitch latest) {
    heard.add(latest);
  }

  /**
   * Returns once the office runs another release, which this PC has and is to start from now on.
   */
  public void awaitSwitch(Consumer<List<String>> installed) throws InterruptedException {
    ReleaseSwitch office = ReleaseSwitch.getDefaultInstance();
    boolean noted = false;
    while (true) {
      ReleaseSwitch news = heard.poll(LOOK_SECONDS, TimeUnit.SECONDS);
      boolean changed = news != null && news.hasPosition() && !news.equals(office);
      office = news != null && changed ? news : office;
      if (office.hasPosition() && !Releases.admits(office, own)) {
        Optional<String> next = choose(office);
        if (next.isPresent() && note(next.get())) {
          log.info("Switching to deskfarm {}", next.get());
          return;
        } else if (next.isEmpty() && changed) {
          log.warn(
              "The office has switched to deskfarm {}{}. This PC is away until that is installed",
              office.getRelease(),
              office.getOrLater() ? " or later" : "");
        }
      } else if (news != null && !noted) {
        noted = note(own);
      }
      installed.accept(installed());
    }
  }

  private static Optional<String> choose(ReleaseSwitch office) {
    return Installation.ofThisProcess().after("").stream()
        .filter(each -> Releases.admits(office, each))
        .reduce((one, other) -> Releases.isAfter(one, other) ? other : one);
  }

  private boolean note(String version) {
    try {
      ReleaseNote.write(folder, version);
      return true;
    } catch (IOException e) {
      log.warn("Can't note that the office runs deskfarm {}: {}", version, e.toString());
      return false;
    }
  }
}
