package org.deskfarm.engine.input.feed;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.ParquetRows;
import org.deskfarm.engine.input.scan.PlanMaker;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.TableHeader;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;
import org.jspecify.annotations.Nullable;

/**
 * Gives a query some columns of a table's splits, in the table's types. A block's texts may share
 * bytes, or have gaps between them.
 */
public final class TableFeed implements BlockSource, Closeable {
  private final QueryTable table;
  private final List<SqlColumn> columns;
  private final ListIterator<Source> sources;
  private final TaskContext context;
  private final List<FedColumn> targets;

  /** The columns that the file at hand lacks, with the values that its folders give them. */
  private final Map<FedColumn, Optional<FolderValue>> absent = new LinkedHashMap<>();

  private Readers readers;
  private IntConsumer reached = _ -> {};
  private @Nullable RowInput input;
  private @Nullable FileFeed file;
  private String lastPath = "";
  private int thinning = 1;

  /** That are still wanted of the split at hand. */
  private long rowsLeft;

  public TableFeed(
      QueryTable table,
      List<SqlColumn> columns,
      List<Split> splits,
      Map<Long, Extent> extents,
      TaskContext context,
      PlanMaker plans) {
    this(table, columns, Source.ofSplits(splits, extents), context, plans);
  }

  public TableFeed(
      QueryTable table,
      List<SqlColumn> columns,
      List<Source> sources,
      TaskContext context,
      PlanMaker plans) {
    this.table = table;
    this.columns = columns;
    this.sources = sources.listIterator();
    this.context = context;
    readers =
        new Readers(
            Program.newBuilder()
                .setRecords(RecordKind.CSV_ROWS)
                .setStage(StageProgram.getDefaultInstance())
                .setText(table.getForOutputs())
                .setMemoryBytes(context.memoryBytes())
                .build(),
            plans);
    targets = columns.stream().map(FedColumn::new).toList();
  }

  /** The listener hears the place of each split that is opened. */
  public TableFeed telling(IntConsumer listener) {
    reached = listener;
    return this;
  }

  /** Makes it give only about so small a part of each split. */
  public TableFeed thinned(int part) {
    thinning = part;
    return this;
  }

  @Override
  public boolean next(RowBlock into) throws IOException {
    for (int column = 0; column < targets.size(); column++) {
      targets.get(column).start(into.columns().get(column));
    }
    int rows = 0;
    while (rows < RowBlock.MOST_ROWS
        && !FedColumn.areFull(targets)
        && (file != null || sources.hasNext())) {
      context.alive();
      FileFeed open = file != null ? file : open(sources.next());
      int added = rowsLeft == 0 ? 0 : open.add(Math.clamp(rowsLeft, 1, RowBlock.MOST_ROWS - rows));
      rowsLeft -= added;
      absent.forEach(
          (column, value) ->
              value.ifPresentOrElse(each -> column.add(each, added), () -> column.addNulls(added)));
      rows += added;
      if (added == 0) {
        close();
      }
    }
    return rows > 0;
  }

  @Override
  public void close() throws IOException {
    try (var _ = input) {
      input = null;
      file = null;
    }
  }

  private FileFeed open(Source source) throws IOException {
    reached.accept(sources.previousIndex());
    readers = source.path().equals(lastPath) ? readers : readers.anew();
    // The header was judged when the table was described.
    RowInput rows =
        readers.open(
            table.getShowsHidden() ? source.showingHidden(table.getShowsDead()) : source, _ -> {});
    input = rows;
    lastPath = source.path();
    rowsLeft =
        thinning == 1
            ? Long.MAX_VALUE
            : Math.round((double) table.getRows() * source.size() / table.getBytes() / thinning);
    List<String> names =
        table.getHeadersList().stream()
            .filter(header -> header.getWrittenList().equals(rows.columnNames()))
            .<List<String>>map(TableHeader::getColumnsList)
            .findFirst()
            .orElse(rows.columnNames());
    requireKnown(names, source);
    absent.clear();
    List<FedColumn> present = new ArrayList<>();
    FedColumn positions = null;
    for (int column = 0; column < targets.size(); column++) {
      FedColumn target = targets.get(column);
      target.place = names.indexOf(columns.get(column).getName());
      if (target.place >= 0) {
        present.add(target);
      } else if (target.type.getName().equals(table.getPathColumn())) {
        absent.put(target, Optional.of(FolderValue.ofText(table.getPathColumn(), source.path())));
      } else if (table.getShowsHidden() && target.type.getName().equals(TableNames.ROW)) {
        positions = target;
      } else {
        absent.put(target, FolderValue.in(target.type, rows.folderValues()));
      }
    }
    file =
        rows instanceof ParquetRows parquet
            ? new ParquetFeed(parquet, present)
            : new TextFeed(
                (RowReader) rows,
                present,
                positions == null
                    ? null
                    : new RowPositions(requireNonNull(source.part()), positions));
    return file;
  }

  /** A header that is read otherwise than it was described would give nothing but NULLs. */
  private void requireKnown(List<String> names, Source source) {
    Set<String> unknown = new LinkedHashSet<>(names);
    unknown.remove("");
    table.getColumnsList().forEach(column -> unknown.remove(column.getName()));
    table.getUnreadableList().forEach(unknown::remove);
    if (!unknown.isEmpty()) {
      throw new TaskException(
          Blame.INPUT,
          "%s has a column %s that its schema lacks; get the file and put it again"
              .formatted(source.path(), BadRecordException.quote(unknown.iterator().next())));
    }
  }
}
