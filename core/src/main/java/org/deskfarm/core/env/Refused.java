package org.deskfarm.core.env;

import org.deskfarm.format.wire.Refusal;

/** The coordinator's "no", with a reason that a user can read. Nothing was changed. */
public final class Refused extends RuntimeException {
  private final Refusal.Reason reason;

  public Refused(Refusal.Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Refusal.Reason reason() {
    return reason;
  }

  public Refusal toMessage() {
    return Refusal.newBuilder().setReason(reason).setMessage(getMessage()).build();
  }
}
