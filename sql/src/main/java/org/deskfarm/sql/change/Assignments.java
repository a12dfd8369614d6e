package org.deskfarm.sql.change;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.sql.plan.RefusedStatementException;

/** Values for some of a table's columns, as they are written. */
record Assignments(List<String> columns, List<String> values) {
  /** Reads what follows SET. */
  static Assignments read(Clause list) {
    var read = new Assignments(new ArrayList<>(), new ArrayList<>());
    for (Clause item : list.items()) {
      boolean several = item.at("(");
      List<String> names = several ? item.names() : List.of(item.name());
      item.expect("=");
      List<Clause> values = List.of(item);
      if (several) {
        var _ = item.take("row");
        if (!item.at("(") || item.peekInside().atAny(StatementReader.QUERY_STARTS)) {
          throw Clause.unsupported("one value for several columns; set each by itself");
        }
        values = item.inside().items();
        item.expectEnd();
      }
      if (values.size() != names.size()) {
        throw new RefusedStatementException(
            "SET gives %d values for %d columns.".formatted(values.size(), names.size()));
      }
      read.columns.addAll(names);
      values.forEach(value -> read.values.add(value.value()));
    }
    return read;
  }
}
