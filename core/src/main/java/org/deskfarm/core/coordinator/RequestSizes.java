package org.deskfarm.core.coordinator;

import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Request;

/** Bounds the changes whose size nothing else weighs, since even a refused one is logged. */
final class RequestSizes {
  /** Twice what two of the longest paths take. */
  private static final int NAMES_BYTES = 16_384;

  private static final int ACCESS_BYTES = 1_000_000;

  private static final int SCHEMAS_BYTES = 1_000_000;

  private RequestSizes() {}

  static void check(Request request) {
    int most =
        switch (request.getStore().getKindCase()) {
          case BEGIN_PUT,
              ABORT_PUT,
              MOVE,
              REMOVE,
              RESTORE,
              EMPTY_TRASH,
              CHANGE_RIGHTS,
              CHANGE_SNAPSHOT ->
              NAMES_BYTES;
          case KEEP_SCHEMAS -> SCHEMAS_BYTES;
          default -> request.hasAccess() ? ACCESS_BYTES : Integer.MAX_VALUE;
        };
    if (request.getSerializedSize() > most) {
      throw new Refused(
          Reason.INVALID,
          "the request is too long: it has %d bytes, and one of its kind may have %d"
              .formatted(request.getSerializedSize(), most));
    }
  }
}
