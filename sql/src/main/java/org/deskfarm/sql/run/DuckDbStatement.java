package org.deskfarm.sql.run;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.deskfarm.sql.run.DuckDbLibrary.MEMORY;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.sql.block.RowBlock;

/** A prepared statement, and the types of its columns. */
final class DuckDbStatement implements AutoCloseable {
  /** A {@code duckdb_statement_type}. */
  private static final int SELECT = 1;

  private final DuckDbLibrary library;
  private final long handle;
  private final List<Long> types;

  DuckDbStatement(DuckDbLibrary library, long connection, String text) {
    this.library = library;
    try (var arena = Arena.ofConfined()) {
      MemorySegment made = arena.allocate(JAVA_LONG);
      boolean prepared =
          library.succeeds(
              "prepare", connection, arena.allocateFrom(text).address(), made.address());
      handle = made.get(JAVA_LONG, 0);
      if (!prepared) {
        String message = MEMORY.getString(library.call("prepare_error", handle));
        library.release("destroy_prepare", handle);
        throw new DuckDbException(message);
      }
    }
    types =
        IntStream.range(0, (int) library.call("prepared_statement_column_count", handle))
            .mapToObj(
                place -> library.call("prepared_statement_column_logical_type", handle, place))
            .toList();
  }

  boolean isSelect() {
    return (int) library.call("prepared_statement_type", handle) == SELECT;
  }

  /** Each is a {@code duckdb_logical_type}, which lasts as long as the statement. */
  List<Long> types() {
    return types;
  }

  /** Whether its types are those of a statement that is known to give these columns. */
  boolean gives(List<SqlColumn> columns, DuckDbStatement model) {
    return types.size() == columns.size()
        && IntStream.range(0, types.size())
            .allMatch(at -> agree(columns.get(at).getType(), types.get(at), model.types.get(at)));
  }

  /** Hands over all the rows in the one block, which must have the types of its first columns. */
  void stream(RowBlock block, Consumer<RowBlock> sink) {
    var vectors = new DuckDbVectors(library);
    try (var arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(DuckDbLibrary.RESULT);
      try {
        boolean started = library.succeeds("execute_prepared_streaming", handle, result.address());
        long chunk;
        while (started && (chunk = library.fetchChunk(result)) != 0) {
          try {
            vectors.read(chunk, block, sink);
          } finally {
            library.release("destroy_data_chunk", chunk);
          }
        }
        // An error after some chunks looks like their end.
        long error = library.call("result_error", result.address());
        if (error != 0 || !started) {
          throw new DuckDbException(
              error == 0 ? "DuckDB could not start a statement" : MEMORY.getString(error));
        }
      } finally {
        library.call("destroy_result", result.address());
      }
    }
  }

  @Override
  public void close() {
    types.forEach(type -> library.release("destroy_logical_type", type));
    library.release("destroy_prepare", handle);
  }

  private boolean agree(SqlType type, long one, long other) {
    // Each of these fits in a byte, and is 0 for a type that has no such thing.
    boolean alike =
        Stream.of("get_type_id", "decimal_width", "decimal_scale")
                .allMatch(
                    trait -> (byte) library.call(trait, one) == (byte) library.call(trait, other))
            && library.call("struct_type_child_count", one)
                == library.call("struct_type_child_count", other);
    String member = type.getKind() == Kind.LIST ? "list_type_child_type" : "struct_type_child_type";
    for (int at = 0; alike && at < type.getMembersCount(); at++) {
      long ofOne = library.call(member, one, at);
      long ofOther = library.call(member, other, at);
      alike = agree(type.getMembers(at).getType(), ofOne, ofOther);
      library.release("destroy_logical_type", ofOne);
      library.release("destroy_logical_type", ofOther);
    }
    return alike;
  }
}
