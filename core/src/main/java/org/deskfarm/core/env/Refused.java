package org.deskfarm.core.env;

import org.deskfarm.format.wire.Refusal;

/** The coordinator's "no", with a reason that a user can read. Nothing was changed. */
public final class Refused extends RuntimeException {
  private final Refusal refusal;

  public Refused(Refusal.Reason reason, String message) {
    this(Refusal.newBuilder().setReason(reason).setMessage(message).build());
  }

  public Refused(Refusal refusal) {
    super(refusal.getMessage(), null, false, false);
    this.refusal = refusal;
  }

  public Refusal.Reason reason() {
    return refusal.getReason();
  }

  public Refusal toMessage() {
    return refusal;
  }
}
