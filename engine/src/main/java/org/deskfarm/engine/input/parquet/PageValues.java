package org.deskfarm.engine.input.parquet;

import java.io.IOException;

/** The values of one page, which are taken in order. */
interface PageValues {
  /** They must fit the batch. Returns how many they are. */
  int addTo(ParquetBatch batch, int count) throws IOException;

  void skip(int count) throws IOException;
}
