package org.deskfarm.engine.stage;

import java.io.ByteArrayInputStream;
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

/**
 * A reduce's pieces. All their blocks are counted first, for the job's ledger, since a fragment may
 * stop reading early. Pieces are kept in memory as far as they fit, and otherwise read again.
 */
final class ExchangeReader {
  private final List<Extent> pieces;
  private final SqlProgram program;
  private final byte[] key;
  private final ExtentFiles files;
  private final TaskContext context;

  /** The first pieces, unsealed. */
  private final List<byte[]> kept = new ArrayList<>();

  /** For each map fragment, the pieces that have its blocks. */
  private final List<BitSet> senders;

  private long rows;
  private long digest;
  private long rowsGiven;

  ExchangeReader(Workload workload, ExtentFiles files, TaskContext context) throws IOException {
    this.files = files;
    this.context = context;
    pieces = workload.getExtentsList();
    program = workload.getTask().getProgram().getStage().getSql();
    key = workload.getTask().getKey().toByteArray();
    senders = Stream.generate(BitSet::new).limit(program.getMapsCount()).toList();
    var blocks = new BlockStream();
    long room = ExchangeLayout.heldBytes(workload);
    for (int piece = 0; piece < pieces.size(); piece++) {
      if (room > 0) {
        byte[] start = bytesOf(piece).readNBytes(Math.clamp(room, 0, Integer.MAX_VALUE / 2));
        room = start.length == Integer.MAX_VALUE / 2 ? 0 : room - start.length;
        if (room > 0) {
          kept.add(start);
        }
      }
      count(piece, blocks);
    }
  }

  /** What a map fragment sent, of the buckets from one number up to another. */
  BlockSource open(int map, int fromBucket, int toBucket) {
    return new Arrivals(map, fromBucket, toBucket);
  }

  TaskOutput.Builder report(TaskOutput.Builder output) {
    return output
        .setInputRecords(rows)
        .setRecordsRead(rows)
        .setRecordsHash(digest)
        .setPiecesDigest(pieces.stream().mapToLong(Extent::getDigest).sum());
  }

  private void count(int piece, BlockStream blocks) throws IOException {
    InputStream in = bytesOf(piece);
    try {
      for (int map; (map = nextBlock(in, blocks)) >= 0; ) {
        senders.get(map).set(piece);
        rows += blocks.rows();
        digest += blocks.digest();
      }
    } catch (MalformedException e) {
      throw writtenWrong(piece, e);
    }
  }

  /** Gives the block's map fragment, or -1 at the piece's end. */
  private int nextBlock(InputStream in, BlockStream blocks) throws IOException {
    context.alive();
    int low = in.read();
    if (low < 0) {
      return -1;
    }
    int map = low | in.read() << Byte.SIZE;
    MalformedException.unless(
        map >= 0 && map < senders.size() && blocks.next(in), "a block is of no known fragment");
    return map;
  }

  private InputStream bytesOf(int piece) {
    Extent extent = pieces.get(piece);
    return piece < kept.size()
        ? new ByteArrayInputStream(kept.get(piece))
        : files.open(extent, key, extent.getSection()).asStream();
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
    private InputStream in = InputStream.nullInputStream();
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
          int sender = nextBlock(in, blocks);
          if (sender == map && take(into)) {
            rowsGiven += into.rows();
            context.progress(Math.min(1, (double) rowsGiven / rows));
            return true;
          } else if (sender < 0 && !openNextPiece()) {
            return false;
          }
        }
      } catch (MalformedException e) {
        throw writtenWrong(piece, e);
      }
    }

    private boolean openNextPiece() {
      int next = senders.get(map).nextSetBit(piece + 1);
      if (next >= 0) {
        piece = next;
        in = bytesOf(piece);
      }
      return next >= 0;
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
