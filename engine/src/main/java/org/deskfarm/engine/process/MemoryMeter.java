package org.deskfarm.engine.process;

/** Follows the memory that some processes hold. It sees the more, the oftener it is asked. */
public interface MemoryMeter {
  /** False if that can't be told. */
  boolean exceeds(long bytes);
}
