package org.deskfarm.cli.files;

import static org.deskfarm.cli.text.Units.bytes;

import org.deskfarm.cli.text.ProgressLine;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Progress;

/** Shows the bytes moved so far, the rate and the time remaining. */
public final class TransferProgress implements Progress, AutoCloseable {
  private final ProgressLine line;
  private final String verb;

  public TransferProgress(Terminal terminal, String verb) {
    this.line = new ProgressLine(terminal);
    this.verb = verb;
  }

  @Override
  public void update(long done, long total) {
    line.update(() -> verb + ": " + describe(done, total));
  }

  private String describe(long done, long total) {
    long millis = Math.max(1, line.elapsedMillis());
    String rate = ", " + bytes(done * 1_000 / millis) + "/s";
    if (total < done || total == 0) {
      return bytes(done) + rate;
    }
    double fraction = (double) done / total;
    return Units.percent(fraction)
        + " of "
        + bytes(total)
        + rate
        + ProgressLine.remaining(fraction, millis);
  }

  @Override
  public void close() {
    line.close();
  }
}
