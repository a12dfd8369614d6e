package org.deskfarm.engine.stage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.deskfarm.engine.function.Interpreter;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.sql.arrow.ArrowStream;
import org.deskfarm.sql.block.RowBlock;

/** Hands an answer's rows to a Python function, as Arrow. */
final class FunctionSink implements BlockSink {
  private final Interpreter python;
  private final FunctionOutput output;
  private final ByteArrayOutputStream rows = new ByteArrayOutputStream();
  private final ArrowStream arrow;

  FunctionSink(SqlProgram program, Interpreter python, FunctionOutput output) {
    this.python = python;
    this.output = output;
    arrow =
        new ArrowStream(
            (program.hasReduce() ? program.getReduce() : program.getMaps(0)).getColumnsList(),
            rows);
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    if (arrow.add(block)) {
      call();
    }
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    if (arrow.rows() > 0) {
      call();
    }
    return output.finish();
  }

  private void call() throws IOException {
    arrow.finish();
    python.apply(rows.toByteArray(), output);
    rows.reset();
  }
}
