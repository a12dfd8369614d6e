package org.deskfarm.client.put;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Crew;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.ChunkIndexer;
import org.deskfarm.engine.input.infer.Ending;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.infer.SiftedTable;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.TextEdges;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/** Finds the schemas of one put's files, beside their upload. Any thread may hand it a file. */
final class Judges implements AutoCloseable {
  private static final int MOST_BATCHES =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  /** Opening a file costs as much as judging so many bytes. */
  private static final int WORK_PER_FILE = 10_000;

  private final Crew crew = new Crew(Crew.MOST_TASKS);
  private final PutSource source;
  private final String path;
  private final PutOptions options;
  private final DeclaredColumns declared;

  // By the files' numbers.
  private final @Nullable FileSummary[] summaries;
  private final ByteString[] columns;
  private final long[] emptyRows;

  private final Map<ByteString, ByteString> distinct = new ConcurrentHashMap<>();

  private final Set<Integer> holed = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private final Map<Integer, byte[]> waiting = new HashMap<>();
  private int waitingBytes;

  private volatile @Nullable IOException refusal;

  Judges(PutSource source, String path, PutOptions options) {
    this.source = source;
    this.path = path;
    this.options = options;
    declared = new DeclaredColumns(options.readings(), path);
    summaries = new FileSummary[source.files.size()];
    columns = new ByteString[summaries.length];
    emptyRows = new long[summaries.length];
  }

  /** Judges a small file from its first bytes, or Parquet from its footer. False of any other. */
  boolean judgeWhole(int file, byte[] start) throws IOException {
    if (start.length < Upload.POOLED_BYTES && !needsIndex(file, start)) {
      if (start.length > 0) {
        if (FileKind.of(start, start.length) != FileKind.PARQUET) {
          lookForHole(file, start, start.length);
        }
        judgeLater(gather(file, start));
      } else {
        reportEnding(file, new TextEdges(), null);
      }
      return true;
    } else if (FileKind.of(start, start.length) != FileKind.PARQUET) {
      return false;
    } else if (source.files.get(file) instanceof SourceFile.Rereadable whole) {
      return SourceFault.ifFails(
          () -> {
            judge(file, Source.ofParquet(whole.origin(), whole.bytes()));
            return true;
          });
    }
    return true;
  }

  /** Shown a sync's text before its judge is, who may pass over whole tables of it. */
  void lookForHole(int file, byte[] text, int length) {
    if (source.merging != null && Ending.hasZeros(text, length)) {
      holed.add(file);
    }
  }

  private boolean needsIndex(int file, byte[] whole) {
    TextOptions reading = options.readings().of(source.files.get(file).name());
    boolean asked = reading != null && reading.getIndexColumnsCount() > 0;
    return (whole.length > options.chunkSize() || (asked && whole.length > Pack.LARGEST_FILE_BYTES))
        && FileKind.of(whole, whole.length) == FileKind.TEXT;
  }

  /** Returns the small files that wait, once there are enough to be worth a thread. */
  private synchronized Map<Integer, byte[]> gather(int file, byte[] whole) {
    waiting.put(file, whole);
    waitingBytes += whole.length + WORK_PER_FILE;
    return waitingBytes < Upload.POOLED_BYTES ? Map.of() : takeWaiting();
  }

  private synchronized Map<Integer, byte[]> takeWaiting() {
    Map<Integer, byte[]> batch = Map.copyOf(waiting);
    waiting.clear();
    waitingBytes = 0;
    return batch;
  }

  private void judgeLater(Map<Integer, byte[]> batch) throws IOException {
    if (!batch.isEmpty()) {
      start(Crew.MOST_TASKS / MOST_BATCHES, () -> judge(batch));
    }
  }

  private void start(int cost, Crew.Task task) throws IOException {
    try {
      crew.start(cost, task);
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted");
    }
  }

  /** Judges a file on another thread, as its chunks are added to the result. */
  SealedText follow(int file, boolean plainText) throws IOException {
    var text = new SealedText(plainText);
    long size = source.files.get(file).size();
    var bytes =
        Source.ofStream(
            nameOf(file),
            text,
            plainText ? text : null,
            plainText || size == 0 ? Long.MAX_VALUE : size);
    start(
        1,
        () -> {
          try (text) {
            judge(file, bytes, text.indexer, text::sifted);
          }
        });
    return text;
  }

  private void judge(Map<Integer, byte[]> batch) throws IOException {
    for (var file : batch.entrySet()) {
      judge(file.getKey(), Source.ofBytes(nameOf(file.getKey()), file.getValue()));
    }
  }

  private void judge(int file, Source whole) throws IOException {
    judge(file, whole, new ChunkIndexer(), () -> SiftedTable.NONE);
  }

  private void judge(int file, Source whole, ChunkIndexer indexer, Supplier<SiftedTable> sifted)
      throws IOException {
    String name = source.files.get(file).name();
    TextOptions reading = readingOf(name);
    var seen = new TextEdges();
    FileSchema schema;
    try {
      schema =
          FileSchema.judge(
              source.merging == null ? whole : whole.watchedBy(seen), reading, indexer, sifted);
    } catch (TaskException e) {
      throw new IOException(e.getMessage(), e);
    }
    // A put stores any bytes, unless it has said what they are.
    if (reading.getTypesCount() > 0 && Paths.names(name).stream().allMatch(InputNames::isInput)) {
      String problem =
          schema.columns().getParquet() && !options.readings().forTable
              ? nameOf(file) + " is a Parquet file, which has types of its own; leave off --types"
              : schema.problem();
      if (problem != null) {
        refuse(file, problem);
      }
    }
    if (reading.getIndexColumnsCount() > 0 && schema.columns().getParquet()) {
      refuse(file, nameOf(file) + " is a Parquet file, and only text can have an --index");
    }
    reportEnding(file, seen, schema.problem());
    requireNoRefusal();
    columns[file] = distinct.computeIfAbsent(schema.storedColumns(), stored -> stored);
    summaries[file] = schema.summary();
    declared.add(
        source.files.get(file),
        schema.columns().getColumnsList().stream().map(TypedColumn::getName).toList(),
        schema.summary().getRows() > 0);
    // A letter or a log has blank lines too, but no sure header.
    emptyRows[file] = columns[file].isEmpty() ? 0 : schema.emptyRows();
  }

  private TextOptions readingOf(String name) {
    return Objects.requireNonNullElse(
        options.readings().of(name), TextOptions.getDefaultInstance());
  }

  private void reportEnding(int number, TextEdges seen, @Nullable String problem) {
    if (source.merging != null && source.files.get(number) instanceof SourceFile.Rereadable file) {
      var whole =
          new Ending.File(
              file.name(), file.bytes(), file::open, readingOf(file.name()), Crew.transferBudget());
      try {
        source.merging.ended(
            file,
            holed.contains(number) && Ending.shouldBeText(file.name(), problem)
                ? Ending.HOLED
                : Ending.of(whole, seen, problem));
      } catch (IOException e) {
        source.merging.failed(file, e);
      }
    }
  }

  private void refuse(int file, String problem) {
    if (source.merging == null) {
      refusal = new IOException(problem + ". Nothing was stored");
    } else {
      source.merging.failed(source.files.get(file), new IOException(problem));
    }
  }

  /** After a reader's last file. */
  void judgeWaiting() throws IOException {
    judgeLater(takeWaiting());
  }

  /** So that a long put ends at its first value of the wrong type. */
  void requireNoRefusal() throws IOException {
    IOException thrown = refusal;
    if (thrown != null) {
      throw thrown;
    }
  }

  /** Waits for the judges. */
  void finish() throws IOException, InterruptedException {
    crew.finish();
    if (source.merging == null && !distinct.isEmpty()) {
      declared.requireFound();
      Optional<String> lack =
          Stream.of(declared.lacking(), declared.lackingAlone())
              .flatMap(files -> files.values().stream())
              .findFirst();
      if (lack.isPresent()) {
        throw new IOException(lack.get() + ". Nothing was stored");
      }
    } else if (source.merging != null && declared.anyLacks()) {
      Merging merging = source.merging;
      merging.showStored(declared);
      declared.lackingAlone().forEach((file, why) -> merging.failed(file, new IOException(why)));
    }
  }

  /** After that. */
  List<PutFile> withSchemas(PutFile[] files) {
    Map<ByteString, Integer> firsts = new HashMap<>();
    for (int number = 0; number < files.length; number++) {
      FileSummary summary = summaries[number];
      if (summary != null && !files[number].getLeftOut()) {
        PutFile.Builder file = files[number].toBuilder().setSummary(summary);
        Integer first = firsts.putIfAbsent(columns[number], number);
        if (!columns[number].isEmpty()) {
          file = first == null ? file.setColumns(columns[number]) : file.setColumnsOf(first);
        }
        files[number] = file.build();
      }
    }
    return List.of(files);
  }

  /** Of those files that were committed. */
  EmptyRows emptyRows(PutFile[] files) {
    return IntStream.range(0, files.length)
        .filter(file -> emptyRows[file] > 0 && !files[file].getLeftOut())
        .mapToObj(file -> new EmptyRows(emptyRows[file], 1, nameOf(file)))
        .reduce(EmptyRows.NONE, EmptyRows::plus);
  }

  @Override
  public void close() {
    crew.close();
  }

  private String nameOf(int file) {
    return source.files.get(file) instanceof SourceFile.Rereadable whole ? whole.origin() : path;
  }
}
