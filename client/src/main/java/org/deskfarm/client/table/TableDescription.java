package org.deskfarm.client.table;

import java.util.List;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.NamedFile;

/**
 * What the files at a name or a pattern are, whether or not they make a table.
 *
 * @param files those that a job would read, each with its schema if it is a table
 * @param sideFiles as in {@code InputFiles}
 * @param leftOut the hidden paths
 * @param problems why some of the files are no tables
 * @param version the {@code OpenedVersion}, by which a job is submitted on just these files
 * @param surveyed some of the schemas are not those that the catalogue gave
 */
public record TableDescription(
    List<NamedFile> files,
    List<NamedFile> sideFiles,
    List<String> leftOut,
    List<String> problems,
    long version,
    boolean surveyed) {
  /** The table, if each of its rows is a record. */
  public TableSchema table() throws NotATable {
    TableSchema table = withAnyTotals();
    String doubt = FileSchema.doubtOfRows(table);
    if (doubt != null) {
      throw new NotATable(doubt);
    }
    return table;
  }

  /** The table, though some of its rows may be totals of others. */
  public TableSchema withAnyTotals() throws NotATable {
    if (!problems.isEmpty()) {
      throw new NotATable(problems.getFirst());
    }
    try {
      return TableSchema.of(files);
    } catch (IllegalArgumentException conflict) {
      throw new NotATable(String.valueOf(conflict.getMessage()), conflict);
    }
  }
}
