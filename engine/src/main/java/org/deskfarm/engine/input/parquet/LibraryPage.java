package org.deskfarm.engine.input.parquet;

import dev.hardwood.internal.reader.Page;
import java.util.Arrays;

/** A page of booleans or in one of the rarer encodings, which the library has decoded whole. */
final class LibraryPage implements PageValues {
  private final Page page;
  private int next;

  LibraryPage(Page page) {
    this.page = page;
  }

  @Override
  public int addTo(ParquetBatch batch, int count) {
    int[] all = page.definitionLevels();
    int[] levels = all == null ? new int[0] : Arrays.copyOfRange(all, next, next + count);
    int present = 0;
    for (int each = 0; each < count; each++, next++) {
      if (all == null || levels[each] != 0) {
        write(batch, batch.size() + present++);
      }
    }
    batch.add(count, present, levels);
    return count;
  }

  @Override
  public void skip(int count) {
    next += count;
  }

  private void write(ParquetBatch batch, int at) {
    switch (page) {
      case Page.ByteArrayPage arrays -> {
        byte[] value = arrays.values()[next];
        batch.starts[at] = batch.keep(value, 0, value.length);
        batch.lengths[at] = value.length;
      }
      case Page.LongPage longs -> batch.numbers[at] = longs.values()[next];
      case Page.IntPage ints -> batch.numbers[at] = ints.get(next);
      case Page.DoublePage doubles ->
          batch.numbers[at] = Double.doubleToRawLongBits(doubles.get(next));
      case Page.FloatPage floats -> batch.numbers[at] = Float.floatToRawIntBits(floats.get(next));
      case Page.BooleanPage booleans -> batch.numbers[at] = booleans.get(next) ? 1 : 0;
    }
  }
}
