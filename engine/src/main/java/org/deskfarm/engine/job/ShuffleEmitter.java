package org.deskfarm.engine.job;

import java.util.stream.IntStream;
import org.deskfarm.api.Output;
import org.deskfarm.api.Schema;
import org.deskfarm.api.SumField;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.shuffle.RecordSink;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** Sends a map's records to the reducers. */
final class ShuffleEmitter extends RecordEmitter {
  private final Schema schema;
  private final RecordSink sink;
  private final TaskContext context;

  /** Descending fields, whose zero is not stored as zero. */
  private final int[] presetFields;

  /** One that is not set has no bytes, and would sort before the negative ones. */
  private final int[] sumFields;

  ShuffleEmitter(Schema schema, RecordSink sink, TaskContext context, boolean threads) {
    super(schema.size(), threads);
    this.schema = schema;
    this.sink = sink;
    this.context = context;
    presetFields = IntStream.range(0, schema.size()).filter(i -> schema.unset(i) != 0).toArray();
    sumFields =
        IntStream.range(0, schema.size())
            .filter(i -> schema.field(i) instanceof SumField)
            .toArray();
    preset();
  }

  @Override
  void putNumber(int field, long value) {
    sink.setNumber(field, value);
  }

  @Override
  void putText(int field, Text value) {
    sink.setText(field, value.bytes(), value.offset(), value.length());
  }

  @Override
  void send() {
    for (int field : sumFields) {
      if (!isSet(field)) {
        set((SumField) schema.field(field), 0);
      }
    }
    sink.emit();
    preset();
    context.alive();
  }

  @Override
  boolean sendColumns(long[][] columns, int count) {
    if (sumFields.length > 0) {
      return false;
    }
    for (int field : presetFields) {
      if (field >= columns.length || columns[field] == null) {
        return false;
      }
    }
    sink.emitColumns(columns, count);
    preset();
    context.alive();
    return true;
  }

  @Override
  void unsetFields() {
    sink.discard();
    preset();
  }

  @Override
  public Output output() {
    throw new TaskException(
        Blame.INPUT, "A map can write the job's output only if it is run with --reducers 0.");
  }

  private void preset() {
    for (int field : presetFields) {
      sink.setNumber(field, schema.unset(field));
    }
  }
}
