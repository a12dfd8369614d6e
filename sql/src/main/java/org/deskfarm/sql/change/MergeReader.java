package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.change.MergeInto.Action;
import org.deskfarm.sql.change.MergeInto.Match;
import org.deskfarm.sql.change.MergeInto.When;
import org.deskfarm.sql.plan.RefusedStatementException;

/** Reads a MERGE, from its USING on. */
final class MergeReader {
  private static final Assignments NONE = new Assignments(List.of(), List.of());

  private MergeReader() {}

  static MergeInto read(String with, String alias, Clause rest) {
    rest.expect("using");
    Clause source = rest.upTo(Set.of("on", "using"));
    String written = source.text();
    String sourceAlias = aliasOf(source);
    String joining =
        rest.take("on")
            ? "ON (" + rest.upTo(Set.of("when")).text() + ")"
            : rest.one() + " " + rest.one();
    if (!source.isEmpty() || !rest.at("when")) {
      throw Clause.unsupported("a join as a MERGE's source, unless it is in a subquery");
    }
    List<When> clauses = new ArrayList<>();
    while (rest.take("when")) {
      When next = clause(rest.upTo(Set.of("when", "returning")));
      if (clauses.stream()
          .anyMatch(
              earlier -> earlier.match() == next.match() && earlier.condition().equals("true"))) {
        throw new RefusedStatementException(
            "A WHEN of the MERGE follows one that takes all its rows.");
      }
      clauses.add(next);
    }
    return new MergeInto(with, alias, written, sourceAlias, joining, clauses);
  }

  /** Moves past one table, subquery or function, and its alias. */
  private static String aliasOf(Clause source) {
    String name = "unnamed_subquery";
    if (!source.at("(")) {
      name = source.name();
    }
    if (source.at("(")) {
      var _ = source.one();
    }
    if (source.take("as") || !source.isEmpty()) {
      name = source.name();
    }
    if (source.at("(")) {
      var _ = source.one();
    }
    return SqlText.identifier(name);
  }

  private static When clause(Clause words) {
    Match match = Match.BOTH;
    if (words.take("not", "matched", "by", "source")) {
      match = Match.TABLE_ONLY;
    } else if (words.take("not", "matched", "by", "target") || words.take("not", "matched")) {
      match = Match.SOURCE_ONLY;
    } else {
      words.expect("matched");
    }
    String condition = words.take("and") ? "(" + words.upTo(Set.of("then")).text() + ")" : "true";
    words.expect("then");
    if (words.take("do", "nothing")) {
      return new When(match, condition, Action.NOTHING, NONE);
    } else if (words.take("error")) {
      return new When(
          match,
          condition,
          Action.ERROR,
          new Assignments(List.of(), List.of(words.isEmpty() ? "''" : words.text())));
    } else if (match != Match.SOURCE_ONLY && words.take("delete")) {
      return new When(match, condition, Action.DELETE, NONE);
    }
    words.expect(match == Match.SOURCE_ONLY ? "insert" : "update");
    Assignments set = NONE;
    Action action = Action.SET;
    if (words.take("by", "name")) {
      action = Action.BY_NAME;
    } else if (words.take("by", "position")
        || words.take("set", "*")
        || words.at("*")
        || words.isEmpty()) {
      action = Action.BY_POSITION;
    } else if (words.take("set")) {
      set = Assignments.read(words);
    } else if (!words.take("default", "values")) {
      List<String> columns = words.at("(") ? words.names() : List.of();
      words.expect("values");
      set = new Assignments(columns, words.inside().items().stream().map(Clause::value).toList());
    }
    var _ = words.take("*");
    words.expectEnd();
    return new When(match, condition, action, set);
  }
}
