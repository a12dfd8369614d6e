package org.deskfarm.engine.input.scan;

import java.io.IOException;
import org.deskfarm.api.Batch;

/** One batch after another of a {@link RowInput}'s rows. */
public abstract class RowBatch extends Batch {
  /** Reads the next rows, and returns false if there are none. */
  public abstract boolean next(SampleShare share) throws IOException;

  /** The rows have been mapped. */
  public void end() {}
}
