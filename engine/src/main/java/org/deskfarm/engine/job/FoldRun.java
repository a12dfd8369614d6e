package org.deskfarm.engine.job;

import org.deskfarm.api.Combiner;
import org.deskfarm.api.Schema;
import org.deskfarm.api.Text;
import org.deskfarm.api.Tuple;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.shuffle.BaseWriter;
import org.deskfarm.engine.shuffle.RecordCursor;
import org.deskfarm.engine.shuffle.Rows;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** Makes one range of a kept base, folded by the job's combiner if it has one. */
final class FoldRun implements BaseWriter.Fold {
  private final Combiner combiner;
  private final Schema schema;
  private CombinerFold.@Nullable View total;
  private @Nullable Next next;

  private FoldRun(Combiner combiner, Schema schema) {
    this.combiner = combiner;
    this.schema = schema;
  }

  static TaskOutput.Builder run(LoadedJob loaded, Workload workload, TaskContext context) {
    FoldRun fold =
        loaded.job instanceof Combiner combiner ? new FoldRun(combiner, loaded.schema) : null;
    return BaseWriter.write(loaded.layout(), workload, context, fold);
  }

  /** The rows and the cursor are the same ones each time. */
  @Override
  public void fold(Rows rows, RecordCursor cursor) {
    if (total == null || next == null) {
      total = new CombinerFold.View(schema, rows);
      next = new Next(cursor, new TextViews(schema.size()));
    }
    try {
      combiner.combine(total, next);
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw Thrown.failure("The job", "combine", e);
    }
  }

  private static final class Next extends Tuple {
    private final RecordCursor cursor;
    private final TextViews texts;

    Next(RecordCursor cursor, TextViews texts) {
      this.cursor = cursor;
      this.texts = texts;
    }

    @Override
    protected long number(int field) {
      return cursor.number(field);
    }

    @Override
    protected Text text(int field) {
      return texts.of(field, cursor.bytes(), cursor.offset(field), cursor.length(field));
    }
  }
}
