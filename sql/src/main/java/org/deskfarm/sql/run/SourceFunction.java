package org.deskfarm.sql.run;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.deskfarm.sql.run.DuckDbLibrary.MEMORY;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * The table function {@code source(N)}, through which DuckDB pulls a fragment's rows; and {@code
 * maybe_in_source} and {@code range_in_source}, which read a source into a {@link HashFilter} or
 * {@link SortedStarts}.
 */
final class SourceFunction implements AutoCloseable {
  // Each is a duckdb_type.
  private static final int BOOLEAN = 1;
  private static final int INTEGER = 4;
  private static final int BIGINT = 5;
  private static final int UINTEGER = 8;
  private static final int BLOB = 18;

  /** What an exchange is taken to have. */
  private static final long EXCHANGED_ROWS = 1_000_000;

  private record Input(DuckDbStatement model, RowBlock block, BlockSource rows, long count) {}

  private interface Step {
    void take() throws IOException;
  }

  private final DuckDbLibrary library;
  private final DuckDbDatabase database;
  private final DuckDbVectors vectors;
  private final Arena stubs = Arena.ofShared();
  private final List<Input> inputs = new ArrayList<>();
  private final Set<Long> started = new HashSet<>();
  private final Map<Integer, HashFilter> filters = new HashMap<>();
  private final Map<Integer, SortedStarts> ranges = new HashMap<>();
  private final RowBlock keys =
      RowBlock.of(List.of(SqlColumn.newBuilder().setType(SqlTypes.of(Kind.BLOB)).build()));
  private final long[] numbers = new long[RowBlock.MOST_ROWS];
  private final int[] hashes = new int[RowBlock.MOST_ROWS];
  private final byte[] verdicts = new byte[RowBlock.MOST_ROWS];
  private @Nullable Throwable failure;

  SourceFunction(DuckDbLibrary library, DuckDbDatabase database) {
    this.library = library;
    this.database = database;
    vectors = new DuckDbVectors(library);
    long function = library.call("create_table_function");

    library.call("table_function_set_name", function, stubs.allocateFrom("source").address());
    withType("table_function_add_parameter", function, INTEGER);
    library.call(
        "table_function_set_bind", function, stub("bind", FunctionDescriptor.ofVoid(JAVA_LONG)));
    library.call(
        "table_function_set_init", function, stub("start", FunctionDescriptor.ofVoid(JAVA_LONG)));
    library.call(
        "table_function_set_function",
        function,
        stub("fill", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG)));
    library.call("register_table_function", database.connection, function);

    library.release("destroy_table_function", function);
    registerLookUp("maybe_in_source", UINTEGER, BOOLEAN, "sift");
    registerLookUp("range_in_source", BLOB, BIGINT, "place");
  }

  private void registerLookUp(String name, int given, int found, String method) {
    long function = library.call("create_scalar_function");
    library.call("scalar_function_set_name", function, stubs.allocateFrom(name).address());
    withType("scalar_function_add_parameter", function, given);
    withType("scalar_function_add_parameter", function, INTEGER);
    withType("scalar_function_set_return_type", function, found);
    library.call(
        "scalar_function_set_function",
        function,
        stub(method, FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG)));
    library.call("register_scalar_function", database.connection, function);
    library.release("destroy_scalar_function", function);
  }

  private void withType(String setter, long function, int kind) {
    long type = library.call("create_logical_type", kind);
    library.call(setter, function, type);
    library.release("destroy_logical_type", type);
  }

  /** Gives the next N. */
  void add(SqlSource source, BlockSource rows) {
    List<SqlColumn> columns = source.getColumnsList();
    long count = source.hasExchange() ? EXCHANGED_ROWS : source.getRows();
    inputs.add(new Input(database.model(columns), RowBlock.of(columns), rows, count));
  }

  /** Throws what a source threw, if one did. DuckDB knows only that it failed. */
  void rethrow() throws IOException {
    switch (failure) {
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case null, default -> {}
    }
  }

  void clear() {

    inputs.clear();
    started.clear();
    filters.clear();
    ranges.clear();
    failure = null;
  }

  /** Call it once the database is closed. */
  @Override
  public void close() {
    stubs.close();
  }

  void bind(long info) {
    guarded(
        "bind_set_error",
        info,
        () -> {
          long argument = library.call("bind_get_parameter", info, 0);
          int number = (int) library.call("get_int32", argument);
          library.release("destroy_value", argument);
          if (number < 0 || number >= inputs.size()) {
            throw new DuckDbException("The fragment has no source " + number + ".");
          }
          List<Long> types = inputs.get(number).model.types();
          try (var arena = Arena.ofConfined()) {
            for (int place = 0; place < types.size(); place++) {
              library.call(
                  "bind_add_result_column",
                  info,
                  arena.allocateFrom("column" + place).address(),
                  types.get(place));
            }
          }
          // By this DuckDB chooses between comparing every pair of a join and sorting its sides.
          library.call("bind_set_cardinality", info, inputs.get(number).count, 0);
          library.call("bind_set_bind_data", info, number, 0);
        });
  }

  void start(long info) {
    guarded(
        "init_set_error",
        info,
        () -> {
          long number = library.call("init_get_bind_data", info);
          // Two scans would each get only some of its rows.
          if (!started.add(number)) {
            throw new DuckDbException("The fragment reads source " + number + " twice.");
          }
          library.call("init_set_init_data", info, number, 0);
        });
  }

  void fill(long info, long chunk) {
    guarded(
        "function_set_error",
        info,
        () -> {
          Input input = inputs.get((int) library.call("function_get_init_data", info));
          if (input.rows.next(input.block)) {
            int rows = input.block.rows();
            // DuckDB would take no rows for the end, and more would overrun its vectors.
            if (rows < 1
                || rows > RowBlock.MOST_ROWS
                || input.block.columns().stream().anyMatch(each -> each.count != rows)) {
              throw new IllegalStateException(
                  "a source gave a block of " + rows + " rows, or of uneven columns");
            }
            vectors.write(input.block, input.model.types(), chunk);
          }
        });
  }

  void sift(long info, long chunk, long result) {
    guarded(
        "scalar_function_set_error",
        info,
        () -> {
          int rows = (int) library.call("data_chunk_get_size", chunk);
          if (rows > 0) {
            MemorySegment.copy(MEMORY, JAVA_INT, values(chunk, 0), hashes, 0, rows);
            filter(MEMORY.get(JAVA_INT, values(chunk, 1))).test(hashes, rows, verdicts);
            MemorySegment.copy(
                verdicts, 0, MEMORY, JAVA_BYTE, library.call("vector_get_data", result), rows);
          }
        });
  }

  void place(long info, long chunk, long result) {
    guarded(
        "scalar_function_set_error",
        info,
        () -> {
          if (library.call("data_chunk_get_size", chunk) > 0) {
            SortedStarts starts = starts(MEMORY.get(JAVA_INT, values(chunk, 1)));
            LongBuffer found = LongBuffer.wrap(numbers);
            vectors.read(chunk, keys, some -> starts.find(some.columns().getFirst(), found));
            MemorySegment.copy(
                numbers,
                0,
                MEMORY,
                JAVA_LONG,
                library.call("vector_get_data", result),
                found.position());
          }
        });
  }

  private SortedStarts starts(int source) throws IOException {
    SortedStarts starts = ranges.get(source);
    if (starts == null) {
      starts = new SortedStarts(inputs.get(source).rows, inputs.get(source).block);
      ranges.put(source, starts);
    }
    return starts;
  }

  private HashFilter filter(int source) throws IOException {
    HashFilter filter = filters.get(source);
    if (filter == null) {
      filter = new HashFilter(inputs.get(source).rows, inputs.get(source).block);
      filters.put(source, filter);
    }
    return filter;
  }

  private long values(long chunk, int place) {
    return library.call("vector_get_data", library.call("data_chunk_get_vector", chunk, place));
  }

  /** Anything that is thrown into native code ends the process. */
  private void guarded(String report, long info, Step step) {
    try {
      step.take();
    } catch (Throwable e) {
      failure = e;
      try (var arena = Arena.ofConfined()) {
        library.call(report, info, arena.allocateFrom("a source failed").address());
      }
    }
  }

  private long stub(String method, FunctionDescriptor shape) {
    try {
      return Linker.nativeLinker()
          .upcallStub(MethodHandles.lookup().bind(this, method, shape.toMethodType()), shape, stubs)
          .address();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(method, e);
    }
  }
}
