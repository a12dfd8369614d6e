package org.deskfarm.engine.shuffle;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.Sums;

/**
 * Follows the values that rise as a map goes through its input, such as ids and times. Each split's
 * lie in a short stretch of their range, which sorting by key would hide from a piece's packing.
 */
final class SerialFields {
  /** A field is followed if it hasn't fallen within a split in the map's first so many records. */
  private static final int TRIAL_ROWS = 256;

  /** After the trial, so many rows of each batch are looked at one by one. */
  private static final int LOOKED_AT = 4;

  private static final class Field {
    final int number;
    final List<SerialEncoder.Stretch> stretches = new ArrayList<>();

    /** The greatest common divisor of the steps within splits. */
    long stride;

    long last;

    Field(int number) {
      this.number = number;
    }

    /**
     * Returns whether the values fell in the first so many steps, which alone tell the stride. If
     * they mislead, some blocks will have no codes.
     */
    boolean follow(long[] values, int from, int to, int looked, boolean startsSplit) {
      long previous = startsSplit ? values[from] : last;
      var stretch =
          startsSplit ? new SerialEncoder.Stretch(previous, previous) : stretches.removeLast();
      long steps = 0;
      for (int row = from; row < Math.min(to, from + looked); row++) {
        long step = values[row] - previous;
        previous = values[row];
        steps |= step;
        takeStep(step);
      }
      last = values[to - 1];
      long smallest = Math.min(stretch.smallest(), Sums.smallest(values, from, to));
      long largest = Math.max(stretch.largest(), Sums.largest(values, from, to));
      takeStep(previous - smallest);
      takeStep(largest - previous);
      stretches.add(new SerialEncoder.Stretch(smallest, largest));
      return steps < 0;
    }

    private void takeStep(long step) {
      if (step != stride && stride != 1) {
        stride = divisor(Math.abs(step), stride);
      }
    }

    private static long divisor(long one, long other) {
      return other == 0 ? one : divisor(other, one % other);
    }
  }

  private final List<Field> fields = new ArrayList<>();
  private boolean startsSplit = true;
  private long seen;

  /** Keys are left out, since their order already makes them small. */
  SerialFields(RecordLayout layout) {
    for (int field = Math.max(1, layout.keyFields()); field < layout.fields(); field++) {
      if (layout.types().get(field) == RecordLayout.Type.NUMBER) {
        fields.add(new Field(field));
      }
    }
  }

  /** Takes some rows of the current split, in the order in which they were emitted. */
  void add(Rows rows, int from, int to) {
    if (from == to) {
      return;
    }
    int looked = seen < TRIAL_ROWS ? to - from : LOOKED_AT;
    for (int i = fields.size() - 1; i >= 0; i--) {
      Field field = fields.get(i);
      if (field.follow(rows.columns[field.number], from, to, looked, startsSplit)
          && seen < TRIAL_ROWS) {
        fields.remove(i);
      }
    }
    startsSplit = false;
    seen += to - from;
  }

  void nextSplit() {
    startsSplit = true;
  }

  /** For the rows that were added since the last call. */
  List<SerialEncoder> takeEncoders() {
    List<SerialEncoder> encoders = new ArrayList<>();
    for (Field field : seen < TRIAL_ROWS ? List.<Field>of() : fields) {
      SerialEncoder encoder =
          SerialEncoder.of(field.number, Math.max(1, field.stride), field.stretches);
      if (encoder != null && encoders.size() < SerialTable.MOST_IN_A_PIECE) {
        encoders.add(encoder);
      }
      field.stretches.subList(0, field.stretches.size() - 1).clear();
    }
    return encoders;
  }
}
