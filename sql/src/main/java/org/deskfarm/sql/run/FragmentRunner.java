package org.deskfarm.sql.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.FragmentSettings;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.RowBlock;

/** Runs fragments one after another, in a database that can open nothing and never spills. */
public final class FragmentRunner implements AutoCloseable {
  private static final SqlColumn ROUTE =
      SqlColumn.newBuilder().setType(SqlTypes.of(Kind.UBIGINT)).build();

  private final DuckDbDatabase database;
  private final SourceFunction function;

  public FragmentRunner(DuckDbLibrary library, long memoryBytes) {
    database = new DuckDbDatabase(library);
    function = new SourceFunction(library, database);
    FragmentSettings.STATEMENTS.forEach(database::run);
    database.lockDown(memoryBytes);
  }

  /**
   * Gives the fragment's rows to the sink, in a block that holds until the sink returns. If it
   * throws, the rows that were given are only some, and must be dropped.
   *
   * @param routed it is a map before an exchange, so the blocks have the route as a last column
   * @param sources for each of the fragment's
   * @throws DuckDbException if the statement fails. What a source or the sink throws is passed on
   */
  public void run(
      SqlFragment fragment, boolean routed, List<BlockSource> sources, Consumer<RowBlock> sink)
      throws IOException {
    List<SqlColumn> columns = new ArrayList<>(fragment.getColumnsList());
    if (routed) {
      columns.add(ROUTE);
    }
    try {
      for (int place = 0; place < fragment.getSourcesCount(); place++) {
        function.add(fragment.getSources(place), sources.get(place));
      }
      database.select(fragment.getSelect(), columns, sink);
      function.rethrow();
    } catch (DuckDbException e) {
      function.rethrow();
      throw e;
    } finally {
      function.clear();
      database.dropModelsWithNames();
    }
  }

  /**
   * Fails the fragment that is running, but not one that has yet to start. Any thread may call it.
   */
  public void interrupt() {
    database.interrupt();
  }

  @Override
  public void close() {
    database.close();
    function.close();
  }
}
