package org.deskfarm.peer.owner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a PC from sleeping while its peer works. journal/staying-awake.md has the reasons. */
final class Wakefulness implements Runnable {
  /** What the system shows to someone who asks why the PC is awake. */
  static final String REASON = "This PC is working for the office's cluster";

  /** The idle timer has long run out, so the PC may sleep the moment that it is let go. */
  private static final Duration LINGER = Duration.ofMinutes(5);

  private static final Logger log = LoggerFactory.getLogger(Wakefulness.class);

  private final Supplier<Desk> desk;
  private final Duration linger;
  private final BlockingQueue<Boolean> signsOfWork = new ArrayBlockingQueue<>(1);

  /** The desk is asked for only once there is work, since reaching it slows a start. */
  Wakefulness(Supplier<Desk> desk, Duration linger) {
    this.desk = desk;
    this.linger = linger;
  }

  /** Returns what the peer is to call, again and again, while it works. */
  static Runnable ofThisPc() {
    var wakefulness = new Wakefulness(Desk::ofThisPc, LINGER);
    Thread.ofPlatform().name("wakefulness").daemon().start(wakefulness);
    return wakefulness::sawWork;
  }

  /** Never blocks. */
  void sawWork() {
    var _ = signsOfWork.offer(true);
  }

  /** Runs until the thread is interrupted. */
  @Override
  public void run() {
    boolean warned = false;
    try {
      while (signsOfWork.take()) {
        try (Closeable _ = desk.get().keepAwake()) {
          log.info("Keeping this PC awake");
          while (signsOfWork.poll(linger.toMillis(), MILLISECONDS) != null) {}
          log.info("This PC may sleep");
        } catch (IOException e) {
          if (!warned) {
            log.warn("This PC may fall asleep while it works: {}", e.getMessage());
          }
          warned = true;
          Thread.sleep(linger.dividedBy(10));
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }
}
