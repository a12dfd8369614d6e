package org.deskfarm.engine.input.infer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOSupplier;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * What a whole file was found to be.
 *
 * @param problem why it is no table, for people; it then has no columns. It may quote the file, so
 *     it is never stored
 * @param emptyRows how many rows of nothing but empty fields were left out
 */
public record FileSchema(
    ColumnList columns, FileSummary summary, @Nullable String problem, long emptyRows) {
  /** Every seat holds them. Wider files are judged again when they are used as tables. */
  private static final int MOST_STORED_BYTES = 64_000;

  public FileSchema {
    summary = summary.toBuilder().setJudge(Judgements.VERSION).build();
  }

  /** Reads all of a source. The verdict holds only if that is a whole file. */
  public static FileSchema judge(Source source, TextOptions options) throws IOException {
    return judge(source, options, new ChunkIndexer());
  }

  /** The same, for a source that tells the indexer of its chunks. */
  public static FileSchema judge(Source source, TextOptions options, ChunkIndexer indexer)
      throws IOException {
    return judge(source, options, indexer, () -> SiftedTable.NONE);
  }

  /** The same, for a source that has {@code sifted} the table that it gave last. */
  public static FileSchema judge(
      Source source, TextOptions options, ChunkIndexer indexer, Supplier<SiftedTable> sifted)
      throws IOException {
    return unlessMalformed(
        () -> {
          Source.Parquet parquet = source.parquet();
          return parquet != null
              ? ParquetSchema.of(source.path(), parquet.bytes())
              : TextJudge.judge(source, options, indexer, sifted);
        });
  }

  static FileSchema unlessMalformed(IOSupplier<FileSchema> judging) throws IOException {
    try {
      return judging.get();
    } catch (TaskException e) {
      if (e.failure().getBlame() != Blame.INPUT) {
        throw e;
      }
      return noTable(String.valueOf(e.getMessage()));
    }
  }

  public static FileSchema noTable(String problem) {
    var summary = FileSummary.newBuilder().setVerdict(FileVerdict.getDefaultInstance());
    return new FileSchema(ColumnList.getDefaultInstance(), summary.build(), problem, 0);
  }

  /** For {@code Manifest.columns}. */
  public ByteString storedColumns() {
    return asStored(found("")).getColumns();
  }

  /** A first row that may be a record stays out of the seats' logs. */
  public static FoundSchema asStored(FoundSchema found) {
    FoundSchema.Builder stored = found.toBuilder().clearProblem();
    if (found.getSummary().getVerdict().getHeaderUnproven()
        || found.getColumns().size() > MOST_STORED_BYTES) {
      stored.clearColumns();
    }
    return stored.build();
  }

  /** The same as the next, for the first such file of a table. */
  public static @Nullable String doubtOfRows(TableSchema table) {
    for (TableSchema.TableFile file : table.files()) {
      String doubt = doubtOfRows(file.summary().getVerdict());
      if (doubt != null) {
        return file.file().getPath() + ", " + doubt;
      }
    }
    return null;
  }

  /** Where a row may be no record, and what to do about it. Null if each is one. */
  public static @Nullable String doubtOfRows(FileVerdict verdict) {
    if (verdict.getTotalLinesCount() > 0) {
      return "line %d: the row looks like a total of other rows; put the file with --skip-prefix to leave it out, or with --allow totals if it is data"
          .formatted(verdict.getTotalLines(0));
    }
    return verdict.getNoteLinesCount() == 0
        ? null
        : "line " + verdict.getNoteLines(0) + ": " + Footnotes.DOUBT;
  }

  public FoundSchema found(String path) {
    return FoundSchema.newBuilder()
        .setPath(path)
        .setColumns(columns.toByteString())
        .setSummary(summary)
        .setProblem(problem == null ? "" : problem)
        .build();
  }
}
