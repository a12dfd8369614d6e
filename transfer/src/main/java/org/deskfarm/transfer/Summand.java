package org.deskfarm.transfer;

import java.io.Closeable;
import java.io.IOException;

/** One part of a {@link Sum}, read block by block in step with the others. */
interface Summand extends Closeable {
  /** Adds its next {@code length} bytes to {@code sum}. It may overwrite {@code spare}. */
  void addTo(SumBlock sum, int length, SumBlock spare) throws IOException;

  /** Gives its next {@code length} bytes as they are, whatever its coefficient. */
  void read(SumBlock into, int length) throws IOException;

  /** Fails unless all that it added was good. It may overwrite {@code spare}. */
  void finish(SumBlock spare) throws IOException;
}
