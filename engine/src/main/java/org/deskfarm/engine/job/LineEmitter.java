package org.deskfarm.engine.job;

import java.util.Arrays;
import org.deskfarm.api.Output;
import org.deskfarm.api.Schema;
import org.deskfarm.api.Text;
import org.deskfarm.api.Tuple;
import org.deskfarm.engine.TaskContext;

/** Writes a map's records as lines of the job's output, in a run with no reducers. */
final class LineEmitter extends RecordEmitter {
  private final Schema schema;
  private final Output out;
  private final TaskContext context;
  private final long[] numbers;
  private final Text[] texts;

  private final Tuple record =
      new Tuple() {
        @Override
        protected long number(int field) {
          return numbers[field];
        }

        @Override
        protected Text text(int field) {
          return texts[field];
        }
      };

  LineEmitter(Schema schema, Output out, TaskContext context, boolean threads) {
    super(schema.size(), threads);
    this.schema = schema;
    this.out = out;
    this.context = context;
    numbers = new long[schema.size()];
    texts = new Text[schema.size()];
    Arrays.setAll(texts, _ -> new Text());
    unsetFields();
  }

  @Override
  void putNumber(int field, long value) {
    numbers[field] = value;
  }

  @Override
  void putText(int field, Text value) {
    byte[] bytes = texts[field].bytes();
    if (bytes.length < value.length()) {
      bytes = new byte[value.length()];
    }
    System.arraycopy(value.bytes(), value.offset(), bytes, 0, value.length());
    texts[field].wrap(bytes, 0, value.length());
  }

  @Override
  void send() {
    schema.write(record, out);
    unsetFields();
    context.alive();
  }

  @Override
  public Output output() {
    return out;
  }

  @Override
  void unsetFields() {
    for (int field = 0; field < numbers.length; field++) {
      numbers[field] = schema.unset(field);
      texts[field].wrap(texts[field].bytes(), 0, 0);
    }
  }
}
