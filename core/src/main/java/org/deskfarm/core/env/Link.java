package org.deskfarm.core.env;

import org.deskfarm.format.wire.Message;

/** A way to send to one other process. Equal links lead over the same connection. */
public interface Link {
  Identity remote();

  /** Never blocks or fails. The message may be lost, but those that arrive are mostly in order. */
  void send(Message message);
}
