package org.deskfarm.format.text;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;

/** Joins two sets of options for reading. Each entry of a list is an option of its own. */
public final class OptionMerge {
  private OptionMerge() {}

  /** All of both. Where they differ on one thing, the later holds. */
  public static TextOptions of(TextOptions earlier, TextOptions later) {
    TextOptions.Builder both = earlier.toBuilder();
    if (later.getHasHeader()) {
      both.clearColumns().clearOutput();
    } else if (later.getColumnsCount() > 0) {
      both.clearHasHeader();
    }
    for (FieldDescriptor field : later.getAllFields().keySet()) {
      Map<Object, Object> entries = entries(earlier, field);
      entries.putAll(entries(later, field));
      both.setField(field, isList(field) ? List.copyOf(entries.values()) : later.getField(field));
    }
    return both.build();
  }

  /** Those of the earlier ones on which the later are silent. */
  public static TextOptions onlyIn(TextOptions earlier, TextOptions later) {
    TextOptions.Builder rest = earlier.toBuilder();
    for (FieldDescriptor field : later.getAllFields().keySet()) {
      Map<Object, Object> entries = entries(earlier, field);
      entries.keySet().removeAll(entries(later, field).keySet());
      rest.clearField(field);
      entries.values().forEach(entry -> rest.addRepeatedField(field, entry));
    }
    return rest.build();
  }

  /** Whether both say the same, in whatever order. */
  public static boolean areAlike(TextOptions one, TextOptions other) {
    return one.equals(other)
        || TextOptions.getDescriptor().getFields().stream()
            .allMatch(
                field ->
                    isList(field)
                        ? entries(one, field).equals(entries(other, field))
                        : one.getField(field).equals(other.getField(field)));
  }

  /** The names of {@code --columns} stand for a header, and so only together. */
  private static boolean isList(FieldDescriptor field) {
    return field.isRepeated() && field.getNumber() != TextOptions.COLUMNS_FIELD_NUMBER;
  }

  /** By what each is about. Empty unless the option is a list. */
  private static Map<Object, Object> entries(TextOptions options, FieldDescriptor field) {
    Map<Object, Object> entries = new LinkedHashMap<>();
    for (Object entry : isList(field) ? (List<?>) options.getField(field) : List.of()) {
      entries.put(
          entry instanceof TypedColumn type ? ColumnNames.withoutLayout(type.getName()) : entry,
          entry);
    }
    return entries;
  }
}
