package org.deskfarm.engine.input.scan;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.bytes.StoredBytes;
import org.deskfarm.engine.input.parquet.ParquetLayout;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.schema.FilePlace;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.table.TableSource;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** Consecutive records of one file, not yet opened: a split, or a whole local file. */
public final class Source {
  /**
   * The bytes of a source's records and no others, as the file stores them.
   *
   * @param tables another way to read on in the same bytes
   * @param offset where in the file they begin
   * @param line the number of the first line
   * @param head the file's first rows, or null if the bytes start with them
   * @param endsFile once the bytes have been read, whether they were the file's last
   */
  @SuppressWarnings("ArrayRecordComponent")
  public // Never compared or hashed.
  record Span(
      InputStream bytes,
      TableSource tables,
      long offset,
      long line,
      byte @Nullable [] head,
      boolean startsFile,
      BooleanSupplier endsFile,
      boolean wholeFile) {
    public static Span ofWholeFile(InputStream bytes) {
      return new Span(bytes, TableSource.NONE, 0, 1, null, true, () -> true, true);
    }
  }

  /** The row groups of a Parquet file whose middles lie from one offset up to another. */
  public record Parquet(FileBytes bytes, long from, long to) {}

  /** Gives null if the source is of another format. */
  private interface ParquetOpener {
    @Nullable Parquet open() throws IOException;
  }

  private interface VectorOpener {
    @Nullable DeadLines open() throws IOException;
  }

  private interface Opener {
    Span open(RecordKind kind) throws IOException;
  }

  /** A reader judges no larger file itself, since it then reads it twice. */
  private static final long MOST_JUDGED_BYTES = 64_000_000;

  private final String path;
  private final long start;
  private final long size;
  private final Opener opener;
  private final ParquetOpener parquet;

  /** How to read this file, if it was stored with options. */
  final @Nullable TextOptions reading;

  /** What the file's put found. Null if no put judged it; a local file counts as judged in vain. */
  private @Nullable FileVerdict stored;

  /** The whole file, if a reader of this source has it at hand. */
  private @Nullable Opener whole;

  private boolean beingJudged;
  private FilePlace place;

  /** Set if the file is a part of a declared table. */
  private @Nullable TablePart part;

  private VectorOpener vector = () -> null;
  private boolean showsSource;

  private @Nullable TextEdges edges;

  private Source(
      String path,
      long start,
      long size,
      @Nullable TextOptions reading,
      Opener opener,
      ParquetOpener parquet) {
    this.parquet = parquet;
    this.reading = reading;
    this.path = path;
    place = FilePlace.of(path);
    this.start = start;
    this.size = size;
    this.opener = opener;
    stored = FileVerdict.getDefaultInstance();
    whole = size <= MOST_JUDGED_BYTES ? opener : null;
  }

  /** A map's splits, in order. */
  public static List<Source> ofSplits(Workload workload) {
    Map<Long, Extent> extents = new HashMap<>();
    for (Extent extent : workload.getExtentsList()) {
      extents.put(ExtentFiles.idOf(extent), extent);
    }
    List<Split> splits = workload.getTask().getMap().getSplitsList();
    return ofSplits(splits, extents, new Lookahead(workload.getTask().getJob(), splits, extents));
  }

  public static List<Source> ofSplits(List<Split> splits, Map<Long, Extent> extents) {
    return ofSplits(splits, extents, new Lookahead(0, splits, extents));
  }

  static List<Source> ofSplits(List<Split> splits, Map<Long, Extent> extents, Lookahead lookahead) {
    List<Source> sources = new ArrayList<>();
    var pack = new LastPack();
    for (Split split : splits) {
      var stored = new StoredSplit(split, extents, lookahead, pack, sources.size());
      TextOptions reading = split.hasReading() ? split.getReading() : null;
      var source =
          new Source(
              split.getPath(),
              stored.start(),
              split.getTailCount() > 0
                  ? rowGroupBytes(split) / Math.max(1, split.getSlices())
                  : stored.size(),
              reading,
              stored::open,
              () -> parquet(split, extents));
      source.stored = split.hasVerdict() ? split.getVerdict() : null;
      source.part = split.hasPart() ? split.getPart() : null;
      source.place = FilePlace.of(split);
      source.vector = stored::deadLines;
      source.whole = stored.hasWholeFile(MOST_JUDGED_BYTES) ? _ -> stored.openWholeFile() : null;
      if (split.getVerdictOutdated() && stored.hasWholeFile(Judgements.MOST_RENEWED_BYTES)) {
        source.stored = FileVerdict.getDefaultInstance();
      }

      sources.add(source);
    }
    return sources;
  }

  public static Source ofFile(Path file) throws IOException {
    long size = Files.size(file);
    return new Source(
        file.toString(),
        0,
        size,
        null,
        _ -> Span.ofWholeFile(Files.newInputStream(file)),
        () -> parquet(FileBytes.of(file, 0, size)));
  }

  /** A stored file, whose bytes the caller has fetched into a local one, from a position on. */
  public static Source ofFetched(NamedFile file, Path local, long position) {
    return ofStored(file, FileBytes.of(local, position, file.getManifest().getSize()));
  }

  /** A file that starts as Parquet does. */
  public static Source ofParquet(String name, FileBytes bytes) {
    return new Source(
        name, 0, bytes.size(), null, _ -> Span.ofWholeFile(bytes.asStream()), () -> parquet(bytes));
  }

  /** All of a stored file. */
  public static Source ofStored(NamedFile file, FileBytes bytes) {
    Manifest manifest = file.getManifest();
    TextOptions reading = manifest.hasReading() ? manifest.getReading() : null;
    Opener opener =
        _ ->
            Span.ofWholeFile(
                new BufferedInputStream(
                    bytes.asStream(), Math.clamp(bytes.size(), 1, Head.LOOKAHEAD)));
    var source = new Source(file.getPath(), 0, bytes.size(), reading, opener, () -> parquet(bytes));
    source.part = manifest.getTable().hasPart() ? manifest.getTable().getPart() : null;
    source.place = FilePlace.of(file);
    if (manifest.hasDeadRows()) {
      source.vector =
          () ->
              new DeadLines(
                  manifest.getDeadRows().getFetched().toByteArray(),
                  manifest.getDeadRows().getDigest());
    }
    return source.judgedAs(
        manifest.getSummary().hasVerdict() ? manifest.getSummary().getVerdict() : null);
  }

  public static Source ofBytes(String name, byte[] bytes) {
    return ofBytes(name, bytes, null);
  }

  static Source ofBytes(String name, byte[] bytes, @Nullable TextOptions reading) {
    return new Source(
        name,
        0,
        bytes.length,
        reading,
        _ -> Span.ofWholeFile(new ByteArrayInputStream(bytes)),
        () -> parquet(FileBytes.of(bytes)));
  }

  /**
   * A whole file that can be read once, and isn't Parquet.
   *
   * @param tables another way to read on in it, if it is plain text; otherwise null
   * @param size {@code Long.MAX_VALUE} if it isn't known
   */
  public static Source ofStream(
      String name, InputStream bytes, @Nullable TableSource tables, long size) {
    Span span =
        tables == null
            ? Span.ofWholeFile(bytes)
            : new Span(bytes, tables, 0, 1, null, true, () -> true, false);
    return new Source(name, 0, size, null, _ -> span, () -> null).judgedAs(null);
  }

  public String path() {
    return path;
  }

  FilePlace place() {
    return place;
  }

  /** 0 if this has the start of the file. */
  public long start() {
    return start;
  }

  /** Roughly how many of the file's bytes this is. */
  public long size() {
    return size;
  }

  Span open(RecordKind kind) throws IOException {
    return opener.open(kind);
  }

  /** Null unless the file is a part of a declared table. */
  public @Nullable TablePart part() {
    return part;
  }

  /** Null unless it is a part that has dead rows. */
  @Nullable DeadLines deadLines() throws IOException {
    try {
      return vector.open();
    } catch (MalformedException _) {
      throw TaskException.rowsChanged(path);
    }
  }

  /** Gives a part's hidden column a name, and may give its dead rows too. */
  public Source showingHidden(boolean deadRows) {
    if (deadRows) {
      vector = () -> null;
    }
    showsSource = true;
    return this;
  }

  boolean showsSource() {
    return showsSource;
  }

  /** The edges are shown all of the text that is read from this. */
  public Source watchedBy(TextEdges watcher) {
    edges = watcher;
    return this;
  }

  InputStream watched(InputStream text) {
    return edges == null ? text : edges.watching(text);
  }

  public Source judgedAs(@Nullable FileVerdict verdict) {
    stored = verdict;
    return this;
  }

  /** The same records, none of which is refused on a verdict. */
  public Source beingJudged() {
    return beingJudged(opener);
  }

  private Source beingJudged(Opener bytes) {
    var source = new Source(path, 0, size, reading, bytes, parquet);
    source.beingJudged = true;
    source.place = place;
    source.edges = edges;
    return source;
  }

  public boolean isBeingJudged() {
    return beingJudged;
  }

  /** The options that the file was stored with. */
  public @Nullable TextOptions reading() {
    return reading;
  }

  /** Null if no put judged the file. That of a local file is empty. */
  public @Nullable FileVerdict verdict() {
    return stored;
  }

  /** All of the file, to be judged; or null if it isn't at hand. */
  public @Nullable Source wholeFile() {
    return whole == null ? null : beingJudged(whole);
  }

  /** Null unless the file is Parquet. */
  public @Nullable Parquet parquet() throws IOException {
    return part != null ? null : parquet.open();
  }

  private static @Nullable Parquet parquet(FileBytes whole) throws IOException {
    return ParquetLayout.isParquet(whole) ? new Parquet(whole, 0, Long.MAX_VALUE) : null;
  }

  private static @Nullable Parquet parquet(Split split, Map<Long, Extent> extents)
      throws IOException {
    if (split.getWholeFile()) {
      return split.getSlice() == 0 ? parquet(new StoredBytes(split, extents)) : null;
    } else if (split.getTailCount() == 0) {
      return null;
    }
    long start = split.getChunks(0).getOffset();
    long length = rowGroupBytes(split);
    int slices = Math.max(1, split.getSlices());
    return new Parquet(
        new StoredBytes(split, extents),
        start + length * split.getSlice() / slices,
        start + length * (split.getSlice() + 1) / slices);
  }

  private static long rowGroupBytes(Split split) {
    return split.getChunksList().stream().mapToLong(Chunk::getLength).sum();
  }
}
