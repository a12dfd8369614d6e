package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.List;

/** A trial, for keys that start with a number: a tree of losers that caches each first field. */
final class Tournament {
  static final boolean ON = Boolean.getBoolean("shuffle.tournament");

  private final PieceReader[] pieces;
  private final ColumnCodec codec;
  private final Bits bits;
  private final long[] heads;
  private final boolean[] ended;
  private final int[] losers;
  private int winner;

  Tournament(List<PieceReader> readers, ColumnCodec codec, Bits bits) throws IOException {
    this.codec = codec;
    this.bits = bits;
    pieces = readers.toArray(PieceReader[]::new);
    heads = new long[pieces.length];
    ended = new boolean[pieces.length];
    losers = new int[pieces.length];
    for (int piece = 0; piece < pieces.length; piece++) {
      load(piece);
    }
    winner = pieces.length == 0 ? 0 : play(1);
  }

  void fill(Rows batch, int rows) throws IOException {
    while (batch.size < rows && pieces.length > 0 && !ended[winner]) {
      PieceReader piece = pieces[winner];
      batch.append(piece.block, piece.taken, ++piece.taken);
      load(winner);
      int best = winner;
      for (int node = (best + pieces.length) >> 1; node > 0; node >>= 1) {
        int other = losers[node];
        int swap = (beats(other, best) ? -1 : 0) & (other ^ best);
        losers[node] = other ^ swap;
        best ^= swap;
      }
      winner = best;
    }
  }

  private void load(int index) throws IOException {
    PieceReader piece = pieces[index];
    ended[index] = piece.taken == piece.block.size && !piece.nextBlock(codec, bits);
    heads[index] = ended[index] ? Long.MAX_VALUE : piece.block.cell(piece.taken, 0);
  }

  private int play(int node) {
    if (node >= pieces.length) {
      return node - pieces.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    losers[node] = beats(left, right) ? right : left;
    return left + right - losers[node];
  }

  private boolean beats(int one, int other) {
    if (heads[one] != heads[other]) {
      return heads[one] < heads[other];
    }
    if (ended[one] || ended[other]) {
      return !ended[one];
    }
    Rows block = pieces[one].block;
    PieceReader rival = pieces[other];
    return block.compare(pieces[one].taken, rival.block, rival.taken, 1, block.keyFields) < 0;
  }
}
