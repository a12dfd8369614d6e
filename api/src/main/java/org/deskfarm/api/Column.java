package org.deskfarm.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A CSV column, found by its name in each file's header, whatever its place or letter case. Keep it
 * in a constant: it is looked up once per file.
 *
 * <pre>{@code
 * static final Column PAID = Column.named("paid_cents");
 * long paid = row.getLong(PAID);
 * }</pre>
 */
public final class Column {
  private static final Map<String, Column> BY_NAME = new LinkedHashMap<>();

  private final String name;
  private final int id;

  private Column(String name, int id) {
    this.name = name;
    this.id = id;
  }

  public static Column named(String name) {
    synchronized (BY_NAME) {
      return BY_NAME.computeIfAbsent(name, unused -> new Column(name, BY_NAME.size()));
    }
  }

  /** For readers: every column that has been named in this process, in the order of their ids. */
  public static List<Column> all() {
    synchronized (BY_NAME) {
      return List.copyOf(BY_NAME.values());
    }
  }

  public String name() {
    return name;
  }

  /** A small number, unique to the name within this process, by which readers cache its place. */
  public int id() {
    return id;
  }

  @Override
  public String toString() {
    return name;
  }
}
