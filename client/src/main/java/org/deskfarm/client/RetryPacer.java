package org.deskfarm.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.transfer.Transfers;

/**
 * Paces the retries of something that failed for want of peers. It outlasts a new leader's wait for
 * the peers to report, and is short enough that a real absence is soon reported.
 */
public final class RetryPacer {
  private static final Duration LIMIT = Duration.ofSeconds(6);
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** Long enough for a second PC to be called and to start, if the first stays off. */
  private static final Duration WAKING_LIMIT = Duration.ofSeconds(200);

  private Duration limit = LIMIT;
  private boolean waiting;
  private long since;

  /** Something that the coordinator may refuse. */
  public interface Call<T> {
    T run() throws IOException, InterruptedException;
  }

  /** Repeats a call for as long as it is refused for want of peers or room, and patience lasts. */
  public static <T> T whileUnavailable(Call<T> call) throws IOException, InterruptedException {
    var patience = new RetryPacer();
    while (true) {
      try {
        return call.run();
      } catch (Refused refused) {
        boolean mayPass =
            refused.reason() == Refusal.Reason.UNAVAILABLE
                || refused.reason() == Refusal.Reason.FULL;
        if (refused.toMessage().getWaking()) {
          patience.allowForWaking();
        }
        if (!mayPass || !patience.pause()) {
          throw refused;
        }
      }
    }
  }

  /** As {@link #pause()} for an object that is out of reach, but longer if a holder is called. */
  public boolean pauseFor(long object, Transfers transfers)
      throws IOException, InterruptedException {
    if (pause()) {
      return true;
    }
    if (transfers.locate(List.of(object)).getWaking()) {
      allowForWaking();
    }
    return pause();
  }

  private void allowForWaking() {
    limit = WAKING_LIMIT;
  }

  /** Called after each failure: pauses and returns true, or returns false if time is up. */
  public boolean pause() throws InterruptedException {
    if (!waiting) {
      waiting = true;
      since = System.nanoTime();
    }
    if (System.nanoTime() - since >= limit.toNanos()) {
      return false;
    }
    Thread.sleep(PAUSE);
    return true;
  }
}
