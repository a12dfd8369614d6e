package org.deskfarm.engine.stage;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.BlockStream;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;
import org.jspecify.annotations.Nullable;

/**
 * A reduce's pieces. All their blocks are counted for the job's ledger, even if the fragment stops
 * reading early. None is kept: unsealing it again costs less than the collector's copying would.
 */
final class ExchangeReader {
  private static final int NO_FRAGMENT = -1;

  private final List<Extent> pieces;
  private final SqlProgram program;
  private final byte[] key;
  private final ExtentFiles files;
  private final TaskContext context;

  /** The pieces that have been read to their ends. */
  private final BitSet counted = new BitSet();

  /** For each map fragment, those of them that have none of its blocks. */
  private final List<BitSet> lacking;

  private long rows;
  private long digest;
  private long piecesPassed;

  ExchangeReader(Workload workload, ExtentFiles files, TaskContext context) {
    this.files = files;
    this.context = context;
    pieces = workload.getExtentsList();
    program = workload.getTask().getProgram().getStage().getSql();
    key = workload.getTask().getKey().toByteArray();
    lacking = Stream.generate(BitSet::new).limit(program.getMapsCount()).toList();
  }

  /** What a map fragment sent, of the buckets from one number up to another. */
  BlockSource open(int map, int fromBucket, int toBucket) {
    return new Arrivals(map, fromBucket, toBucket);
  }

  /** Takes each row to be as long as the others of its block. */
  long[] bytesByBucket() throws IOException {
    long[] bytes = new long[ExchangeLayout.buckets(program)];
    var blocks = new BlockStream();
    for (int map = 0; map < program.getMapsCount(); map++) {
      RowBlock block = ExchangeLayout.newBlock(program.getMaps(map));
      for (int piece = 0; piece < pieces.size(); piece++) {
        for (var reading = new PieceReading(piece, blocks); reading.advanceTo(map); ) {
          try {
            blocks.unpack(block);
          } catch (MalformedException e) {
            throw writtenWrong(piece, e);
          }
          long each = block.unpackedBytes() / block.rows();
          for (int row = 0; row < block.rows(); row++) {
            bytes[(int) block.columns().getLast().low[row]] += each;
          }
        }
      }
    }
    return bytes;
  }

  TaskOutput.Builder report(TaskOutput.Builder output) throws IOException {
    var blocks = new BlockStream();
    for (int piece = counted.nextClearBit(0);
        piece < pieces.size();
        piece = counted.nextClearBit(piece)) {
      var _ = new PieceReading(piece, blocks).advanceTo(NO_FRAGMENT);
    }
    return output
        .setInputRecords(rows)
        .setRecordsRead(rows)
        .setRecordsHash(digest)
        .setPiecesDigest(pieces.stream().mapToLong(Extent::getDigest).sum());
  }

  /** One pass through a piece. The first that reaches its end counts it. */
  private final class PieceReading {
    private final int piece;
    private final BlockStream blocks;
    private final InputStream in;
    private final BitSet senders = new BitSet();
    private long rowsSeen;
    private long digestSeen;

    PieceReading(int piece, BlockStream blocks) {
      this.piece = piece;
      this.blocks = blocks;
      in = files.open(pieces.get(piece), key, pieces.get(piece).getSection()).asStream();
    }

    /** Moves to the next block of a map fragment. Gives false at the piece's end. */
    boolean advanceTo(int wanted) throws IOException {
      try {
        for (int low = in.read(); low >= 0; low = in.read()) {
          context.alive();
          int map = low | in.read() << Byte.SIZE;
          MalformedException.unless(
              map >= 0 && map < lacking.size() && blocks.next(in),
              "a block is of no known fragment");
          senders.set(map);
          rowsSeen += blocks.rows();
          digestSeen += blocks.digest();
          if (map == wanted) {
            return true;
          }
        }
      } catch (MalformedException e) {
        throw writtenWrong(piece, e);
      }
      if (!counted.get(piece)) {
        counted.set(piece);
        rows += rowsSeen;
        digest += digestSeen;
        IntStream.range(0, lacking.size())
            .forEach(map -> lacking.get(map).set(piece, !senders.get(map)));
      }
      return false;
    }
  }

  private TaskException writtenWrong(int piece, MalformedException cause) {
    return TaskException.writtenWrong(
        pieces.get(piece).getObject(), pieces.get(piece).getSection(), cause);
  }

  private final class Arrivals implements BlockSource {
    private final int map;
    private final int fromBucket;
    private final int toBucket;
    private final BlockStream blocks = new BlockStream();
    private final RowBlock unpacked;
    private @Nullable PieceReading reading;
    private int piece = -1;

    Arrivals(int map, int fromBucket, int toBucket) {
      this.map = map;
      this.fromBucket = fromBucket;
      this.toBucket = toBucket;
      unpacked = ExchangeLayout.newBlock(program.getMaps(map));
    }

    @Override
    public boolean next(RowBlock into) throws IOException {
      try {
        while (true) {
          if (reading != null && reading.advanceTo(map)) {
            if (take(into)) {
              return true;
            }
          } else if (!openNextPiece()) {
            return false;
          }
        }
      } catch (MalformedException e) {
        throw writtenWrong(piece, e);
      }
    }

    private boolean openNextPiece() {
      int next = Math.min(lacking.get(map).nextClearBit(piece + 1), pieces.size());
      piecesPassed += (long) (next - piece) * (toBucket - fromBucket);
      context.progress(
          Math.min(
              1,
              piecesPassed
                  / (pieces.size() + 1.0)
                  / lacking.size()
                  / ExchangeLayout.buckets(program)));
      piece = next;
      reading = piece < pieces.size() ? new PieceReading(piece, blocks) : null;
      return reading != null;
    }

    /** Gives whether the block has any row of these buckets. */
    private boolean take(RowBlock into) {
      BlockColumn buckets = unpacked.columns().getLast();
      if (toBucket - fromBucket == ExchangeLayout.buckets(program)) {
        List<BlockColumn> columns = new ArrayList<>(into.columns());
        columns.add(buckets);
        blocks.unpack(new RowBlock(columns));
        return true;
      }
      blocks.unpack(unpacked);
      into.clear();
      into.append(
          unpacked,
          IntStream.range(0, buckets.count)
              .filter(row -> buckets.low[row] >= fromBucket && buckets.low[row] < toBucket)
              .toArray());
      return into.rows() > 0;
    }
  }
}
