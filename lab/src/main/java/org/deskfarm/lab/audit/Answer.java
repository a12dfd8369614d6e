package org.deskfarm.lab.audit;

import java.io.IOException;
import org.deskfarm.client.get.ChunkLost;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.CorruptionException;

/**
 * What a client got back.
 *
 * @param detail what a read found, or the words of a failure
 */
record Answer(Kind kind, String detail) {
  enum Kind {
    DONE,
    NOT_FOUND,
    EXISTS,
    /** A job would have replaced its own input. */
    OVERLAP,
    /** It failed for want of peers, and claims to have changed nothing. */
    FAILED,
    /** No leader answered. It may have taken effect, or may yet at any time, or never. */
    UNKNOWN,
    /** It is wrong whatever else happened, as bytes that nobody wrote are. */
    WRONG
  }

  static final Answer DONE = found("");
  static final Answer NOT_FOUND = new Answer(Kind.NOT_FOUND, "");
  static final Answer EXISTS = new Answer(Kind.EXISTS, "");
  static final Answer OVERLAP = new Answer(Kind.OVERLAP, "");
  static final Answer UNKNOWN = new Answer(Kind.UNKNOWN, "");

  static Answer found(Object what) {
    return new Answer(Kind.DONE, what.toString());
  }

  static Answer wrong(String why) {
    return new Answer(Kind.WRONG, why);
  }

  /** A loss must be caught now, since the file may be purged before the last check. */
  static Answer failed(IOException failure) {
    return switch (failure) {
      case Unreachable _ -> UNKNOWN;
      case ChunkLost _, CorruptionException _ -> wrong("promise 1: " + failure.getMessage());
      default -> new Answer(Kind.FAILED, failure.toString());
    };
  }

  /** Whether it says something about the names at one moment. */
  boolean isDefinite() {
    return kind == Kind.DONE
        || kind == Kind.NOT_FOUND
        || kind == Kind.EXISTS
        || kind == Kind.OVERLAP;
  }

  @Override
  public String toString() {
    return (kind + " " + detail).strip();
  }
}
