package org.deskfarm.sql.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;
import org.deskfarm.sql.run.FragmentRunner;
import org.deskfarm.sql.run.PackedRows;
import org.deskfarm.sql.run.Passes;

/** One task of a {@link LocalChain}. It takes each divisible source in halves, even if it fits. */
final class LocalTask implements Passes.Work {
  /** Its message is the fragment. */
  static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLarge(String select) {
      super(select);
    }
  }

  private final FragmentRunner runner;
  private final SqlFragment fragment;
  private final boolean routed;
  private final Function<SqlSource, BlockSource> sources;
  private final List<SqlColumn> columns;
  private PackedRows given;
  private int buckets;

  /** A bit for each source: which half of it is read. */
  private int halves;

  /** The rows of an exchange have their routes last. */
  LocalTask(
      FragmentRunner runner,
      SqlFragment fragment,
      boolean routed,
      Function<SqlSource, BlockSource> sources) {
    this.runner = runner;
    this.fragment = fragment;
    this.routed = routed;
    this.sources = sources;
    columns = routed ? routed(fragment.getColumnsList()) : fragment.getColumnsList();
    given = new PackedRows(columns);
  }

  static List<SqlColumn> routed(List<SqlColumn> columns) {
    var route = SqlColumn.newBuilder().setType(SqlTypes.of(Kind.UBIGINT)).build();
    return Stream.concat(columns.stream(), Stream.of(route)).toList();
  }

  void run(int buckets, boolean stepwise, Consumer<RowBlock> output) {
    this.buckets = buckets;
    long divisible = fragment.getSourcesList().stream().filter(SqlSource::getDivisible).count();
    try {
      for (halves = 0; halves < 1 << divisible; halves++) {
        startAgain();
        var passes = new Passes(this, stepwise);
        passes.add(0, buckets);
        passes.run();
        RowBlock block = RowBlock.of(columns);
        for (BlockSource rows = given.source(); rows.next(block); ) {
          output.accept(block);
        }
      }
    } catch (Passes.TooLargeException _) {
      throw new TooLarge(fragment.getSelect());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public SqlFragment fragment(int unit) {
    return fragment;
  }

  @Override
  public void run(int from, int to, Passes.Sieve sieve) throws IOException {
    List<BlockSource> opened = new ArrayList<>();
    int divided = 0;
    for (SqlSource source : fragment.getSourcesList()) {
      int half = source.getDivisible() ? (halves >> divided++) & 1 : -1;
      opened.add(sieve.of(opened.size(), open(source, from, to, half)));
    }
    runner.run(fragment, routed, opened, given::add);
  }

  private BlockSource open(SqlSource source, int from, int to, int half) {
    BlockSource rows = sources.apply(source);
    if (!source.hasExchange() && half < 0) {
      return rows;
    }
    RowBlock all = block(source);
    IntPredicate wanted =
        at ->
            (half < 0 || at % 2 == half)
                && (!source.hasExchange() || (bucket(all, at) >= from && bucket(all, at) < to));
    return into -> {
      into.clear();
      while (into.rows() == 0 && rows.next(all)) {
        into.append(all, IntStream.range(0, all.rows()).filter(wanted).toArray());
      }
      return into.rows() > 0;
    };
  }

  @Override
  public long[] weights() throws IOException {
    long[] rows = new long[buckets];
    for (SqlSource source : fragment.getSourcesList()) {
      RowBlock all = block(source);
      for (BlockSource sent = sources.apply(source); source.hasExchange() && sent.next(all); ) {
        IntStream.range(0, all.rows()).forEach(at -> rows[bucket(all, at)]++);
      }
    }
    return rows;
  }

  @Override
  public long rowsGiven() {
    return given.rows;
  }

  @Override
  public void startAgain() {
    given = new PackedRows(columns);
  }

  private static RowBlock block(SqlSource source) {
    return RowBlock.of(
        source.hasExchange() ? routed(source.getColumnsList()) : source.getColumnsList());
  }

  private int bucket(RowBlock routed, int row) {
    return (int) ((routed.columns().getLast().low[row] * 0x9e3779b97f4a7c15L) >>> 40) % buckets;
  }
}
