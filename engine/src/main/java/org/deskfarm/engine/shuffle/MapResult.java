package org.deskfarm.engine.shuffle;

import java.io.IOException;
import org.deskfarm.format.wire.TaskOutput;

/** What a map makes of the records that leave its sink: sorted runs, or a sample of their keys. */
interface MapResult {
  Router router();

  /** The size of batch that suits it. */
  long batchBytes();

  /** Takes a batch, with each row's section. The sums take in this batch, and none after it. */
  void add(Rows rows, long[] sections, SectionSums sums) throws IOException;

  /** Follows the last batch. The sink was given so many records in all. */
  void finish(long records, SectionSums sums, TaskOutput.Builder output) throws IOException;
}
