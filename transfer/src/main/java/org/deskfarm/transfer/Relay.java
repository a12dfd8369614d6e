package org.deskfarm.transfer;

import java.io.IOException;
import org.deskfarm.format.wire.WriteObject;
import org.deskfarm.format.wire.WriteOutcome;
import org.deskfarm.net.BulkStream;

/**
 * A holder's onward part of a chained write. For each tick in which it waits for the next holder,
 * or for its turn at a sound disk, it sends its writer an empty message, so that only the peer that
 * is slow is taken for slow.
 */
final class Relay implements LocalStore.Writer, AutoCloseable {
  private final BulkStream writer;
  private final Chain onward;
  private volatile boolean waiting = true;

  /** Guarded by this, so that no excuse follows the outcome. */
  private boolean closed;

  Relay(Holders holders, WriteObject request, BulkStream writer) throws IOException {
    this.writer = writer;
    if (request.getHasty() && request.getOnwardCount() > 0) {
      holders.ticks().repeat(this::excuseNextHolder);
    }
    try {
      onward = new Chain(holders, request.getObject(), request.getOnwardList(), request.getHasty());
    } catch (IOException | RuntimeException e) {
      stopExcusing();
      throw e;
    }
    waiting = false;
  }

  /** How many ticks these bytes from a holder excuse. */
  static long excusedTicks(long receivedBytes) {
    return receivedBytes / Integer.BYTES;
  }

  void send(Chain.Content content) throws IOException {
    waiting = true;
    onward.send(content);
    waiting = false;
  }

  WriteOutcome outcome() throws IOException {
    waiting = true;
    return onward.outcome();
  }

  @Override
  public boolean waits() {
    return !writer.progress().ended();
  }

  @Override
  public void excuse() throws IOException {
    writer.sendMessage(new byte[0]);
  }

  @Override
  public void close() {
    stopExcusing();
    onward.close();
  }

  private synchronized void stopExcusing() {
    closed = true;
  }

  private synchronized boolean excuseNextHolder() {
    try {
      if (waiting && !closed) {
        excuse();
      }
      return !closed;
    } catch (IOException writerLeft) {
      return false;
    }
  }
}
