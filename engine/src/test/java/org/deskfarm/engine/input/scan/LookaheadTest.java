package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file lacks all but its first chunk, and gets only the bytes that are asked for ahead. */
class LookaheadTest implements Lookahead.Disk {
  private static final RecordKind ROWS = RecordKind.CSV_ROWS;

  @TempDir Path folder;
  private final List<Split> splits = new ArrayList<>();
  private final Map<Long, Extent> extents = new HashMap<>();
  private byte[] text = {};
  private byte[] objects = {};
  private long sum;
  private long prefetched;

  @BeforeEach
  void put() throws IOException {
    var random = new SplittableRandom(1);
    var rows = new StringBuilder();
    while (rows.length() < 24_000_000) {
      int number = random.nextInt(1_000);
      sum += number;
      rows.append(number);
      random.longs(6, 0, 1L << 50).forEach(other -> rows.append(',').append(other));
      rows.append('\n');
    }
    text = rows.toString().getBytes(UTF_8);
    StoredFile stored = StoredFile.put(folder, text, 5_000_000);
    Manifest manifest = stored.manifest();
    for (int chunk = 0; chunk < manifest.getChunksCount(); chunk++) {
      splits.add(Splits.of(manifest, manifest.getChunksList(), chunk, ROWS).build());
    }
    stored.extents().forEach(extent -> extents.put(extent.getObject(), extent));
    Path file = Path.of(stored.extents().getFirst().getFile());
    objects = Files.readAllBytes(file);
    byte[] cached = objects.clone();
    Arrays.fill(cached, (int) stored.extents().get(1).getPosition(), cached.length, (byte) 0);
    Files.write(file, cached);
  }

  @Override
  public boolean isCached(ExtentFiles files, Extent extent) {
    return false;
  }

  @Override
  public void prefetch(Path file, long position, long length) {
    prefetched += length;
    try (var cache = new RandomAccessFile(file.toFile(), "rw")) {
      cache.seek(position);
      cache.write(objects, (int) position, (int) length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void theColumnsThatAJobReadsAreFetchedAheadAndNoOthers() throws IOException {
    assertThat(addUp(map(1, 0, 2)) + addUp(map(1, 2, splits.size()))).isEqualTo(sum);
    assertThat(prefetched).isLessThan(objects.length / 5);
  }

  @Test
  void soAreThoseOfAFilesFirstChunk() throws IOException {
    addUp(map(4, 0, 1));
    addUp(map(4, 0, 1));

    assertThat(prefetched).isBetween(1L, objects.length / splits.size() / 4L);
  }

  @Test
  void aJobThatReadsLinesGetsEveryColumn() throws IOException {
    long bytes = 0;
    for (Source source : map(2, 0, splits.size())) {
      try (var lines = source.open(ROWS).bytes()) {
        bytes += lines.readAllBytes().length;
      }
    }
    assertThat(bytes).isEqualTo(text.length);
  }

  @Test
  void aSampleFetchesNothingAhead() throws IOException {
    List<Source> sources = map(3, 0, splits.size());
    for (int look = 0; look < 2; look++) {
      try (var lines = sources.getFirst().open(ROWS).bytes()) {
        assertThat(lines.readNBytes(100)).hasSize(100);
      }
    }
    assertThat(prefetched).isZero();
  }

  private List<Source> map(long job, int from, int to) {
    List<Split> own = splits.subList(from, to);
    return Source.ofSplits(own, extents, new Lookahead(job, own, extents, this));
  }

  private static long addUp(List<Source> sources) throws IOException {
    long total = 0;
    var table = new Table();
    for (Source source : sources) {
      Source.Span span = source.open(ROWS);
      var rows = new StringBuilder();
      try (var bytes = span.bytes()) {
        for (int next = 0; next >= 0; ) {
          if (span.tables().readTable(table, _ -> true)) {
            long[] numbers = requireNonNull(table.column(0).figures()).values();
            total += Arrays.stream(numbers, 0, table.rows()).sum();
          } else if ((next = bytes.read()) >= 0) {
            rows.append((char) next);
          }
        }
      }
      total += rows.toString().lines().mapToLong(row -> Long.parseLong(row.split(",", 2)[0])).sum();
    }
    return total;
  }
}
