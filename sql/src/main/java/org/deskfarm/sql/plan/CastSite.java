package org.deskfarm.sql.plan;

/** Where a value can be given another type before a statement is planned. */
sealed interface CastSite {
  /** A guessed column, by its table's place and its own. */
  record Origin(int table, int column, int scale) implements CastSite {}

  /** An expression in the statement, by the label that {@link LabelledStatement} gives it. */
  record Slot(String label) implements CastSite {
    static final String OPERAND = "deskfarm_operand_";

    /** Of a SELECT's list. */
    static final String ITEM = "deskfarm_item_";
  }
}
