package org.deskfarm.client.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.client.Crew;
import org.deskfarm.client.direct.ScannedFile;
import org.deskfarm.client.table.TableOutline.OutlinedFile;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.infer.ParquetSchema;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.schema.BloomFilters;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ChunkIndex;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SkippedChunks;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.query.FileFacts;
import org.deskfarm.query.ScanConditions;
import org.deskfarm.transfer.ObjectSlice;

/**
 * Finds the chunks of one table that a query needn't read: by each file's ranges, then by those of
 * its chunks, then by their Bloom filters. What can't be learnt just now is read.
 */
final class ChunkSkipper {
  /** So many indexes are fetched at once. If the first spare nothing, the rest are left unread. */
  private static final int INDEXES_AT_ONCE = 256;

  private static final int FOOTERS_AT_ONCE = 8;

  /** Bounds the memory for a long list of keys. */
  private static final int SECTIONS_AT_ONCE = 2_048;

  /** So many files' chunks are listed at once. */
  private static final int FILES_AT_ONCE = 256;

  /** Gives the same files with all their chunks. */
  interface ChunkLister {
    List<NamedFile> list(List<NamedFile> outlined) throws IOException, InterruptedException;
  }

  /** Gives those of some sealed sections that it can get. */
  interface SectionFetcher {
    Map<ObjectSlice, ByteBuffer> fetch(Collection<ObjectSlice> sections)
        throws IOException, InterruptedException;
  }

  /**
   * @param chunks those that a query reads
   * @param first the place of the first of those among the table's
   */
  private record ChunkedFile(
      TableSchema.TableFile file,
      List<Chunk> chunks,
      int first,
      Map<Long, Integer> placesByObject) {
    Manifest manifest() {
      return file.file().getManifest();
    }

    /** Where a zone starts; or -1 if a resumed put has stored any of its chunks anew. */
    int find(List<Long> zone) {
      for (int place = placesByObject.size(); place < chunks.size(); place++) {
        placesByObject.put(chunks.get(place).getObject().getId(), place);
      }
      int from = placesByObject.getOrDefault(zone.getFirst(), -1);
      int to = from + zone.size();
      boolean whole =
          from >= 0
              && IntStream.range(0, zone.size())
                  .allMatch(at -> placesByObject.getOrDefault(zone.get(at), -1) == from + at)
              && (to == chunks.size() || chunks.get(to).getRowStart() == 0);
      return whole ? from : -1;
    }
  }

  private final TableSchema table;
  private final ScanConditions conditions;
  private final SectionFetcher fetcher;
  private final Function<NamedFile, FileBytes> contents;
  private final ChunkLister lister;
  private final TableOutline outline;
  private final PartKeys keys;

  /** Of the chunks of each file that was listed, by the place of its first. */
  private final Map<Integer, int[]> lengths = new HashMap<>();

  private BitSet skipped = new BitSet();
  private Predicate<NamedFile> wanted = _ -> true;

  /** The place is that among the plan's tables. */
  ChunkSkipper(
      TableOutline outline,
      QueryPlan plan,
      int place,
      ChunkLister lister,
      SectionFetcher fetcher,
      Function<NamedFile, FileBytes> contents) {
    this.outline = outline;
    table = outline.table;
    keys = new PartKeys(table);
    conditions = new ScanConditions(plan, place, table.readableFields());
    this.lister = lister;
    this.fetcher = fetcher;
    this.contents = contents;
  }

  /** Before {@link #find}, for a caller who knows that the other files have no row that matters. */
  void skipAllBut(Predicate<NamedFile> read) {
    wanted = read;
  }

  SkippedChunks find() throws IOException, InterruptedException {
    List<OutlinedFile> doubtful = List.of();
    if (conditions.canRuleOut()) {
      doubtful = outline.mayMatch(conditions, keys);
      outline.files.forEach(each -> skipped.set(each.first(), each.end()));
      doubtful.forEach(each -> skipped.clear(each.first(), each.end()));
    }
    whileItHelps(doubtful, FILES_AT_ONCE, this::lookInto);
    outline.files.stream()
        .filter(each -> !wanted.test(each.file().file()))
        .forEach(each -> skipped.set(each.first(), each.end()));
    skipped = ChunkRuns.limited(skipped);
    return SkippedChunks.newBuilder()
        .addAllRuns(ChunkRuns.runs(skipped))
        .setFiles(outline.filesHash)
        .build();
  }

  /** After {@link #find}. */
  long skippedBytes() {
    long bytes = 0;
    for (OutlinedFile each : outline.files) {
      int[] listed = lengths.get(each.first());
      if (listed != null) {
        bytes +=
            skipped.get(each.first(), each.end()).stream().mapToLong(chunk -> listed[chunk]).sum();
      } else if (skipped.get(each.first())) {
        bytes += TableSchema.asRead(each.file().file()).getSize();
      }
    }
    return bytes;
  }

  /** After {@link #find}: the files that have a chunk to read. */
  List<OutlinedFile> unskipped() {
    List<OutlinedFile> read = new ArrayList<>();
    int next = skipped.nextClearBit(0);
    for (OutlinedFile each : outline.files) {
      next = next < each.first() ? skipped.nextClearBit(each.first()) : next;
      if (next < each.end()) {
        read.add(each);
      }
    }
    return read;
  }

  /** The same with their chunks. */
  List<ScannedFile> scanned() throws IOException, InterruptedException {
    List<OutlinedFile> read = unskipped();
    Iterator<NamedFile> listed =
        lister.list(read.stream().map(each -> each.file().file()).toList()).iterator();
    List<ScannedFile> files = new ArrayList<>();
    read.forEach(
        each -> files.add(ScannedFile.of(listed.next(), skipped.get(each.first(), each.end()))));
    return files;
  }

  private void lookInto(List<OutlinedFile> outlined) throws IOException, InterruptedException {
    List<CarriedIndex> indexes = new ArrayList<>();
    List<ChunkedFile> parquet = new ArrayList<>();
    Iterator<NamedFile> listed =
        lister.list(outlined.stream().map(each -> each.file().file()).toList()).iterator();
    for (OutlinedFile known : outlined) {
      var file =
          new TableSchema.TableFile(listed.next(), known.file().own(), known.file().fields());
      var each =
          new ChunkedFile(
              file,
              TableSchema.asRead(file.file()).getChunksList(),
              known.first(),
              new HashMap<>());
      lengths.put(each.first, each.chunks.stream().mapToInt(Chunk::getLength).toArray());
      if (each.manifest().getTailOffset() > 0 && !each.manifest().getIndivisible()) {
        parquet.add(each);
      } else if (PartKeys.of(file).hasKey()) {
        skipByHashes(each, indexes);
      } else {
        each.chunks.stream()
            .filter(chunk -> chunk.getIndexSections() > 0)
            .forEach(chunk -> indexes.add(new CarriedIndex(each, chunk)));
      }
    }
    whileItHelps(indexes, INDEXES_AT_ONCE, this::consult);
    whileItHelps(parquet, FOOTERS_AT_ONCE, this::consultFooters);
  }

  /** A chunk's filter is wanted only if the hashes have left it a key that it may lack. */
  private void skipByHashes(ChunkedFile part, List<CarriedIndex> indexes) {
    FileFacts facts = FileFacts.of(table, part.file, part.file.ranges());
    boolean keyed =
        !conditions.mayMatch(
            facts.filteredBy((place, key) -> keys.hash(part.file, place, key).isEmpty()));
    for (int chunk = 0; keyed && chunk < part.chunks.size(); chunk++) {
      if (conditions.mayMatch(facts.filteredBy(keys.inChunk(part.file, chunk)))) {
        indexes.add(new CarriedIndex(part, part.chunks.get(chunk)));
      } else {
        skipped.set(part.first + chunk);
      }
    }
  }

  private interface Consultation<T> {
    void of(List<T> batch) throws IOException, InterruptedException;
  }

  /** Each batch is spread over the table, so the first is a fair sample. */
  private <T> void whileItHelps(List<T> all, int atOnce, Consultation<T> consultation)
      throws IOException, InterruptedException {
    int batches = Math.ceilDiv(all.size(), atOnce);
    int before = skipped.cardinality();
    for (int batch = 0;
        batch < batches && (batch != 1 || skipped.cardinality() > before);
        batch++) {
      consultation.of(
          IntStream.iterate(batch, at -> at < all.size(), at -> at + batches)
              .mapToObj(all::get)
              .toList());
    }
  }

  private void consult(List<CarriedIndex> indexes) throws IOException, InterruptedException {
    Map<ObjectSlice, ByteBuffer> sealed =
        fetcher.fetch(indexes.stream().map(each -> each.slice(IndexSections.FIRST)).toList());
    List<CarriedIndex> waiting = new ArrayList<>();
    Set<ObjectSlice> filters = new LinkedHashSet<>();
    for (int next = 0; next < indexes.size(); next++) {
      CarriedIndex each = indexes.get(next);
      each.load(sealed);
      each.skip(
          section -> {
            filters.add(each.slice(section));
            return Optional.empty();
          });
      waiting.add(each);
      if (filters.size() >= (next + 1 < indexes.size() ? SECTIONS_AT_ONCE : 1)) {
        Map<ObjectSlice, ByteBuffer> found = fetcher.fetch(filters);
        waiting.forEach(index -> index.skip(section -> index.open(section, found)));
        waiting.clear();
        filters.clear();
      }
    }
    indexes.forEach(each -> each.index = ChunkIndex.getDefaultInstance());
  }

  private void consultFooters(List<ChunkedFile> parquet) throws IOException, InterruptedException {
    Queue<Integer> needless = new ConcurrentLinkedQueue<>();
    Crew.together(
        parquet.stream().<Crew.Task>map(each -> () -> consultFooter(each, needless)).toList());
    needless.forEach(skipped::set);
  }

  /** A split is a run of row groups, from a chunk that starts a record up to the next. */
  private void consultFooter(ChunkedFile parquet, Queue<Integer> needless) {
    NavigableMap<Long, List<Optional<ValueRange>>> groups;
    try {
      groups =
          ParquetSchema.rangesByMiddle(
              parquet.file.file().getPath(), contents.apply(parquet.file.file()));
    } catch (TaskException outOfReach) {
      return;
    }
    long end = parquet.manifest().getTailOffset();
    List<Integer> run = new ArrayList<>();
    for (int at = parquet.chunks.size() - 1; at >= 0; at--) {
      Chunk chunk = parquet.chunks.get(at);
      if (chunk.getOffset() < end) {
        run.add(parquet.first + at);
      }
      if (chunk.getRowStart() >= 0 && chunk.getOffset() < end) {
        if (groups.subMap(chunk.getOffset(), end).values().stream()
            .noneMatch(ranges -> conditions.mayMatch(FileFacts.of(table, parquet.file, ranges)))) {
          needless.addAll(run);
        }
        run.clear();
        end = chunk.getOffset();
      }
    }
  }

  /** The index in one chunk's object. */
  private final class CarriedIndex {
    private final ChunkedFile owner;
    private final Chunk carrier;
    private ChunkIndex index = ChunkIndex.getDefaultInstance();

    CarriedIndex(ChunkedFile owner, Chunk carrier) {
      this.owner = owner;
      this.carrier = carrier;
    }

    ObjectSlice slice(int section) {
      return ObjectSlice.ofSection(carrier.getObject().getId(), section);
    }

    Optional<byte[]> open(int section, Map<ObjectSlice, ByteBuffer> fetched) {
      ByteBuffer sealed = fetched.get(slice(section));
      try {
        return sealed == null
            ? Optional.empty()
            : Optional.of(
                SectionReader.ofChunk(carrier, owner.manifest().getKey(), section, sealed)
                    .readAll());
      } catch (IOException damaged) {
        return Optional.empty();
      }
    }

    void load(Map<ObjectSlice, ByteBuffer> fetched) throws IOException {
      ChunkIndex found =
          ChunkIndex.parseFrom(open(IndexSections.FIRST, fetched).orElse(new byte[0]));
      // A resumed put may have had other options.
      if (found.getVersion() <= IndexSections.VERSION
          && (PartKeys.of(owner.file).hasKey()
              || TextOptions.parseFrom(found.getReading()).equals(owner.manifest().getReading()))) {
        index = found;
      }
    }

    /** Of an earlier judge's index, only what it notes of the very bytes still holds. */
    private FileFacts facts(int zone, BiPredicate<Integer, String> filter) {
      return index.getVersion() == IndexSections.VERSION
          ? FileFacts.of(table, owner.file, index.getZones(zone), filter)
          : FileFacts.ofBytes(table, owner.file, filter);
    }

    /** Empty if the filters say nothing of it. */
    private OptionalLong inFilter(int place, String key) {
      if (!index.getFilteredList().contains(place)) {
        return OptionalLong.empty();
      }
      return PartKeys.of(owner.file).hasKey()
          ? keys.hash(owner.file, place, key).stream().map(ClusterHashes::inFilter).findAny()
          : OptionalLong.of(BloomFilters.hash(place, key));
    }

    void skip(Function<Integer, Optional<byte[]>> sections) {
      Map<Integer, Optional<byte[]>> opened = new HashMap<>();
      for (int next = 0; next < index.getZonesCount(); next++) {
        int zone = next;
        List<Long> objects = index.getZones(zone).getObjectsList();
        int from = owner.find(objects);
        BiPredicate<Integer, String> filter =
            (place, key) -> {
              OptionalLong sought = inFilter(place, key);
              long hash = sought.orElse(0);
              return sought.isEmpty()
                  || opened
                      .computeIfAbsent(IndexSections.sectionOf(hash, carrier), sections)
                      .map(section -> IndexSections.mayHold(hash, carrier, index, zone, section))
                      .orElse(true);
            };
        if (from >= 0 && !conditions.mayMatch(facts(zone, filter))) {
          skipped.set(owner.first + from, owner.first + from + objects.size());
        }
      }
    }
  }
}
