package org.deskfarm.engine.input.infer;

import com.google.protobuf.UnsafeByteOperations;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.engine.input.values.Padding;
import org.deskfarm.format.schema.BloomFilters;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ChunkIndex;
import org.deskfarm.format.wire.IndexZone;
import org.deskfarm.format.wire.ZoneRange;
import org.jspecify.annotations.Nullable;

/**
 * Notes what each chunk of a text file holds, while the file is judged. Only the judge's thread
 * adds to it, and any may {@link #take} from it.
 */
public final class ChunkIndexer {
  private static final int MOST_ZONES = 64;
  private static final int MOST_RANGES = 100;

  /** The chunk that carries them grows by so much, and is to stay like the others. */
  private static final int ENOUGH_FILTER_BYTES = 2_000_000;

  /** Those whose bytes the judge has begun to read, and whose rows it hasn't reached. */
  private final Queue<Chunk> ahead = new ArrayDeque<>();

  private final DistinctHashes keys = new DistinctHashes();
  private final List<Long> objects = new ArrayList<>();
  private ColumnSurvey[] surveys = {};
  private int[] filtered = {};
  private boolean padded;

  /** The zone has text that isn't UTF-8, which might stand for any key. */
  private boolean undecoded;

  // Guarded by this.
  private final ChunkIndex.Builder index =
      ChunkIndex.newBuilder().setVersion(IndexSections.VERSION);
  private final List<byte[]> filters = new ArrayList<>();
  private int zones;
  private boolean finished;

  /** Called for each chunk, with its object, before any of its bytes are read. */
  public void expect(Chunk chunk) {
    ahead.add(chunk);
  }

  /** The zones that are ready, if they are enough or the last. */
  public synchronized @Nullable IndexSections take() {
    boolean enough =
        index.getZonesCount() >= MOST_ZONES
            || filters.stream().mapToLong(filter -> filter.length).sum() >= ENOUGH_FILTER_BYTES;
    // The file's schema has the ranges of its only zone.
    boolean useless = index.getZonesCount() == 0 || (zones == 1 && filters.isEmpty());
    if (useless || !(enough || finished)) {
      return null;
    }
    var ready = new IndexSections(index.build(), List.copyOf(filters));
    index.clearZones();
    filters.clear();
    return ready;
  }

  synchronized void start(RowReader reader, ColumnSurvey[] columns) {
    surveys = columns;
    padded = reader.plan.padded();
    List<String> wanted = ColumnNames.withoutLayout(reader.options.getIndexColumnsList());
    // With signs for line breaks, a value isn't its bytes.
    filtered =
        IntStream.range(0, reader.options.getLineBreakSigns() == 0 ? columns.length : 0)
            .filter(
                place ->
                    wanted.contains(ColumnNames.withoutLayout(reader.columnNames().get(place))))
            .toArray();
    index.setReading(reader.options.toByteString());
    Arrays.stream(filtered).forEach(index::addFiltered);
  }

  /** Before the surveys are given the row. */
  void add(RowReader row) {
    reach(row.lineNumber());
    for (int place : filtered) {
      add(place, padded ? Padding.withoutSpaces(row.rawField(place)) : row.rawField(place));
    }
  }

  void add(TableRows rows, long firstLine) {
    reach(firstLine);
    for (int place : filtered) {
      for (int row = 0; row < rows.table.rows(); row++) {
        add(place, rows.moveTo(row).rawField(place));
      }
    }
  }

  synchronized void finish() {
    reach(Long.MAX_VALUE);
    endZone();
    finished = true;
  }

  /** The table's type isn't known yet, so a value goes in both as text and as what it may be. */
  private void add(int place, Text field) {
    keys.add(BloomFilters.hash(place, field.bytes(), field.offset(), field.length()));
    undecoded |=
        !UnsafeByteOperations.unsafeWrap(field.bytes(), field.offset(), field.length())
            .isValidUtf8();
    BigDecimal value = surveys[place].unlessPlain(field);
    if (value != null) {
      keys.add(BloomFilters.hash(place, BloomFilters.key(value)));
    }
  }

  private void reach(long line) {
    while (!ahead.isEmpty() && ahead.element().getLine() <= line) {
      Chunk next = ahead.remove();
      if (next.getRowStart() == 0) {
        endZone();
      }
      objects.add(next.getObject().getId());
    }
  }

  private synchronized void endZone() {
    if (objects.isEmpty()) {
      return;
    }
    var zone = IndexZone.newBuilder().addAllObjects(objects);
    objects.clear();
    for (int place = 0; place < surveys.length; place++) {
      ValueRange range = surveys[place].takeRange();
      if (surveys[place].hasRange() && zone.getRangesCount() < MOST_RANGES) {
        ZoneRange.Builder listed = zone.addRangesBuilder().setPlace(place);
        if (range != null) {
          listed.setLeast(range.least().toString()).setGreatest(range.greatest().toString());
        }
      }
    }
    if (filtered.length > 0) {
      filters.add(BloomFilters.of(keys.take()));
      if (undecoded) {
        Arrays.fill(filters.getLast(), (byte) -1);
        undecoded = false;
      }
      zone.setPartBytes(filters.getLast().length / BloomFilters.PARTS);
    }
    index.addZones(zone);
    zones++;
  }
}
