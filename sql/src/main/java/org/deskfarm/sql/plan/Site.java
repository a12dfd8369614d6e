package org.deskfarm.sql.plan;

/** Where a value can be given another type before a statement is planned. */
sealed interface Site {
  /** A guessed column, by its table's place and its own. */
  record Origin(int table, int column, int scale) implements Site {}

  /** An expression in the statement, by the label that {@link LabelledStatement} gives it. */
  record Slot(String label) implements Site {
    static final String OPERAND = "deskfarm_operand_";

    /** Of a SELECT's list. */
    static final String ITEM = "deskfarm_item_";
  }
}
