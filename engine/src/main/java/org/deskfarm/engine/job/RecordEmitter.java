package org.deskfarm.engine.job;

import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Text;
import org.jspecify.annotations.Nullable;

/** Sees to it that a record holds only what was set for it, by one thread and for one input. */
abstract class RecordEmitter extends Emitter {
  /** In {@link #setFor}: set for an earlier input record, and neither emitted nor set again. */
  private static final long LEFT_OVER = -1;

  /** The number of the record for which each field was last set. */
  private final long[] setFor;

  /** Null if the job's code can start no thread. */
  private final @Nullable Turn turn;

  private long record = 1;
  private boolean begun;
  private boolean anyLeftOver;

  /** The job's code lies between a failure and the task's end, and might swallow it. */
  private @Nullable RuntimeException failure;

  RecordEmitter(int fields, boolean threads) {
    setFor = new long[fields];
    turn = threads ? new Turn() : null;
  }

  abstract void putNumber(int field, long value);

  abstract void putText(int field, Text value);

  /** Sends the record on, and unsets its fields. */
  abstract void send();

  abstract void unsetFields();

  /** As {@link #emitColumns}, when no field is set. */
  boolean sendColumns(long[][] columns, int count) {
    return false;
  }

  @Override
  protected final void setNumber(int field, long value) {
    begin(field);
    putNumber(field, value);
  }

  @Override
  protected final void setText(int field, Text value) {
    begin(field);
    putText(field, value);
  }

  @Override
  public final void emit() {
    takeTurn();
    try {
      if (anyLeftOver) {
        refuseLeftOvers();
      }
      send();
    } catch (RuntimeException e) {
      failure = failure == null ? e : failure;
      throw e;
    } finally {
      end();
    }
  }

  @Override
  protected final boolean emitColumns(long[][] columns, int count) {
    takeTurn();
    if (begun) {
      return false;
    }
    try {
      return !anyLeftOver && sendColumns(columns, count);
    } catch (RuntimeException e) {
      failure = failure == null ? e : failure;
      throw e;
    } finally {
      end();
    }
  }

  @Override
  public final void discard() {
    takeTurn();
    unsetFields();
    end();
  }

  /** The job's {@code map} has returned. */
  final void endOfInputRecord() {
    takeTurn();
    if (begun) {
      for (int field = 0; field < setFor.length; field++) {
        setFor[field] = setFor[field] == record ? LEFT_OVER : setFor[field];
      }
      anyLeftOver = true;
      unsetFields();
    }
    end();
  }

  /** The job has emitted all. A thread that it left running never gets another turn. */
  final void close() {
    if (turn != null) {
      turn.takeForGood();
    }
    if (failure != null) {
      throw Thrown.failure("The job", "emit", failure);
    }
  }

  /** Whether the record that is about to be sent has this field. */
  final boolean isSet(int field) {
    return setFor[field] == record;
  }

  private void begin(int field) {
    takeTurn();
    setFor[field] = record;
    begun = true;
  }

  private void takeTurn() {
    if (turn != null) {
      turn.take();
    }
  }

  private void end() {
    record++;
    begun = false;
    if (turn != null) {
      turn.giveBack();
    }
  }

  /**
   * The job either skipped that input or meant to carry the field over, and only it knows which.
   */
  private void refuseLeftOvers() {
    for (int field = 0; field < setFor.length; field++) {
      if (setFor[field] == LEFT_OVER) {
        throw new BadRecordException(
            ("the job's field %d was set for an earlier record that was not emitted. To skip a"
                    + " record, call out.discard(); to carry a value over, keep it in the job.")
                .formatted(field + 1));
      }
    }
    anyLeftOver = false;
  }
}
