package org.deskfarm.cli.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.Fragments;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.QueryParameters;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbException;
import org.deskfarm.sql.run.DuckDbLibrary;

/**
 * Answers what drivers ask of PostgreSQL's catalogues, from a DuckDB on this PC that has the names
 * of the tables and columns. DuckDB's own imitation has other numbers for the types.
 */
final class PgCatalogue {
  private static final long MEMORY_BYTES = 256_000_000;

  private static final Pattern OF_CATALOGUE =
      Pattern.compile(
          "(?i)\"?(pg_\\w+|information_schema|version|reg(class|type)"
              + "|current_(schemas?|database|catalog|user|setting)|session_user)\"?");
  private static final Pattern OF_STORE =
      Pattern.compile("(?is)(from|join|pivot|unpivot) (\\( )*(\\S+ \\. )*['\"]/.*");
  private static final Pattern OF_TABLES = Pattern.compile("(?i)pg_(class|tables|views)|tables");
  private static final Pattern OF_COLUMNS = Pattern.compile("(?i)pg_attribute|columns");

  /** Things that no table here has. Clients ask for them in SQL that only PostgreSQL takes. */
  private static final Pattern OF_NOTHING =
      Pattern.compile(
          "(?i)pg_(index|constraint|policy|statistic_ext|publication|inherits|trigger|rewrite|enum"
              + "|extension|proc|foreign_table|partitioned_table|sequence)");

  private static final Pattern QUALIFIER = Pattern.compile("(?i)\"?pg_catalog\"?\\.");
  private static final Pattern STANDARD = Pattern.compile("(?i)\"?information_schema\"?\\.");
  private static final Pattern OPERATOR = Pattern.compile("(?i)OPERATOR\\s*\\(([^)]+)\\)");
  private static final Pattern NO_EFFECT =
      Pattern.compile("(?i)COLLATE\\s+(default|\"\\w+\")|::reg(class|type|proc|namespace)\\b");
  private static final Pattern CLASS = Pattern.compile("(?i)('[^']*')::regclass");
  private static final Pattern KEYWORD =
      Pattern.compile("(?i)(current_user|session_user|current_catalog)\\b(?!\\()");
  private static final Pattern JSON_OBJECT = Pattern.compile("(?i)json_build_object\\b");

  /** In PostgreSQL a backslash is the escape unless another is named. */
  private static final Pattern LIKE =
      Pattern.compile(
          "(?is)I?LIKE\\s*+(?:\\(%s\\)|%1$s)(?:::\\w++)?+(?!\\s*(?:ESCAPE|\\|))"
              .formatted("(?:E'(?:[^'\\\\]++|\\\\.|'')*+'|(?:'[^']*+')++|\\$\\d++)(?:::\\w++)?+"));

  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

  private final DuckDbLibrary duckDb;
  private final PgTables tables;
  private final String user;

  PgCatalogue(DuckDbLibrary duckDb, PgTables tables, String user) {
    this.duckDb = duckDb;
    this.tables = tables;
    this.user = user;
  }

  /** Whether it names a catalogue or one of its functions, and no stored table. */
  static boolean isAsked(String statement, QueryPlanner planner) {
    List<String> words = PgText.words(statement);
    if (!has(words, OF_CATALOGUE)) {
      return false;
    }
    try {
      return planner.paths(statement).isEmpty();
    } catch (RefusedStatementException _) {
      // It may be in SQL that only PostgreSQL takes, or have a PIVOT that lists no values.
      return IntStream.range(0, words.size())
          .mapToObj(at -> String.join(" ", words.subList(at, Math.min(words.size(), at + 8))))
          .noneMatch(OF_STORE.asMatchPredicate());
    }
  }

  void answer(String statement, Map<String, PlanExpression> parameters, Queries.AnswerSink sink)
      throws IOException, InterruptedException {
    List<String> words = PgText.words(statement);
    String translated = inDuckDbsWords(statement, parameters);
    try (var database = new DuckDbDatabase(duckDb)) {
      fill(database, words, translated);
      String select = inColumnOrder(database, translated, words);
      List<SqlColumn> columns;
      try {
        columns = columns(database, select);
      } catch (DuckDbException e) {
        if (!has(words, OF_NOTHING) || words.contains("format_type")) {
          throw e;
        }
        // A driver may read each column's description, though there is no row.
        sink.start(Fragments.texts(PgText.selectedItems(words)));
        return;
      }
      sink.start(columns);
      database.select(
          "SELECT COLUMNS(*)::VARCHAR FROM (" + select + "\n)",
          Fragments.texts(columns.size()),
          block -> {
            try {
              sink.accept(block);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (DuckDbException e) {
      throw new PgError(PgError.BAD_STATEMENT, e.withoutStatement());
    }
  }

  /** PostgreSQL happens to list a table's columns in their order, and drivers rely on that. */
  private static String inColumnOrder(DuckDbDatabase database, String select, List<String> words) {
    if (!has(words, OF_COLUMNS)) {
      return select;
    }
    boolean standard = words.stream().anyMatch("columns"::equalsIgnoreCase);
    String ordered = select + "\nORDER BY " + (standard ? "ordinal_position" : "attnum");
    try {
      var _ = columns(database, ordered);
      return ordered;
    } catch (DuckDbException hasItsOwnOrder) {
      return select;
    }
  }

  /** All, unless the statement plainly asks for the columns of some. */
  private static Predicate<PgTables.Listed> wanted(DuckDbDatabase database, String select) {
    try {
      return PgNamedTables.condition(select)
          .map(condition -> database.run("SELECT path FROM stored WHERE " + condition))
          .map(Set::copyOf)
          .<Predicate<PgTables.Listed>>map(named -> table -> named.contains(List.of(table.path())))
          .orElse(_ -> true);
    } catch (DuckDbException _) {
      return _ -> true;
    }
  }

  private static String inDuckDbsWords(String statement, Map<String, PlanExpression> parameters) {
    String text = PgText.replace(statement, QUALIFIER, _ -> "");
    text = PgText.replace(text, STANDARD, _ -> "standard.");
    text = PgText.replace(text, OPERATOR, match -> match.group(1));
    text = PgText.replace(text, CLASS, match -> "to_regclass(" + match.group(1) + ")");
    text = PgText.replace(text, JSON_OBJECT, _ -> "json_object");
    text = PgText.replace(text, NO_EFFECT, _ -> "");
    text = PgText.replace(text, KEYWORD, match -> match.group(1) + "()");
    text = PgText.replace(text, LIKE, match -> match.group() + " ESCAPE '\\'");
    return PgText.replace(
        text,
        PARAMETER,
        match -> {
          PlanExpression value = parameters.get(match.group(1));
          return value == null ? match.group() : "(" + QueryParameters.print(value) + ")";
        });
  }

  private static List<SqlColumn> columns(DuckDbDatabase database, String select) {
    List<SqlColumn> columns = new ArrayList<>();
    for (List<String> described :
        database.run(
            "SELECT column_name, column_type FROM (DESCRIBE FROM query(%s))"
                .formatted(SqlText.literal(select)))) {
      Kind kind =
          Arrays.stream(Kind.values())
              .filter(each -> each.name().equals(described.get(1)))
              .findAny()
              .orElse(Kind.VARCHAR);
      columns.add(
          SqlColumn.newBuilder().setName(described.get(0)).setType(SqlTypes.of(kind)).build());
    }
    return columns;
  }

  private void fill(DuckDbDatabase database, List<String> words, String select)
      throws IOException, InterruptedException {
    boolean ofColumns = has(words, OF_COLUMNS);
    List<PgTables.Listed> listed = ofColumns || has(words, OF_TABLES) ? tables.list() : List.of();
    try (InputStream in = requireNonNull(PgCatalogue.class.getResourceAsStream("catalogue.sql"))) {
      PgText.statements(new String(in.readAllBytes(), UTF_8)).forEach(database::run);
    }
    insert(
        database,
        "settings",
        Stream.concat(
                PgSettings.FIXED.entrySet().stream(), Stream.of(Map.entry("session_user", user)))
            .map(each -> List.of(each.getKey().toLowerCase(Locale.ROOT), each.getValue())));
    insert(
        database,
        "types",
        Arrays.stream(PgType.values())
            .map(
                type ->
                    List.of(
                        type.oid,
                        type.name().toLowerCase(Locale.ROOT),
                        type.bytes,
                        type.spelling)));
    insert(
        database,
        "stored",
        listed.stream().map(table -> List.of(table.oid(), table.path(), table.view() ? "v" : "r")));
    database.lockDown(MEMORY_BYTES);
    List<List<?>> fields = new ArrayList<>();
    for (PgTables.Listed table :
        ofColumns ? tables.withColumns(listed, wanted(database, select)) : listed) {
      for (int place = 0; place < table.columns().size(); place++) {
        SqlColumn column = table.columns().get(place);
        fields.add(
            List.of(
                table.oid(),
                place + 1,
                column.getName(),
                PgType.of(column.getType()).oid,
                PgType.modifier(column.getType())));
      }
    }
    insert(database, "fields", fields.stream());
  }

  private static void insert(DuckDbDatabase database, String table, Stream<List<?>> rows) {
    String values =
        rows.map(
                row ->
                    row.stream()
                        .map(value -> SqlText.literal(value.toString()))
                        .collect(joining(", ", "(", ")")))
            .collect(joining(", "));
    if (!values.isEmpty()) {
      database.run("INSERT INTO " + table + " VALUES " + values);
    }
  }

  private static boolean has(List<String> words, Pattern word) {
    return words.stream().map(word::matcher).anyMatch(Matcher::matches);
  }
}
