package org.deskfarm.core.env;

import org.deskfarm.format.wire.Message;

/** A way to send to one other process. Equal links lead over the same connection. */
public interface Link {
  /** A longer message is dropped. */
  int MAX_MESSAGE_BYTES = 256_000_000;

  Identity remote();

  /** Of the certificate that the other end showed. It rises with each admission of a name. */
  default long generation() {
    return 0;
  }

  /** When that certificate ends; 0 if that isn't known. */
  default long expiryMillis() {
    return 0;
  }

  /** The address of the other end, or "" if that isn't known. */
  default String host() {
    return "";
  }

  /** Never blocks or fails. The message may be lost, but those that arrive are mostly in order. */
  void send(Message message);

  /**
   * Called with each heartbeat. If the loop is too busy for the next, the transport sends pulses in
   * its place, so that the other end can tell a process that is busy from one that has stopped.
   */
  default void pulseIfLate() {}

  /**
   * Whether a pulse has arrived within so long. A long message holds up the heartbeats behind it,
   * so both ends also get pulses while one is getting through.
   */
  default boolean pulsedWithin(long millis) {
    return false;
  }
}
