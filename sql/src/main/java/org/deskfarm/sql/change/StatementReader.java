package org.deskfarm.sql.change;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.plan.HiddenColumns;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.plan.SqlPhrase;
import org.deskfarm.sql.plan.StatementText;
import org.jspecify.annotations.Nullable;

/**
 * Splits a statement into its clauses, since DuckDB gives a syntax tree only for a SELECT. Whatever
 * it doesn't know is refused.
 */
public final class StatementReader {
  static final Set<String> QUERY_STARTS =
      Set.of("select", "from", "with", "values", "table", "pivot", "unpivot");

  private static final Set<String> VERBS =
      Set.of("create", "drop", "insert", "update", "delete", "merge", "truncate");

  /** These end a column's type. */
  private static final Set<String> CONSTRAINTS =
      Set.of(
          "not",
          "null",
          "primary",
          "unique",
          "check",
          "default",
          "references",
          "foreign",
          "collate",
          "generated",
          "as",
          "constraint",
          "using");

  private static final Set<String> TABLE_CONSTRAINTS =
      Set.of("primary", "unique", "check", "foreign", "constraint");

  /** Far quicker than a reading, which most queries can do without. */
  private static final Pattern ANY_VERB =
      Pattern.compile("(?i)\\b(" + String.join("|", VERBS) + ")\\b");

  private final String text;
  private final Clause words;
  private final QueryPlanner planner;

  private StatementReader(String statement, QueryPlanner planner) {
    this.planner = planner;
    text = StatementText.withNumberedParameters(StatementText.withPlainSpaces(statement));
    if (HiddenColumns.areNamedIn(text)) {
      throw Clause.unsupported("a name that is one control character");
    }
    var all = new Clause(text, SqlPhrase.of(text));
    words = all.upTo(Set.of(";"));
    if (!all.text().matches("[;\\s]*")) {
      throw new RefusedStatementException(
          "Give one statement at a time. Each is a commit by itself.");
    }
  }

  /** Whether it is for {@link #read}, and no query. */
  public static boolean changesStore(String statement) {
    if (!ANY_VERB.matcher(statement).find()) {
      return false;
    }
    String plain = StatementText.withPlainSpaces(statement);
    var words = new Clause(plain, SqlPhrase.of(plain));
    var _ = leadingWith(words, plain);
    return words.atAny(VERBS);
  }

  /** Throws {@link RefusedStatementException} with the reason. */
  public static TableStatement read(String statement, QueryPlanner planner) {
    return new StatementReader(statement, planner).read();
  }

  /** Those of some parameters that a statement has. */
  public static <T> Map<String, T> usedIn(String statement, Map<String, T> parameters) {
    Set<String> used =
        parameters.isEmpty()
            ? Set.of()
            : StatementText.flattened(SqlPhrase.of(StatementText.withNumberedParameters(statement)))
                .map(SqlPhrase::word)
                .collect(Collectors.toSet());
    Map<String, T> own = new LinkedHashMap<>(parameters);
    own.keySet().removeIf(name -> !used.contains("$" + name.toLowerCase(Locale.ROOT)));
    return own;
  }

  /** A table of a WITH may be named as a verb is, so it goes from bracket to bracket. */
  private static String leadingWith(Clause words, String text) {
    int start = words.position();
    if (!words.take("with")) {
      return "";
    }
    do {
      var _ = words.upTo(Set.of("as"));
      var _ = words.upTo(Set.of("("));
    } while (words.take("(") && words.take(","));
    return text.substring(start, words.position());
  }

  private TableStatement read() {
    if (words.take("create")) {
      return create();
    }
    planner.checkSyntax(text);
    String with = leadingWith(words, text);
    String verb = words.one().toLowerCase(Locale.ROOT);
    if (verb.equals("drop")) {
      return drop();
    }
    switch (verb) {
      case "insert", "merge" -> words.expect("into");
      case "delete" -> words.expect("from");
      case "truncate" -> {
        var _ = words.take("table");
      }
      default -> {}
    }
    // It would count the hidden columns too.
    if (!verb.equals("insert")
        && Subqueries.outermost(SqlPhrase.of(text)).anyMatch(phrase -> phrase.is("#"))) {
      throw Clause.unsupported("a column by its place, as in #1, except in a subquery");
    }
    String path = path();
    boolean aliased =
        words.take("as")
            || !(verb.equals("insert")
                || words.isEmpty()
                || words.atAny(Set.of("set", "using", "where", "returning")));
    String alias = SqlText.identifier(aliased ? words.name() : path);
    RowChanges rows =
        switch (verb) {
          case "insert" -> insertion(with);
          case "merge" -> MergeReader.read(with, alias, words);
          case "update" -> {
            words.expect("set");
            yield correction(
                with, alias, Assignments.read(words.upTo(Set.of("from", "where", "returning"))));
          }
          default -> correction(with, alias, null);
        };
    words.expectEnd();
    return new TableStatement.Change(path, rows);
  }

  private String path() {
    String path = words.atQuotation() ? words.name() : "";
    if (!path.startsWith("/")) {
      throw new RefusedStatementException(
          "A table is named by its path in the store, in single quotes, as in '/claims'.");
    }
    return path;
  }

  private Correction correction(String with, String alias, @Nullable Assignments set) {
    String others =
        words.take(set == null ? "using" : "from")
            ? words.upTo(Set.of("where", "returning")).text()
            : "";
    String condition = words.take("where") ? words.upTo(Set.of("returning")).text() : "true";
    return new Correction(with, alias, set, others, condition);
  }

  private Insertion insertion(String with) {
    boolean byName = words.take("by", "name");
    var _ = words.take("by", "position");
    boolean listed =
        words.at("(") && !words.peekInside().atAny(QUERY_STARTS) && !words.peekInside().at("(");
    List<String> named = listed ? words.names() : List.of();
    if (words.take("default", "values")) {
      throw Clause.unsupported("DEFAULT VALUES, since no column has a default");
    }
    int start = words.position();
    List<List<String>> values = new ArrayList<>();
    boolean bracketed = words.at("(");
    Clause rows = bracketed ? words.peekInside() : words;
    if (rows.take("values")) {
      do {
        values.add(rows.inside().items().stream().map(Clause::value).toList());
      } while (rows.take(",") && rows.at("("));
      var _ = bracketed && rows.isEmpty() && words.take("(");
    }
    if (!words.isEmpty()) {
      values.clear();
    }
    int end = words.position();
    while (!words.isEmpty() && !words.at("on", "conflict") && !words.at("returning")) {
      end = words.position() + words.one().length();
    }
    if (byName && (listed || !values.isEmpty())) {
      throw Clause.unsupported("BY NAME with VALUES, or with a list of columns");
    }
    return new Insertion(
        with, named, byName, values.isEmpty() ? text.substring(start, end) : "", values);
  }

  private TableStatement drop() {
    boolean view = words.take("view");
    if (!view) {
      words.expect("table");
    }
    boolean ifPresent = words.take("if", "exists");
    var drop = new TableStatement.Drop(path(), view, ifPresent);
    words.expectEnd();
    return drop;
  }

  private TableStatement create() {
    boolean replaces = words.take("or", "replace");
    boolean view = words.take("view");
    if (!view) {
      words.expect("table");
    }
    boolean ifAbsent = words.take("if", "not", "exists");
    String path = path();
    List<Clause> columns = words.at("(") ? words.inside().items() : List.of();
    int cut = words.position();
    String key = null;
    if (!view && words.take("cluster", "by")) {
      List<String> keys = words.at("(") ? words.names() : List.of(words.name());
      if (keys.size() != 1 || words.at(",")) {
        throw Clause.unsupported("several columns in CLUSTER BY");
      }
      key = keys.getFirst();
    }
    planner.checkSyntax(text.substring(0, cut) + "\n" + text.substring(words.position()));
    if (!words.take("as")) {
      words.expectEnd();
      return new TableStatement.Create(
          path,
          replaces,
          ifAbsent,
          columns.stream().map(StatementReader::declared).toList(),
          key,
          null);
    }
    List<String> names = columns.stream().map(Clause::onlyName).toList();
    return view
        ? new TableStatement.CreateView(path, replaces, ifAbsent, names, words.text())
        : new TableStatement.Create(
            path,
            replaces,
            ifAbsent,
            names.stream().map(name -> new TableStatement.Declared(name, "", false)).toList(),
            key,
            words.text());
  }

  private static TableStatement.Declared declared(Clause column) {
    String written = column.text();
    if (!column.atAny(TABLE_CONSTRAINTS)) {
      String name = column.name();
      String type = column.upTo(CONSTRAINTS).text();
      boolean notNull = column.take("not", "null");
      var _ = column.take("null");
      if (column.isEmpty() && !type.isEmpty()) {
        return new TableStatement.Declared(name, type, notNull);
      }
    }
    throw new RefusedStatementException(
        "A column has a name, a type and perhaps NOT NULL, so a table can't have " + written + ".");
  }
}
