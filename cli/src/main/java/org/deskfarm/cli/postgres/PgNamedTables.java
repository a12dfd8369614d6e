package org.deskfarm.cli.postgres;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.sql.plan.SqlPhrase;

/**
 * Finding a table's columns may take a job. So where a statement about columns plainly asks for
 * those of certain tables, as drivers do, this finds the condition that says which.
 */
final class PgNamedTables {
  private static final Set<String> CLAUSES =
      Set.of("select", "from", "where", "on", "join", "group", "having", "order", "limit");
  private static final Set<String> SET_OPERATIONS = Set.of("union", "except", "intersect");
  private static final Set<String> EMPTY = Set.of("pg_index", "pg_constraint", "pg_publication");
  private static final Pattern TOTAL =
      Pattern.compile("count\\w*|min|max|sum|avg|\\w+_agg|bool_\\w+");
  private static final Set<String> UNSURE = Set.of("or", "case", "between");
  private static final Set<String> OUTER = Set.of("left", "right", "full", "anti");
  private static final Pattern READ =
      Pattern.compile(
          "(?i)(?<![\\w'])\"?(?:pg_attribute|columns)\\b\"?(?!\\s*[.'])(?:\\s+(?:AS\\s+)?(\\w+))?");
  private static final String VALUE =
      "(?:CAST\\(|to_regclass\\(|[(, ]|AS \\w+|E?'[^']*'|\\d+|::\\w+|\\))++";
  private static final Pattern NAMING =
      Pattern.compile(
          "(?i)(?:(\\w+)\\.)?(table_name|relname|tablename|oid|attrelid)(\\s*(?:=|LIKE|IN)\\s*%s(?:ESCAPE '.')?)"
              .formatted(VALUE));

  private static final Pattern BY_TABLES = Pattern.compile("(?i)(\\w+)\\.relname = tablename\\b");

  private final String select;
  private final String alias;

  private PgNamedTables(String select, String alias) {
    this.select = select;
    this.alias = alias;
  }

  /** A condition on {@code oid} and {@code path}. No other table's columns bear on the answer. */
  static Optional<String> condition(String select) {
    if (hasNoRows(SqlPhrase.of(select))) {
      return Optional.of("false");
    }
    List<String> aliases = READ.matcher(select).results().map(read -> "" + read.group(1)).toList();
    return aliases.size() != 1
        ? Optional.empty()
        : new PgNamedTables(select, aliases.getFirst()).inScopes(SqlPhrase.of(select)).findFirst();
  }

  /** Drivers look for the columns of keys and indexes, which no table has. */
  private static boolean hasNoRows(List<SqlPhrase> query) {
    return SqlPhrase.split(query, SET_OPERATIONS).stream().allMatch(PgNamedTables::readsNothing);
  }

  private static boolean readsNothing(List<SqlPhrase> scope) {
    List<String> words = scope.stream().map(SqlPhrase::word).toList();
    if (words.contains("right")
        || words.contains("full")
        || words.contains("with")
        || (!words.contains("group") && words.stream().anyMatch(TOTAL.asMatchPredicate()))) {
      return false;
    }
    for (int at = 1; at < scope.size(); at++) {
      boolean needed =
          words.get(at - 1).equals("from")
              || (words.get(at - 1).equals("join")
                  && at > 1
                  && !words.get(at - 2).matches("left|outer|anti"));
      List<SqlPhrase> inside = scope.get(at).inside();
      if (needed && (EMPTY.contains(words.get(at)) || (isQuery(inside) && hasNoRows(inside)))) {
        return true;
      }
    }
    return false;
  }

  /** Only the SELECT that reads the columns counts, so no LIMIT or total lies between. */
  private Stream<String> inScopes(List<SqlPhrase> phrases) {
    return SqlPhrase.split(phrases, SET_OPERATIONS).stream()
        .flatMap(
            scope ->
                reads(scope)
                    ? conditions(scope, "")
                    : scope.stream().flatMap(each -> inScopes(each.inside())));
  }

  private static boolean reads(List<SqlPhrase> scope) {
    return isQuery(scope) && hasRead(scope);
  }

  private static boolean hasRead(List<SqlPhrase> phrases) {
    for (int at = 0; at < phrases.size(); at++) {
      SqlPhrase each = phrases.get(at);
      boolean qualifies = at + 1 < phrases.size() && phrases.get(at + 1).word().startsWith(".");
      if ((each.word().matches("\\.?(pg_attribute|columns)") && !qualifies)
          || (!isQuery(each.inside()) && hasRead(each.inside()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isQuery(List<SqlPhrase> phrases) {
    return phrases.stream().anyMatch(each -> each.is("select"));
  }

  /** Those that every row must meet: in a WHERE, or in the ON of an inner join. */
  private Stream<String> conditions(List<SqlPhrase> phrases, String firstClause) {
    Stream<String> found = Stream.empty();
    String clause = firstClause;
    boolean outer = false;
    int start = 0;
    for (int at = 0; at <= phrases.size(); at++) {
      if (at == phrases.size() || CLAUSES.contains(phrases.get(at).word())) {
        List<SqlPhrase> run = phrases.subList(start, at);
        if (clause.equals("where") || (clause.equals("on") && !outer)) {
          found = Stream.concat(found, terms(run));
        } else if (clause.equals("from") && !run.isEmpty() && !isQuery(run.getFirst().inside())) {
          List<SqlPhrase> joined = run.getFirst().inside();
          found = joined.isEmpty() ? found : Stream.concat(found, conditions(joined, "from"));
        }
        outer |= run.stream().anyMatch(each -> OUTER.contains(each.word()));
        clause = at == phrases.size() ? "" : phrases.get(at).word();
        start = at + 1;
      }
    }
    return found;
  }

  private Stream<String> terms(List<SqlPhrase> run) {
    if (run.stream().anyMatch(each -> UNSURE.contains(each.word()))) {
      return Stream.empty();
    }
    return SqlPhrase.split(run, Set.of("and", "inner")).stream()
        .filter(term -> !term.isEmpty())
        .flatMap(
            term ->
                term.size() == 1
                    ? isQuery(term.getFirst().inside())
                        ? Stream.empty()
                        : terms(term.getFirst().inside())
                    : naming(select.substring(term.getFirst().start(), term.getLast().end()))
                        .stream());
  }

  private Optional<String> naming(String term) {
    Matcher parts = NAMING.matcher(term);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String table = parts.group(1);
    if (parts.group(2).equalsIgnoreCase("tablename")) {
      // RPostgreSQL goes by way of pg_tables.
      table =
          BY_TABLES.matcher(select).results().map(each -> each.group(1)).findAny().orElse("none");
    }
    boolean ofColumns =
        parts.group(2).matches("(?i)table_name|attrelid")
            ? table == null || table.matches("(?i)columns|pg_attribute|" + alias)
            : isJoined(table == null ? "pg_class" : table);
    String column = parts.group(2).matches("(?i).*name") ? "path" : "oid";
    return ofColumns ? Optional.of(column + parts.group(3)) : Optional.empty();
  }

  private boolean isJoined(String table) {
    String either =
        Stream.of("attrelid\\s*=\\s*%s\\.oid\\b", "\\b%s\\.oid\\s*=\\s*(\\w+\\.)?attrelid")
            .map(each -> each.formatted(table))
            .collect(joining("|"));
    return Pattern.compile(either, Pattern.CASE_INSENSITIVE).matcher(select).find();
  }
}
