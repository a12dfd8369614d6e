package org.deskfarm.sql.run;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.TextDatabase;
import org.deskfarm.sql.block.RowBlock;

/** A database in memory, which works on the thread that calls it. Only one may do so at a time. */
public final class DuckDbDatabase implements TextDatabase {
  private static final SqlColumn TEXT =
      SqlColumn.newBuilder().setType(SqlTypes.of(Kind.VARCHAR)).build();

  /** It would otherwise start four idle threads for each core. */
  private static final Map<String, String> ONE_THREAD =
      Map.of("threads", "1", "async_threads", "0");

  private static final int MOST_MODELS = 16;

  private final Map<List<SqlType>, DuckDbStatement> models = new HashMap<>();
  final long connection;
  private final DuckDbLibrary library;
  private final long database;
  private boolean closed;

  public DuckDbDatabase(DuckDbLibrary library) {
    this.library = library;
    try (var arena = Arena.ofConfined()) {
      MemorySegment made = arena.allocate(JAVA_LONG);
      require(library.succeeds("create_config", made.address()));
      long config = made.get(JAVA_LONG, 0);
      ONE_THREAD.forEach(
          (name, value) ->
              require(
                  library.succeeds(
                      "set_config",
                      config,
                      arena.allocateFrom(name).address(),
                      arena.allocateFrom(value).address())));
      require(library.succeeds("open_ext", 0, made.address(), config, 0));
      library.release("destroy_config", config);
      database = made.get(JAVA_LONG, 0);
      require(library.succeeds("connect", database, made.address()));
      connection = made.get(JAVA_LONG, 0);
    }
  }

  @Override
  public List<List<String>> run(String statement) {
    List<List<String>> rows = new ArrayList<>();
    try (var prepared = prepare(statement)) {
      if (prepared.isSelect()) {
        stream(
            prepared,
            Collections.nCopies(prepared.types().size(), TEXT),
            block -> IntStream.range(0, block.rows()).forEach(row -> rows.add(texts(block, row))));
      } else {
        prepared.stream(RowBlock.of(List.of()), _ -> {});
      }
    }
    return rows;
  }

  @Override
  public TextDatabase another() {
    return new DuckDbDatabase(library);
  }

  /**
   * Runs one SELECT, which must give just these types. A block holds until the sink returns.
   *
   * @throws DuckDbException if it fails, even after some rows
   */
  public void select(String statement, List<SqlColumn> columns, Consumer<RowBlock> sink) {
    try (var prepared = prepare(statement)) {
      stream(prepared, columns, sink);
    }
  }

  /** Fails the statement that is running, if any. Any thread may call it. */
  synchronized void interrupt() {
    if (!closed) {
      library.call("interrupt", connection);
    }
  }

  /**
   * A statement with these types, from which DuckDB's own handles for them can be had. It lasts
   * until the next SELECT has ended.
   */
  DuckDbStatement model(List<SqlColumn> columns) {
    return models.computeIfAbsent(
        columns.stream().map(SqlColumn::getType).toList(),
        types ->
            prepare(
                types.stream()
                    .map(type -> "NULL::" + SqlTypes.spell(type))
                    .collect(joining(", ", "SELECT ", ""))));
  }

  /** Any statement can list the models, and a struct's fields have names that a user chose. */
  void dropModelsWithNames() {
    if (models.keySet().stream().flatMap(List::stream).anyMatch(SqlTypes::holdsStruct)) {
      dropModels();
    }
  }

  private void dropModels() {
    models.values().forEach(DuckDbStatement::close);
    models.clear();
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      dropModels();
      library.release("disconnect", connection);
      library.release("close", database);
    }
  }

  private DuckDbStatement prepare(String statement) {
    require(!closed);
    return new DuckDbStatement(library, connection, statement);
  }

  private void stream(DuckDbStatement prepared, List<SqlColumn> columns, Consumer<RowBlock> sink) {
    try {
      if (!prepared.isSelect() || !prepared.gives(columns, model(columns))) {
        throw new DuckDbException(
            "The statement is not a SELECT of the types that were declared for it.");
      }
      prepared.stream(RowBlock.of(columns), sink);
    } finally {
      if (models.size() > MOST_MODELS) {
        dropModels();
      }
    }
  }

  private static List<String> texts(RowBlock block, int row) {
    return block.columns().stream()
        .map(each -> new String(each.text, (int) each.high[row], (int) each.low[row], UTF_8))
        .toList();
  }

  private static void require(boolean open) {
    if (!open) {
      throw new IllegalStateException("DuckDB's database is not open");
    }
  }
}
