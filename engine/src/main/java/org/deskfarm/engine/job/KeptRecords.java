package org.deskfarm.engine.job;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.regex.Pattern;
import org.deskfarm.api.InputRecord;
import org.deskfarm.api.Job;
import org.deskfarm.api.Line;
import org.deskfarm.api.Row;
import org.deskfarm.api.Text;

/** Readers reuse one object for all records. These stand in for it where a job might keep it. */
final class KeptRecords {
  private static final Pattern ROW_TYPES =
      Pattern.compile("\\b(%s|%s)\\b".formatted(Row.class.getName(), InputRecord.class.getName()));

  private record OwnLine(Text text, String file, long lineNumber) implements Line {}

  private long current;

  /** A line that stays as it is. */
  static Line copy(Line line) {
    return new OwnLine(line.text().copy(), line.file(), line.lineNumber());
  }

  /** Whether the job has a field for a row or a collection of rows. */
  static boolean mayKeepRows(Job job) {
    try {
      for (Class<?> type = job.getClass(); type != Job.class; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (ROW_TYPES.matcher(field.getGenericType().getTypeName()).find()) {
            return true;
          }
        }
      }
      return false;
    } catch (LinkageError | TypeNotPresentException fieldOfAMissingType) {
      return true;
    }
  }

  /** The row, until {@link #expire} is called. */
  Row lend(Row row) {
    long lent = current;
    return (Row)
        Proxy.newProxyInstance(
            Row.class.getClassLoader(),
            new Class<?>[] {Row.class},
            (_, method, arguments) -> {
              if (lent != current) {
                throw new IllegalStateException(
                    "A Row is reused, and can't be read after map has returned. Keep a copy of its"
                        + " values instead.");
              }
              try {
                return method.invoke(row, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  void expire() {
    current++;
  }
}
