package org.deskfarm.cli.text;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Shows how far some work has got: one redrawn line on a terminal, and otherwise plain lines that
 * grow further apart, so that a night's log stays short.
 */
public final class ProgressLine implements AutoCloseable {
  private static final long REDRAW_MILLIS = 100;
  private static final long SHORTEST_GAP_MILLIS = 5_000;
  private static final long LONGEST_GAP_MILLIS = 300_000;

  private final Terminal terminal;
  private final LongSupplier clock;
  private final long started;
  private long due;

  public ProgressLine(Terminal terminal) {
    this(terminal, () -> System.nanoTime() / 1_000_000);
  }

  ProgressLine(Terminal terminal, LongSupplier clock) {
    this.terminal = terminal;
    this.clock = clock;
    this.started = clock.getAsLong();
    this.due = terminal.isLive() ? 0 : SHORTEST_GAP_MILLIS;
  }

  public long elapsedMillis() {
    return clock.getAsLong() - started;
  }

  /** The text is only made if it is time to show it. */
  public synchronized void update(Supplier<String> text) {
    long elapsed = elapsedMillis();
    if (elapsed < due) {
      return;
    }
    if (terminal.isLive()) {
      terminal.showLiveLine(text.get());
      due = elapsed + REDRAW_MILLIS;
    } else {
      terminal.message(Escapes.line(text.get()));
      due = elapsed + Math.clamp(elapsed / 2, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS);
    }
  }

  /** Such as ", 12.0 s left"; empty while too little is done to tell. */
  public static String remaining(double fraction, long elapsedMillis) {
    if (fraction < 0.01 || fraction >= 1) {
      return "";
    }
    return ", " + Units.duration((long) (elapsedMillis * (1 - fraction) / fraction)) + " left";
  }

  @Override
  public void close() {
    terminal.eraseLiveLine();
  }
}
