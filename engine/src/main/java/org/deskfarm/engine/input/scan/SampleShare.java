package org.deskfarm.engine.input.scan;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.MapTask;

/**
 * How much of a source a map reads: all of it, unless the task only samples keys. A sample takes
 * each source's first records, in amounts that add up to a few megabytes.
 */
public final class SampleShare {
  /** Windows lie evenly along a task's input, and a source's share is what they cover of it. */
  private static final int WINDOWS = 16;

  /** Reading less of a source would cost as much. */
  private static final int WINDOW_BYTES = 256 << 10;

  private final Source source;
  private final long limit;
  private long textBytes;
  private long storedBytes;

  private SampleShare(Source source, long limit) {
    this.source = source;
    this.limit = limit;
  }

  /** One for each source, in order. */
  public static List<SampleShare> of(MapTask task, List<Source> sources) {
    long total = sources.stream().mapToLong(Source::size).sum();
    long period = Math.max(WINDOW_BYTES, total / WINDOWS);
    List<SampleShare> shares = new ArrayList<>();
    long start = 0;
    for (Source source : sources) {
      long covered = covered(start + source.size(), period) - covered(start, period);
      shares.add(new SampleShare(source, task.getSampleKeys() == 0 ? Long.MAX_VALUE : covered));
      start += source.size();
    }
    return shares;
  }

  /** {@code KeySample.input_bytes}. */
  public static long bytesRead(List<SampleShare> shares) {
    // A compressed source gives more text than it stores. Any other is read ahead of its records.
    return shares.stream().mapToLong(share -> Math.min(share.textBytes, share.storedBytes)).sum();
  }

  public Source source() {
    return source;
  }

  public boolean wantsMore() {
    return textBytes < limit;
  }

  /** Counts a reader's current record. */
  public void addRecord(RecordInput reader) {
    if (limit != Long.MAX_VALUE) {
      add(reader, reader.recordBytes());
    }
  }

  public void addTable(RecordInput reader, TableRows rows) {
    add(reader, rows.table.textLength());
  }

  private void add(RecordInput reader, int bytes) {
    textBytes += bytes;
    storedBytes = Math.round(reader.progress() * source.size());
  }

  /** How much of the input before an offset lies in windows. */
  private static long covered(long offset, long period) {
    return offset / period * WINDOW_BYTES + Math.min(offset % period, WINDOW_BYTES);
  }
}
