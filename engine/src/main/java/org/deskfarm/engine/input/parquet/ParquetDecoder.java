package org.deskfarm.engine.input.parquet;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column of some row groups, a page at a time and on the caller's thread. Between
 * batches it keeps that page and its dictionary only if the {@link ParquetBudget} has room.
 */
final class ParquetDecoder {
  private final ParquetFile file;
  private final ColumnSchema column;
  private final Iterator<RowGroup> groups;
  private final ParquetBudget budget;
  private @Nullable ParquetPages pages;
  private @Nullable ParquetBatch dictionary;
  private @Nullable PageValues page;
  private int unread;
  private long keptBytes;

  ParquetDecoder(
      ParquetFile file, ColumnSchema column, List<RowGroup> groups, ParquetBudget budget) {
    this.file = file;
    this.column = column;
    this.groups = groups.iterator();
    this.budget = budget;
  }

  /** Fills an empty batch, unless the values end first. */
  void fill(ParquetBatch batch) {
    while (!batch.isFull() && (unread > 0 || file.call(this::nextPage))) {
      if (page == null) {
        page = decode(requireNonNull(pages));
      }
      PageValues open = page;
      unread -= file.call(() -> open.addTo(batch, Math.min(unread, batch.room())));
    }
    if (keptBytes == 0) {
      release();
    }
  }

  /** Gives up what has been decoded. */
  void release() {
    dropPage();
    dictionary = null;
    if (pages != null) {
      pages.release();
    }
  }

  private void dropPage() {
    budget.release(keptBytes);
    keptBytes = 0;
    page = null;
  }

  private boolean nextPage() throws IOException {
    dropPage();
    while (pages == null || !pages.next()) {
      dictionary = null;
      if (!groups.hasNext()) {
        pages = null;
        return false;
      }
      pages = file.pages(column, groups.next(), budget).after(pages);
    }
    unread = pages.values();
    return true;
  }

  /** Gives it at its first unread value. */
  private PageValues decode(ParquetPages at) {
    String obstacle = at.obstacle();
    if (obstacle != null) {
      throw file.refusal(column, obstacle + "; save the file again with pyarrow or DuckDB");
    }
    long bytes = at.decodedBytes();
    if (!budget.admits(bytes + at.passingBytes())) {
      throw file.refusal(
          column,
          ("has a page of %,d values that takes %,d MB to decode, which doesn't fit the task's"
               + " memory beside the other columns. Give more --memory, name fewer columns, or save"
               + " the file in smaller row groups")
              .formatted(at.values(), Math.ceilDiv(bytes + at.passingBytes(), 1_000_000)));
    }
    if (dictionary == null && at.usesDictionary()) {
      dictionary = file.call(at::decodeDictionary);
    }
    keptBytes =
        budget.keeps(bytes, (long) at.values() + (dictionary == null ? 0 : dictionary.size()))
            ? bytes
            : 0;
    return file.call(
        () -> {
          PageValues values = at.decode(dictionary);
          values.skip(at.values() - unread);
          return values;
        });
  }
}
