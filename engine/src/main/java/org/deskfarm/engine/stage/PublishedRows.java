package org.deskfarm.engine.stage;

import java.util.List;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.PartitionedOutput;
import org.deskfarm.query.StoredColumns;

/** How the answer of a query with an output gets from its last fragment into files. */
final class PublishedRows {
  private final StageProgram stage;
  private final SqlFragment last;

  PublishedRows(StageProgram stage) {
    this.stage = stage;
    last = stage.getSql().hasReduce() ? stage.getSql().getReduce() : stage.getSql().getMaps(0);
  }

  /** Gives the blocks that the {@link #sink} takes. */
  SqlFragment feeding(SqlFragment fragment) {
    List<TypedColumn> columns = columns();
    if (stage.hasParquet()) {
      return PartitionedOutput.feeding(fragment, columns, stage.getParquet());
    }
    return RangedPart.feeding(fragment, columns, columns.size() + (stage.hasChange() ? 1 : 0));
  }

  BlockSink sink(Workload workload) {
    if (stage.hasParquet()) {
      return new ParquetSink(workload, columns(), stage.getParquet());
    }
    return stage.hasChange()
        ? new ChangeSink(workload, feeding(last).getColumnsList())
        : new RangedPart(workload, columns(), last.getColumnsCount());
  }

  private List<TypedColumn> columns() {
    return stage.hasChange()
        ? stage.getChange().getDefinition().getColumnsList()
        : StoredColumns.of(last.getColumnsList());
  }
}
