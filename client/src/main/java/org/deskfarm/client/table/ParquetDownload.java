package org.deskfarm.client.table;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.deskfarm.client.get.Draft;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.feed.TableFeed;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnDoubt;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.sql.plan.QueryTables;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.run.DuckDbException;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.sql.run.ParquetExport;

/** Makes one local Parquet file of a table, with its types. Nothing appears unless it is whole. */
final class ParquetDownload {
  private ParquetDownload() {}

  static void write(TableSchema schema, List<NamedFile> files, RangeReader chunks, Path local)
      throws IOException, InterruptedException {
    List<Source> sources =
        files.stream().map(each -> new FetchedBytes(each, chunks).source()).toList();
    try (var draft = new Draft(local)) {
      QueryTable table = whole(schema);
      try (FileChannel out =
              FileChannel.open(draft.makeFile(draft.path()), StandardOpenOption.WRITE);
          var rows =
              new TableFeed(
                  table,
                  table.getColumnsList(),
                  sources,
                  new TaskContext(Runtime.getRuntime().maxMemory() / 2),
                  new Inference())) {
        ParquetExport.write(DuckDbLibrary.load(), table.getColumnsList(), rows, draft.path());
        out.force(false);
      }
      draft.publish();
    } catch (TaskException | DuckDbException | RefusedStatementException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static QueryTable whole(TableSchema schema) throws NotATable {
    QueryTable table = QueryTables.of("The table", schema);
    if (table.getUnreadableCount() > 0) {
      throw new NotATable(
          "the column %s can't be read; get the files as they are, without --table"
              .formatted(table.getUnreadable(0)));
    }
    Optional<String> problem = schema.folderColumns().problemOfWhole();
    if (problem.isPresent()) {
      throw new NotATable(problem.get());
    }
    for (ColumnDoubt doubt : table.getDoubtsList()) {
      // Names that only SQL can't tell apart say nothing against the values.
      if (doubt.getAllowed() != ColumnDoubt.Allowed.UNNAMED) {
        throw new NotATable(
            "the column \"%s\" would be mere text in Parquet, but it %s Or get the table as CSV."
                .formatted(table.getColumns(doubt.getColumn()).getName(), doubt.getReason()));
      }
    }
    return table;
  }
}
