package org.deskfarm.cli.postgres;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * What one session's statements mean: queries, cursors and settings. A transaction only keeps
 * portals open, and each query in it sees a moment of its own.
 */
final class PgCommands implements AutoCloseable {
  /** A statement with its values. It has rows if it has a portal. */
  record Bound(String text, Map<String, PlanExpression> parameters, @Nullable PgPortal portal) {
    void close() {
      if (portal != null) {
        portal.close();
      }
    }
  }

  static final int MOST_PORTALS = 100;

  private static final Pattern COMMAND =
      Pattern.compile(
          "(?i)(BEGIN|START|COMMIT|END|ROLLBACK|ABORT|SAVEPOINT|RELEASE|SET|RESET|DISCARD"
              + "|DEALLOCATE|DECLARE|CLOSE|UNLISTEN)\\b");
  private static final Pattern CHANGE =
      Pattern.compile("(?i)(INSERT|UPDATE|DELETE|MERGE|CREATE|DROP|ALTER|TRUNCATE|COPY)\\b");
  private static final Pattern SHOW = Pattern.compile("(?is)SHOW\\s+(.+)");
  private static final Pattern DECLARE =
      Pattern.compile("(?is)DECLARE\\s+(\\S+)\\s+(?:NO SCROLL\\s+)?CURSOR[\\w\\s]*?\\sFOR\\s+(.*)");
  private static final Pattern FETCH =
      Pattern.compile(
          "(?is)FETCH\\s+(?:FORWARD\\s+|NEXT\\s+)?(ALL\\s+|\\d{1,18}\\s+)?(?:FROM\\s+|IN\\s+)?(\\S+)");
  private static final Pattern SEVERAL_MOMENTS = Pattern.compile("(?i)SERIALIZABLE|REPEATABLE");

  private final PgQueries queries;
  private final PgCatalogue catalogue;
  private final PgRows.Patience patience;
  private final PgSettings settings;

  /** By their names, which portals and cursors share. */
  private final Map<String, Bound> open = new HashMap<>();

  private boolean inTransaction;

  PgCommands(
      PgQueries queries, PgCatalogue catalogue, PgSettings settings, PgRows.Patience patience) {
    this.settings = settings;
    this.queries = queries;
    this.catalogue = catalogue;
    this.patience = patience;
  }

  static boolean givesRows(String text) {
    return !text.isEmpty() && !COMMAND.matcher(text).lookingAt();
  }

  boolean inTransaction() {
    return inTransaction;
  }

  /** Opens a portal, in place of any with the name. */
  Bound bind(
      String name,
      String text,
      Map<String, PlanExpression> parameters,
      List<Integer> formats,
      PgPromise promise) {
    close(name);
    if (open.size() >= MOST_PORTALS) {
      throw new PgError("54000", "a session may have " + MOST_PORTALS + " cursors open");
    } else if (CHANGE.matcher(text).lookingAt()) {
      throw new PgError(PgError.READ_ONLY, "this connection only reads; use `deskfarm sql`");
    }
    var portal =
        givesRows(text) ? new PgPortal(() -> rows(text, parameters), formats, promise) : null;
    var bound = new Bound(text, parameters, portal);
    open.put(name, bound);
    return bound;
  }

  Bound portal(String name) {
    Bound bound = open.get(name);
    if (bound == null) {
      throw new PgError("34000", "there is no cursor named \"" + name + "\"");
    }
    return bound;
  }

  /** Those that a statement which gives rows would have. A query isn't run for it. */
  List<SqlColumn> columns(String text, Map<String, PlanExpression> parameters) throws IOException {
    if (FETCH.matcher(text).matches()) {
      return rows(text, parameters).columns();
    }
    try (PgRows rows =
        SHOW.matcher(text).matches()
            ? rows(text, parameters)
            : ask(text, parameters, sink -> sink.start(queries.columns(text, parameters)))) {
      return rows.columns();
    }
  }

  /** Runs it, or goes on with its rows. A limit of 0 is none. */
  void execute(Bound bound, int limit, PgWriter out, Runnable check) throws IOException {
    if (bound.text.isEmpty()) {
      out.send('I');
    } else if (bound.portal == null) {
      out.string(obey(bound)).send('C');
    } else {
      Matcher fetch = FETCH.matcher(bound.text);
      boolean fetches = fetch.matches();
      long most = fetches ? count(fetch.group(1)) : limit > 0 ? limit : Long.MAX_VALUE;
      long sent = bound.portal.send(most, out, check);
      if (sent == most && !fetches) {
        out.send('s');
      } else {
        out.string((fetches ? "FETCH " : "SELECT ") + sent).send('C');
      }
    }
  }

  void close(String name) {
    Bound bound = open.remove(name);
    // A FETCH only borrows its cursor's rows.
    if (bound != null && !FETCH.matcher(bound.text).matches()) {
      bound.close();
    }
  }

  /** Closes every portal. */
  @Override
  public void close() {
    List.copyOf(open.keySet()).forEach(this::close);
  }

  private PgRows rows(String text, Map<String, PlanExpression> parameters) {
    Matcher fetch = FETCH.matcher(text);
    Matcher show = SHOW.matcher(text);
    if (fetch.matches()) {
      PgPortal cursor = portal(name(fetch.group(2))).portal;
      if (cursor == null || FETCH.matcher(portal(name(fetch.group(2))).text).matches()) {
        throw new PgError(PgError.BAD_STATEMENT, "that cursor has no rows");
      }
      return cursor.rows();
    } else if (show.matches()) {
      return oneValue(show.group(1), settings.show(show.group(1)));
    }
    return ask(text, parameters, sink -> queries.answer(text, parameters, sink));
  }

  /** DuckDB parses it on the rows' thread, which has the stack for that. */
  private PgRows ask(String text, Map<String, PlanExpression> parameters, PgRows.Source ofStore) {
    return new PgRows(
        sink -> {
          if (PgCatalogue.isAsked(text, queries.planner())) {
            catalogue.answer(text, parameters, sink);
          } else {
            ofStore.run(sink);
          }
        },
        patience);
  }

  private PgRows oneValue(String name, String value) {
    List<SqlColumn> column =
        List.of(Fragments.texts(1).getFirst().toBuilder().setName(name).build());
    RowBlock row = RowBlock.of(column);
    row.columns().getFirst().addText(value);
    return new PgRows(
        sink -> {
          sink.start(column);
          sink.accept(row);
        },
        patience);
  }

  /** Gives the command's tag. */
  private String obey(Bound command) {
    List<String> words = PgText.words(command.text);
    String verb = words.getFirst().toUpperCase(Locale.ROOT);
    if (!verb.equals("DECLARE") && words.stream().anyMatch(SEVERAL_MOMENTS.asMatchPredicate())) {
      throw new PgError(PgError.UNSUPPORTED, "each query sees its own moment: READ COMMITTED");
    }
    switch (verb) {
      case "BEGIN", "START" -> inTransaction = true;
      case "COMMIT", "END", "ROLLBACK", "ABORT" ->
          inTransaction &= words.stream().anyMatch("TO"::equalsIgnoreCase);
      case "SET" -> settings.set(command.text);
      case "CLOSE" -> close(name(command.text.substring(verb.length()).strip()));
      case "DECLARE" -> {
        Matcher declare = DECLARE.matcher(command.text);
        if (!declare.matches() || !givesRows(declare.group(2))) {
          throw new PgError(PgError.UNSUPPORTED, "a cursor only goes forward, through a query");
        }
        var _ =
            bind(
                name(declare.group(1)),
                declare.group(2),
                command.parameters,
                List.of(),
                new PgPromise(false));
        return "DECLARE CURSOR";
      }
      default -> {}
    }
    return verb;
  }

  private static long count(@Nullable String written) {
    return written == null
        ? 1
        : written.strip().equalsIgnoreCase("ALL")
            ? Long.MAX_VALUE
            : Long.parseLong(written.strip());
  }

  private static String name(String written) {
    return written.startsWith("\"")
        ? written.replaceAll("^\"|\"$", "")
        : written.toLowerCase(Locale.ROOT);
  }
}
