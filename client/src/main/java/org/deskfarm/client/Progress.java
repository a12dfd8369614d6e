package org.deskfarm.client;

/** Hears how far a transfer has got, from any of its threads. */
@FunctionalInterface
public interface Progress {
  Progress IGNORED = (_, _) -> {};

  /** Both are bytes of the files themselves. The total is 0 for a stream, whose end is unknown. */
  void update(long done, long total);
}
