package org.deskfarm.engine.stage;

import java.io.DataInputStream;
import java.io.IOException;
import org.deskfarm.engine.function.Interpreter;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;

/** Where a task writes what a Python function gives. */
interface FunctionOutput extends Interpreter.Receiver {
  int PIECE_BYTES = 1 << 20;

  static FunctionOutput of(Workload workload) {
    return workload.getTask().getProgram().getStage().getPublishes()
        ? new Rows(workload)
        : new Pieces(workload);
  }

  /** Writes what is left, and describes the objects and their records. */
  TaskOutput.Builder finish() throws IOException;

  /** A part of a stored table. Each message is whole rows of CSV. */
  final class Rows implements FunctionOutput {
    private final PartWriter part;
    private final byte[] buffer = new byte[1 << 16];
    private long rows;

    private Rows(Workload workload) {
      part = new PartWriter(workload);
    }

    @Override
    public void message(DataInputStream content, int length) throws IOException {
      boolean quoted = false;
      for (int left = length, piece; left > 0; left -= piece) {
        piece = Math.min(left, buffer.length);
        content.readFully(buffer, 0, piece);
        for (int at = 0; at < piece; at++) {
          quoted ^= buffer[at] == '"';
          rows += buffer[at] == '\n' && !quoted ? 1 : 0;
        }
        part.write(buffer, 0, piece);
      }
    }

    @Override
    public TaskOutput.Builder finish() throws IOException {
      return TaskOutput.newBuilder()
          .addAllChunks(part.finish())
          .setLinesDigest(part.linesDigest())
          .setWholeLines(part.wholeLines())
          .setOutputRecords(rows);
    }
  }

  /** A part of an answer, as {@link Fragments#FUNCTION_OUTPUT}. */
  final class Pieces implements FunctionOutput {
    private final RowBlock pieces = RowBlock.of(Fragments.FUNCTION_OUTPUT);
    private final BlockSink blocks;
    private long messages;

    private Pieces(Workload workload) {
      blocks = new BlockChunks(workload);
    }

    @Override
    public void message(DataInputStream content, int length) throws IOException {
      messages++;
      BlockColumn column = pieces.columns().getFirst();
      for (int left = length, piece = -1; piece != 0; left -= piece) {
        piece = Math.clamp(left, 0, PIECE_BYTES);
        int row = column.count;
        column.resize(row + 1);
        column.nulls[row] = piece == 0 ? 1 : 0;
        column.low[row] = piece;
        int end = column.layOut(row);
        content.readFully(column.text, end - piece, piece);
        if (end >= PIECE_BYTES || column.count == RowBlock.MOST_ROWS) {
          passOn();
        }
      }
    }

    @Override
    public TaskOutput.Builder finish() throws IOException {
      passOn();
      return blocks.finish().setOutputRecords(messages);
    }

    private void passOn() throws IOException {
      if (pieces.rows() > 0) {
        blocks.add(0, pieces);
        pieces.clear();
      }
    }
  }
}
