package org.deskfarm.format.declared;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;

/**
 * A part's vector: the lines on which its dead rows start. They are packed in blocks, so a reader
 * holds only those near it unpacked. Each line is checked as it is used, since one flipped bit
 * would swap a dead row for a live one, and leave every count right.
 */
public final class DeadLines {
  /** The first section of a chunk of vectors that holds one. */
  public static final int FIRST_SECTION = 2;

  public static final long NONE_LEFT = Long.MAX_VALUE;

  private static final byte VERSION = 1;
  private static final int BLOCK_LINES = 2_048;

  /** A block's count, its last line, and the length of its run. */
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;

  private static final String CHANGED = "a vector's lines are not those that were written";

  private final ByteBuffer packed;

  /** For each block: the sum of its lines' hashes, and its last line with every bit turned. */
  private final List<Summary> summaries = new ArrayList<>();

  private long[] block = {};

  /** The same lines, with every bit turned. */
  private long[] turned = {};

  private int blocksPassed;
  private int count;
  private int place;

  private record Summary(long sum, long turnedLast) {}

  /** Throws a {@link MalformedException} unless its lines have this {@link #digest}. */
  public DeadLines(byte[] vector, long digest) {
    this(vector);
    MalformedException.unless(
        digest(summaries.stream().mapToLong(Summary::sum).sum()) == digest, CHANGED);
  }

  /** For one that comes without its digest. */
  public DeadLines(byte[] vector) {
    packed = ByteBuffer.wrap(Arrays.copyOf(vector, vector.length + ColumnCodec.SLACK));
    packed.limit(vector.length);
    MalformedException.unless(
        packed.hasRemaining() && packed.get() == VERSION, "a vector is of no known format");
    while (packed.hasRemaining()) {
      long sum = decodeBlock();
      summaries.add(new Summary(sum, turned[count - 1]));
    }
    packed.position(1);
    count = 0;
  }

  /** Of lines whose {@link ObjectIds#hash}es have this sum. */
  public static long digest(long sumOfHashes) {
    return sumOfHashes | 1;
  }

  /** Takes lines in rising order. */
  public static byte[] pack(long[] lines) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(VERSION);
    int longest = Math.min(BLOCK_LINES, lines.length);
    ByteBuffer out = ByteBuffer.allocate(BLOCK_HEADER_BYTES + ColumnCodec.maxBytes(longest));
    for (int from = 0; from < lines.length; from += BLOCK_LINES) {
      long[] some = Arrays.copyOfRange(lines, from, Math.min(lines.length, from + BLOCK_LINES));
      out.clear().putInt(some.length).putInt(Math.toIntExact(some[some.length - 1])).putInt(0);
      new ColumnCodec().write(some, some.length, out);
      out.putInt(2 * Integer.BYTES, out.position() - BLOCK_HEADER_BYTES);
      bytes.write(out.array(), 0, out.position());
    }
    return bytes.toByteArray();
  }

  /** All that have yet to be passed. */
  public LongStream stream() {
    return LongStream.iterate(firstFrom(0), line -> line != NONE_LEFT, line -> firstFrom(line + 1));
  }

  /**
   * The first dead line from this one on. It must be no earlier than the last that was given.
   *
   * @throws MalformedException if the lines have changed in memory
   */
  public long firstFrom(long line) {
    if ((count == 0 || lineAt(count - 1) < line) && !decodeBlockWith(line)) {
      return NONE_LEFT;
    }
    while (lineAt(place) < line) {
      place++;
    }
    return lineAt(place);
  }

  private long lineAt(int at) {
    long line = block[at];
    MalformedException.unless(line == ~turned[at], CHANGED);
    return line;
  }

  private boolean decodeBlockWith(long line) {
    while (blocksPassed < summaries.size()) {
      Summary summary = summaries.get(blocksPassed++);
      int last = packed.getInt(packed.position() + Integer.BYTES);
      MalformedException.unless(last == ~summary.turnedLast, CHANGED);
      if (last >= line) {
        MalformedException.unless(decodeBlock() == summary.sum, CHANGED);
        return true;
      }
      int length = packed.getInt(packed.position() + 2 * Integer.BYTES);
      packed.position(packed.position() + BLOCK_HEADER_BYTES + length);
    }
    return false;
  }

  /** Returns the sum of its lines' hashes. */
  private long decodeBlock() {
    count = packed.getInt();
    int length = packed.position(packed.position() + Integer.BYTES).getInt();
    MalformedException.unless(
        count > 0 && count <= BLOCK_LINES && length > 0 && length <= packed.remaining(),
        "a vector is cut short");
    if (block.length < count) {
      block = new long[count];
      turned = new long[count];
    }
    ColumnCodec.read(packed, count, block);
    place = 0;
    long sum = 0;
    for (int at = 0; at < count; at++) {
      long line = block[at];
      turned[at] = ~line;
      sum += ObjectIds.hash(line);
    }
    return sum;
  }
}
