package org.deskfarm.engine.job;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.api.Job;
import org.deskfarm.api.Serial;
import org.jspecify.annotations.Nullable;

/** Finds the columns that a job keeps in its fields, by which a file's header can be known. */
final class NamedColumns {
  private NamedColumns() {}

  static List<Column> of(Job job) {
    List<Column> columns = new ArrayList<>();
    for (Class<?> type = job.getClass(); type != Job.class; type = type.getSuperclass()) {
      for (Field field : fieldsOf(type)) {
        switch (valueOf(field, job)) {
          case Column column -> columns.add(column);
          case Serial serial -> columns.add(serial.column());
          case null, default -> {}
        }
      }
    }
    return columns;
  }

  private static Field[] fieldsOf(Class<?> type) {
    try {
      return type.getDeclaredFields();
    } catch (NoClassDefFoundError e) {
      // A job may have a field of a type that it never uses, and that its jar lacks.
      return new Field[0];
    }
  }

  private static @Nullable Object valueOf(Field field, Job job) {
    try {
      boolean named = field.getType() == Column.class || field.getType() == Serial.class;
      return named && field.trySetAccessible() ? field.get(job) : null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
