package org.deskfarm.core.env;

import java.io.IOException;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;

/** Asks the coordinator, from any thread but the {@link Loop}, and waits through failovers. */
public interface Requests {
  /**
   * Fills in the request's id, and repeats it until a leader answers.
   *
   * @throws Refused if the answer is a refusal
   * @throws Unreachable if no leader answered in time, so that a change may or may not be made
   */
  Reply ask(Request.Builder request) throws Unreachable, InterruptedException;

  /** No leader could be reached in time. */
  final class Unreachable extends IOException {
    public Unreachable(String message) {
      super(message);
    }
  }
}
