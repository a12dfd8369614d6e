package org.deskfarm.api;

import java.util.ArrayList;
import java.util.List;

/** The fields that a job has declared, in order. For the engine: a job has no need of it. */
public final class Schema {
  /** The most fields that a job may declare. */
  public static final int MAX_FIELDS = 1000;

  enum Role {
    PARTITION,
    GROUP,
    SORT,
    VALUE
  }

  private final List<Field> fields = new ArrayList<>();
  private final List<Role> roles = new ArrayList<>();
  private final List<CombinerField> combinerFields = new ArrayList<>();
  private boolean closed;
  boolean readsLines;

  Schema() {}

  <F extends Field> F add(Role role, F field) {
    requireRoom();
    if (!roles.isEmpty() && role.compareTo(roles.get(roles.size() - 1)) < 0) {
      throw new IllegalStateException(
          "Declare fields in this order: partitionBy, groupBy, sortBy, value.");
    }

    fields.add(field);
    roles.add(role);
    return field;
  }

  CombinerField addCombinerField() {
    requireRoom();
    var field = new CombinerField();
    combinerFields.add(field);
    return field;
  }

  private void requireRoom() {
    if (closed) {
      throw new IllegalStateException("Declare fields when the job is constructed, or in setUp.");
    }
    if (fields.size() + combinerFields.size() == MAX_FIELDS) {
      throw new IllegalStateException("A job may declare " + MAX_FIELDS + " fields at most.");
    }
  }

  /** How many values only the combiner sets. {@link #size} leaves them out. */
  public int combinerFields() {
    return combinerFields.size();
  }

  /** Says that the records have those values too, as numbers that follow all the other fields. */
  public void includeCombinerFields() {
    for (int i = 0; i < combinerFields.size(); i++) {
      combinerFields.get(i).index = fields.size() + i;
    }
  }

  void close() {
    closed = true;
  }

  public int size() {
    return fields.size();
  }

  public Field field(int index) {
    return fields.get(index);
  }

  /** Whether the engine holds a field as bytes, and not as a number. */
  public boolean isBytes(int index) {
    return fields.get(index) instanceof TextField || fields.get(index) instanceof SumField;
  }

  /** How many leading fields choose a record's reducer. */
  public int partitionFields() {
    int declared = countUpTo(Role.PARTITION);
    return declared > 0 ? declared : groupFields();
  }

  /** How many leading fields are equal in the records of one group. */
  public int groupFields() {
    return countUpTo(Role.GROUP);
  }

  /** How many leading fields records are sorted by. */
  public int sortFields() {
    return countUpTo(Role.SORT);
  }

  /** What the engine holds for a number field that has not been set: zero, as it is stored. */
  public long unset(int index) {
    return fields.get(index).flip;
  }

  /** Writes a record as a line, with tabs between its fields. */
  public void write(Tuple record, Output out) {
    for (int index = 0; index < fields.size(); index++) {
      if (index > 0) {
        out.tab();
      }
      Field field = fields.get(index);
      if (field instanceof LongField number) {
        out.append(record.get(number));
      } else if (field instanceof DoubleField number) {
        out.append(record.get(number));
      } else if (field instanceof SumField sum) {
        out.append(record.get(sum));
      } else if (field instanceof DateField date) {
        out.append(record.get(date));
      } else {
        // A job may pass on a whole line, or the rest of one, with the tabs that it came with.
        boolean mayHaveTabs = index == fields.size() - 1 && (readsLines || index == 0);
        out.appendField(record.text(index), mayHaveTabs);
      }
    }
    out.endLine();
  }

  private int countUpTo(Role last) {
    int count = 0;
    while (count < roles.size() && roles.get(count).compareTo(last) <= 0) {
      count++;
    }
    return count;
  }
}
