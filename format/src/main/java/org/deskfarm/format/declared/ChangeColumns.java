package org.deskfarm.format.declared;

import java.util.List;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TypedColumn;

/**
 * The places of the columns in the answer of a query that changes a table. Each row is either one
 * that is born, or the news of one part: the lines that die there, and its vector so far.
 *
 * @param values how many columns the table has. They come first
 */
public record ChangeColumns(int values) {
  /** Those of a file of vectors, which has each of them as a row too. */
  public static final List<TypedColumn> OF_VECTORS =
      List.of(
          TypedColumn.newBuilder().setName("part").setType(ColumnType.INTEGER).build(),
          TypedColumn.newBuilder().setName("vector").setType(ColumnType.VARCHAR).build());

  /** Those of a file of erased keys: a key's hash, and the next 60 bits of the same digest. */
  public static final List<TypedColumn> OF_ERASED_KEYS =
      List.of(
          TypedColumn.newBuilder().setName("hash").setType(ColumnType.BIGINT).build(),
          TypedColumn.newBuilder().setName("rest").setType(ColumnType.BIGINT).build());

  /** What becomes of a row that is no part's news. */
  public enum Fate {
    /** It takes another's place. */
    REPLACES,
    INSERTED,
    /** It is left out, since its key was erased. */
    BARRED,
    /** The same for one that would take another's place, and so fails the statement. */
    REFUSED,
    /** It stands for an erased key, whose digest is in its hash and its source. */
    ERASED_KEY;

    /** As a query gives it. */
    public int number() {
      return List.of(values()).indexOf(this);
    }
  }

  public static ChangeColumns of(TableChange change) {
    return new ChangeColumns(change.getDefinition().getColumnsCount());
  }

  /** See {@link TableNames#SOURCE}. */
  public int source() {
    return values;
  }

  /** Of the cluster key, or 0. */
  public int hash() {
    return values + 1;
  }

  /** See {@link Fate}. */
  public int fate() {
    return values + 2;
  }

  /** The rest are there only if rows may die, and are NULL in a row that is born. */
  public int part() {
    return values + 3;
  }

  public int lines() {
    return values + 4;
  }

  /** In base 64. */
  public int vector() {
    return values + 5;
  }

  /** Whether it rewrites a table so that the rows of some keys are gone for good. */
  public static boolean erases(TableChange change) {
    return change.hasLineage() && change.getBaseCommit() != 0;
  }

  public int count(TableChange change) {
    return (change.getKills() ? vector() : fate()) + 1;
  }
}
