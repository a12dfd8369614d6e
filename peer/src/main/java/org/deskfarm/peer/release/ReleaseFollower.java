package org.deskfarm.peer.release;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.deskfarm.core.env.Releases;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches for releases that are installed, and for the office's switch to one of them. */
public final class ReleaseFollower {
  private static final Logger log = LoggerFactory.getLogger(ReleaseFollower.class);

  private static final long LOOK_SECONDS = 5;

  private final Path folder;
  private final Installation installation = Installation.ofThisProcess();
  private final String own = Releases.own().getVersion();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  public ReleaseFollower(Path folder) {
    this.folder = folder;
  }

  /** Those that follow the one that runs. */
  public static List<String> installed() {
    return Installation.ofThisProcess().after(Releases.own().getVersion());
  }

  /** Doesn't block. */
  public void officeRuns(String version) {
    heard.add(version);
  }

  /**
   * Returns once the office runs another release, which this PC has and is to start from now on.
   */
  public void awaitSwitch(Consumer<List<String>> installed) throws InterruptedException {
    String office = "";
    while (true) {
      String news = heard.poll(LOOK_SECONDS, TimeUnit.SECONDS);
      if (news != null && Releases.isAfter(news, office)) {
        office = news;
        if (office.equals(own)) {
          var _ = note(own);
        } else if (!installation.has(office)) {
          log.warn(
              "The office has switched to deskfarm {}. This PC is away until that is installed",
              office);
        }
      }
      if (!office.equals(own) && installation.has(office) && note(office)) {
        log.info("Switching to deskfarm {}", office);
        return;
      }
      installed.accept(installed());
    }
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
