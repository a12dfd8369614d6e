package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.jspecify.annotations.Nullable;

/** Merges pieces of one key range into runs that hold only that range: its part of a kept base. */
public final class BaseWriter {
  /** Folds the cursor's record into row 0 of the total, whose key it has. */
  public interface Fold {
    void fold(Rows total, RecordCursor next);
  }

  private final RecordLayout layout;
  private final RecordSink sink;
  private final int partition;
  private final Rows total;
  private final boolean[] isText;

  private BaseWriter(RecordLayout layout, RecordSink sink, int partition) {
    this.layout = layout;
    this.sink = sink;
    this.partition = partition;
    total = new Rows(layout);
    isText = total.isText;
  }

  /** Returns the runs, and what was read to make them. With no fold, every record is kept. */
  public static TaskOutput.Builder write(
      RecordLayout layout, Workload workload, TaskContext context, @Nullable Fold fold) {
    int partition = workload.getTask().getReduce().getPartition();
    // To the writer this is a map that keeps one partition.
    Workload.Builder map = workload.toBuilder();
    map.getTaskBuilder()
        .setKey(workload.getTask().getStateKey())
        .getMapBuilder()
        .addBandsBuilder()
        .setFirstRange(partition)
        .setRanges(1);
    context.halveMemory();
    ShuffleWriter writer = ShuffleWriter.inOrder(layout, map.build(), context);
    var base = new BaseWriter(layout, writer.sink(), partition);
    try (var reader = new ShuffleReader(layout, workload, context)) {
      RecordCursor records = reader.open();
      context.start();
      base.copy(records, fold, context);
      TaskOutput.Builder written = writer.finish(0);
      if (written.getRunsList().stream().mapToLong(MapOutput::getRecords).sum()
          != written.getOutputRecords()) {
        throw ShuffleFaults.corruption("Keys changed while their records were folded");
      }
      return reader.report(TaskOutput.newBuilder().addAllRuns(written.getRunsList()));
    }
  }

  private void copy(RecordCursor records, @Nullable Fold fold, TaskContext context) {
    for (boolean more = records.next(); more; ) {
      take(records);
      for (more = records.next();
          more && fold != null && hasKeyOfTotal(records);
          more = records.next()) {
        fold.fold(total, records);
        total.dropStaleText();
      }
      emit();
      context.alive();
    }
  }

  private void take(RecordCursor record) {
    total.clear();
    for (int field = 0; field < isText.length; field++) {
      if (isText[field]) {
        total.setText(0, field, record.bytes(), record.offset(field), record.length(field));
      } else {
        total.setNumber(0, field, record.number(field));
      }
    }
  }

  private boolean hasKeyOfTotal(RecordCursor record) {
    for (int field = layout.keyFields() - 1; field >= 0; field--) {
      long cell = total.cell(0, field);
      if (isText[field] ? !hasText(record, field, cell) : record.number(field) != cell) {
        return false;
      }
    }
    return true;
  }

  private boolean hasText(RecordCursor record, int field, long cell) {
    int from = record.offset(field);
    return Arrays.equals(
        record.bytes(),
        from,
        from + record.length(field),
        total.text(),
        Rows.offset(cell),
        Rows.offset(cell) + Rows.length(cell));
  }

  private void emit() {
    for (int field = 0; field < isText.length; field++) {
      long cell = total.cell(0, field);
      if (isText[field]) {
        sink.setText(field, total.text(), Rows.offset(cell), Rows.length(cell));
      } else {
        sink.setNumber(field, cell);
      }
    }
    if (layout.partitionFields() == 0) {
      sink.emit(partition);
    } else {
      sink.emit();
    }
  }
}
