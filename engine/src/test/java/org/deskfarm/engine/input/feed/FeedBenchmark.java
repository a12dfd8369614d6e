package org.deskfarm.engine.input.feed;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.deskfarm.sql.run.FragmentRunner;

/** Times the feeding of a file, as a put stores it, into DuckDB. */
final class FeedBenchmark {
  private static final int PASSES = 6;
  private static final long MEMORY_BYTES = 1_000_000_000;

  private FeedBenchmark() {}

  /** Takes a CSV or Parquet file, a folder for its chunks, and lists of columns such as a,b. */
  public static void main(String[] arguments) throws IOException {
    byte[] bytes = Files.readAllBytes(Path.of(arguments[0]));
    QueryTable table = FedRows.tableOf(Records.local(bytes));
    List<Source> sources =
        StoredFile.put(Path.of(arguments[1]), bytes, ChunkCutter.DEFAULT_CHUNK_SIZE)
            .judged(bytes)
            .sources(RecordKind.CSV_ROWS, 1);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    try (var runner = new FragmentRunner(DuckDbLibrary.load(), MEMORY_BYTES)) {
      for (String list : List.of(arguments).subList(2, arguments.length)) {
        List<String> names = ColumnNames.listed("A list", list);
        List<SqlColumn> columns =
            table.getColumnsList().stream().filter(each -> names.contains(each.getName())).toList();
        var count = SqlFragment.newBuilder().setSelect("SELECT count(*) FROM source(0)");
        count.addSourcesBuilder().addAllColumns(columns);
        count.addColumnsBuilder().getTypeBuilder().setKind(SqlType.Kind.BIGINT);
        for (int pass = 0; pass < PASSES; pass++) {
          long start = threads.getCurrentThreadCpuTime();
          try (var feed =
              new TableFeed(
                  table, columns, sources, new TaskContext(MEMORY_BYTES), new Inference())) {
            runner.run(count.build(), false, List.of(feed), _ -> {});
          }
          System.out.printf(
              "%7.1f", (double) (threads.getCurrentThreadCpuTime() - start) / table.getRows());
        }
        System.out.println(" ns a row for " + list);
      }
    }
  }
}
