package org.deskfarm.engine.shuffle;

import java.util.List;

/**
 * The shape of a job's shuffled records.
 *
 * @param partitionFields how many leading fields choose the partition
 * @param groupFields how many leading fields are equal within a group, which no boundary parts
 * @param keyFields how many leading fields records are sorted by
 */
public record RecordLayout(List<Type> types, int partitionFields, int groupFields, int keyFields) {
  /** What a field holds. */
  public enum Type {
    /** A long, in signed order. */
    NUMBER,
    /** Bytes, in unsigned order; a prefix sorts first. */
    TEXT
  }

  public RecordLayout {
    types = List.copyOf(types);
    if (types.isEmpty() || partitionFields > keyFields || keyFields > types.size()) {
      throw new IllegalArgumentException(
          types + " can't have " + partitionFields + " of " + keyFields + " key fields");
    }
  }

  /** For records whose whole key is their group. */
  public RecordLayout(List<Type> types, int partitionFields, int keyFields) {
    this(types, partitionFields, keyFields, keyFields);
  }

  public int fields() {
    return types.size();
  }

  public boolean hasText() {
    return types.contains(Type.TEXT);
  }
}
