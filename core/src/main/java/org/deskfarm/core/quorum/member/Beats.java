package org.deskfarm.core.quorum.member;

import org.deskfarm.core.env.Loop;

/** Numbers a leader's beats, and remembers when the latest were sent. */
final class Beats {
  private final Loop loop;
  private final long[] sentAt = new long[128];
  private long last;

  Beats(Loop loop) {
    this.loop = loop;
  }

  long next() {
    sentAt[Math.floorMod(++last, sentAt.length)] = loop.now();
    return last;
  }

  long last() {
    return last;
  }

  /** The round trip of an echo that has just come. It waited for two loops, and for no disk. */
  long delayOf(long beat) {
    return beat <= 0 || beat > last
        ? 0
        : loop.now()
            - sentAt[Math.floorMod(Math.max(beat, last - sentAt.length + 1), sentAt.length)];
  }
}
