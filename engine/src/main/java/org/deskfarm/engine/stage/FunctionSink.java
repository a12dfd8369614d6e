package org.deskfarm.engine.stage;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import org.deskfarm.engine.function.Interpreter;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.arrow.ArrowStream;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;

/**
 * Hands an answer's rows to a Python function: as Arrow if they are typed, and otherwise as CSV.
 * What that gives goes on in pieces, as {@link Fragments#FUNCTION_OUTPUT}.
 */
final class FunctionSink implements BlockSink {
  private static final int PIECE_BYTES = 1 << 20;

  private final SqlProgram program;
  private final Interpreter python;
  private final BlockSink next;
  private final ByteArrayOutputStream rows = new ByteArrayOutputStream();
  private final RowBlock pieces = RowBlock.of(Fragments.FUNCTION_OUTPUT);
  private final ArrowStream arrow;

  FunctionSink(SqlProgram program, Interpreter python, BlockSink next) {
    this.program = program;
    this.python = python;
    this.next = next;
    arrow =
        new ArrowStream(
            (program.hasReduce() ? program.getReduce() : program.getMaps(0)).getColumnsList(),
            rows);
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    if (!program.getTyped()) {
      new BlockCsv().write(block, rows);
      call();
    } else if (arrow.add(block)) {
      arrow.finish();
      call();
    }
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    if (arrow.rows() > 0) {
      arrow.finish();
      call();
    }
    passOn();
    return next.finish();
  }

  private void call() throws IOException {
    python.apply(rows.toByteArray(), this::take);
    rows.reset();
  }

  private void take(DataInputStream message, int length) throws IOException {
    BlockColumn column = pieces.columns().getFirst();
    for (int left = length, piece = -1; piece != 0; left -= piece) {
      piece = Math.clamp(left, 0, PIECE_BYTES);
      int row = column.count;
      column.resize(row + 1);
      column.nulls[row] = piece == 0 ? 1 : 0;
      column.low[row] = piece;
      int end = column.layOut(row);
      message.readFully(column.text, end - piece, piece);
      if (end >= PIECE_BYTES || column.count == RowBlock.MOST_ROWS) {
        passOn();
      }
    }
  }

  private void passOn() throws IOException {
    if (pieces.rows() > 0) {
      next.add(0, pieces);
      pieces.clear();
    }
  }
}
