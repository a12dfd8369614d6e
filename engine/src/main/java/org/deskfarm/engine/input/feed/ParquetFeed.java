package org.deskfarm.engine.input.feed;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.parquet.ParquetBatch;
import org.deskfarm.engine.input.parquet.ParquetColumn;
import org.deskfarm.engine.input.parquet.ParquetValues;
import org.deskfarm.engine.input.scan.ParquetRows;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TypedColumn;

/** Feeds a Parquet file's rows, a batch of each column at a time. */
final class ParquetFeed implements FileFeed {
  private final ParquetRows file;
  private final List<FedColumn> targets;
  private long nextRow;

  ParquetFeed(ParquetRows file, List<FedColumn> targets) {
    this.file = file;
    this.targets = targets;
  }

  @Override
  public int add(int mostRows) {
    int count = Math.min(mostRows, file.restOfBatch(nextRow));
    if (count == 0) {
      return 0;
    }
    for (FedColumn target : targets) {
      ParquetValues values = file.at(target.place);
      try {
        if (values instanceof ParquetColumn stored) {
          add(stored, stored.seekUnchecked(nextRow), count, target);
        } else {
          for (int each = 0; each < count; each++) {
            addNumber(BigDecimal.valueOf(values.number(values.seek(nextRow + each))), target);
          }
        }
      } catch (BadRecordException e) {
        throw refusal(target.named(e));
      } catch (ArithmeticException e) {
        throw refusal(
            target.named(
                new BadRecordException("a value doesn't fit a " + ColumnTypes.spell(target.type))));
      }
    }
    nextRow += count;
    return count;
  }

  private static void add(ParquetColumn stored, int from, int count, FedColumn target) {
    ParquetBatch batch = stored.batch;
    // A column that has no values may have any type.
    ColumnType wanted = target.type.getType();
    if (stored.isText() && (wanted == ColumnType.VARCHAR || wanted == ColumnType.BLOB)) {
      target.addStrings(batch, from, count);
      return;
    } else if (isAsStored(stored, target) && fit(stored, from, count, target.type)) {
      target.addAll(batch.numbers(), from, count, false);
      for (int at = from; at < from + count && stored.mayHaveNulls(); at++) {
        if (stored.isNull(at)) {
          target.clear(from + count - at);
        }
      }
      return;
    }
    for (int at = from; at < from + count; at++) {
      if (stored.isNull(at)) {
        target.addNulls(1);
      } else {
        addConverted(stored, at, target);
      }
    }
  }

  private static boolean isAsStored(ParquetColumn stored, FedColumn target) {
    return switch (target.type.getType()) {
      case BOOLEAN -> stored.type == PhysicalType.BOOLEAN;
      case FLOAT -> stored.type == PhysicalType.FLOAT;
      case DOUBLE -> stored.type == PhysicalType.DOUBLE;
      case DATE -> stored.isDate();
      case TIME, TIMESTAMP, TIMESTAMPTZ -> stored.unit() == LogicalType.TimeUnit.MICROS;
      default ->
          ColumnTypes.isExact(target.type.getType())
              && stored.isScaledBy(target.type.getScale())
              && !stored.unsigned;
    };
  }

  /** A table's type may rest on the ranges in a footer, which are only its writer's word. */
  private static boolean fit(ParquetColumn stored, int from, int count, TypedColumn type) {
    if (type.getType() != ColumnType.DECIMAL || type.getPrecision() > ColumnTypes.SHORT_PRECISION) {
      return true;
    }
    long greatest = Math.powExact(10L, type.getPrecision()) - 1;
    long[] numbers = stored.batch.numbers();
    long outside = 0;
    for (int at = from; at < from + count; at++) {
      outside |= (greatest - numbers[at]) | (greatest + numbers[at]);
    }
    return outside >= 0;
  }

  private static void addConverted(ParquetColumn stored, int at, FedColumn target) {
    if (target.type.getType() == ColumnType.VARCHAR || stored.isText()) {
      throw new BadRecordException(
          "there is a value, though the file's footer says that all are null");
    }
    switch (target.type.getType()) {
      case TIME, TIMESTAMP, TIMESTAMPTZ -> target.add(stored.micros(at));
      case UUID -> target.add(stored.uuid(at));
      default -> {
        if (stored.isFloating()) {
          target.addReal(stored.floating(at));
        } else if (target.isShortExact() && stored.hasDecimalsInBytes(target.type.getScale())) {
          target.add(stored.unscaled(at));
        } else {
          addNumber(stored.decimal(at), target);
        }
      }
    }
  }

  private static void addNumber(BigDecimal value, FedColumn target) {
    if (target.type.getType() == ColumnType.DOUBLE) {
      target.addReal(value.doubleValue());
    } else if (TypedValue.holds(target.type, value)) {
      target.add(value.setScale(target.type.getScale()).unscaledValue());
    } else {
      throw new ArithmeticException();
    }
  }

  private TaskException refusal(BadRecordException cause) {
    return new TaskException(Blame.INPUT, file.file() + ": " + cause.getMessage(), cause);
  }
}
