package org.deskfarm.sql.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.wire.SqlType;

/** Values of one type, in arrays that grow. Readers and writers loop over those directly. */
public final class BlockColumn {
  /** Spare bytes after the last text, so that its first words can be read whole. */
  private static final int TEXT_SLACK = 16;

  /** How the arrays hold a value. A NULL has zero as its value or its length. */
  public enum Layout {
    /** In {@code low}, with its sign extended. */
    NARROW,
    /** Its halves are in {@code low} and {@code high}. */
    WIDE,
    /** Its length is in {@code low}, and its start in {@code text} is in {@code high}. */
    TEXT,
    /** Its length is in {@code low}, and its start in the one member is in {@code high}. */
    LIST,
    /** Its fields are in the members, and are all NULL if it is. */
    STRUCT
  }

  public final Layout layout;

  /** The bytes of a value in DuckDB. */
  public final int width;

  public final List<BlockColumn> members;
  public int count;

  /** 1 for a NULL, and otherwise 0. */
  public long[] nulls = {};

  public long[] low = {};
  public long[] high = {};
  public byte[] text = new byte[TEXT_SLACK];
  public int textBytes;

  BlockColumn(SqlType type) {
    width = width(type);
    members = type.getMembersList().stream().map(each -> new BlockColumn(each.getType())).toList();
    layout =
        switch (type.getKind()) {
          case VARCHAR, BLOB -> Layout.TEXT;
          case LIST -> Layout.LIST;
          case STRUCT -> Layout.STRUCT;
          default -> width > Long.BYTES ? Layout.WIDE : Layout.NARROW;
        };
  }

  /** Sets the count. Values that are added must then be set. */
  public void resize(int values) {
    if (low.length < values) {
      int room = Math.max(values, 2 * low.length);
      nulls = Arrays.copyOf(nulls, room);
      low = Arrays.copyOf(low, room);
      high = Arrays.copyOf(high, room);
    }
    count = values;
  }

  /** Sets the starts of the texts or lists from this one on, by their lengths. Gives their end. */
  public int layOut(int from) {
    long end = from == 0 ? 0 : high[from - 1] + low[from - 1];
    for (int at = from; at < count; at++) {
      high[at] = end;
      end += low[at];
    }
    if (end > RowBlock.MOST_BYTES / (layout == Layout.TEXT ? 1 : Long.BYTES)) {
      throw RowBlock.tooLarge();
    }
    if (layout == Layout.TEXT) {
      textBytes = (int) end;
      if (text.length < textBytes + TEXT_SLACK) {
        text = Arrays.copyOf(text, textBytes + textBytes / 2 + TEXT_SLACK);
      }
    }
    return (int) end;
  }

  /** Of a column of text. A NULL is empty. */
  public String text(int at) {
    return new String(text, (int) high[at], (int) low[at], UTF_8);
  }

  public void addText(String value) {
    addBytes(value.getBytes(UTF_8));
  }

  public void addBytes(byte[] bytes) {
    int at = count;
    resize(at + 1);
    nulls[at] = 0;
    low[at] = bytes.length;
    layOut(at);
    System.arraycopy(bytes, 0, text, (int) high[at], bytes.length);
  }

  void clear() {
    count = 0;
    textBytes = 0;
    members.forEach(BlockColumn::clear);
  }

  long heapBytes() {
    return 3L * Long.BYTES * count
        + textBytes
        + members.stream().mapToLong(BlockColumn::heapBytes).sum();
  }

  public boolean hasNull() {
    long any = 0;
    for (int at = 0; at < count; at++) {
      any |= nulls[at];
    }
    return any != 0;
  }

  void append(BlockColumn source, int[] places) {
    int first = count;
    resize(first + places.length);
    gather(source.nulls, places, nulls, first);
    gather(source.low, places, low, first);
    if (layout == Layout.WIDE) {
      gather(source.high, places, high, first);
    }
    if (layout == Layout.TEXT || layout == Layout.LIST) {
      layOut(first);
    }
    if (layout == Layout.TEXT) {
      for (int at = 0; at < places.length; at++) {
        copyText(
            source.text,
            (int) source.high[places[at]],
            (int) high[first + at],
            (int) low[first + at]);
      }
    }
    for (int member = 0; member < members.size(); member++) {
      members
          .get(member)
          .append(
              source.members.get(member), layout == Layout.LIST ? source.elements(places) : places);
    }
  }

  private static void gather(long[] source, int[] places, long[] into, int first) {
    for (int at = 0; at < places.length; at++) {
      into[first + at] = source[places[at]];
    }
  }

  /** Two words are quicker than a call. What they take too much is overwritten by the next text. */
  private void copyText(byte[] source, int from, int to, int length) {
    if (length <= TEXT_SLACK && from <= source.length - TEXT_SLACK) {
      Words.put(text, to, Words.at(source, from));
      Words.put(text, to + Long.BYTES, Words.at(source, from + Long.BYTES));
    } else {
      System.arraycopy(source, from, text, to, length);
    }
  }

  /** The places of these lists' elements. */
  public int[] elements(int[] lists) {
    return Arrays.stream(lists)
        .flatMap(at -> IntStream.range((int) high[at], (int) (high[at] + low[at])))
        .toArray();
  }

  long unpackedBytes() {
    return (long) count * width
        + textBytes
        + members.stream().mapToLong(BlockColumn::unpackedBytes).sum();
  }

  /** Takes each value into the hash at its place. */
  void hashInto(long[] hashes) {
    for (int at = 0; at < count; at++) {
      hashes[at] =
          mix(hashes[at] + (nulls[at] << 63), layout == Layout.STRUCT ? 0 : low[at]) + nulls[at];
    }
    switch (layout) {
      case NARROW -> {}
      case WIDE -> Arrays.setAll(hashes, at -> mix(hashes[at], high[at]));
      case TEXT -> {
        var checksum = new CRC32C();
        for (int at = 0; at < count; at++) {
          if (low[at] <= ShortTexts.LONGEST) {
            hashes[at] =
                mix(
                    mix(hashes[at], ShortTexts.word(this, at, 0)),
                    ShortTexts.word(this, at, Long.BYTES));
          } else {
            checksum.reset();
            checksum.update(text, (int) high[at], (int) low[at]);
            hashes[at] = mix(hashes[at], checksum.getValue());
          }
        }
      }
      case LIST -> {
        long[] ofElements = new long[members.getFirst().count];
        members.getFirst().hashInto(ofElements);
        Arrays.setAll(
            hashes,
            at ->
                Arrays.stream(ofElements, (int) high[at], (int) (high[at] + low[at]))
                    .reduce(hashes[at], BlockColumn::mix));
      }
      case STRUCT -> members.forEach(each -> each.hashInto(hashes));
    }
  }

  private static long mix(long hash, long word) {
    long product = (~hash ^ word) * 0x9e3779b97f4a7c15L;
    return product ^ (product >>> 32);
  }

  private static int width(SqlType type) {
    int digits = type.getPrecision();
    return switch (type.getKind()) {
      case STRUCT -> 0;
      case BOOLEAN, TINYINT, UTINYINT -> 1;
      case SMALLINT, USMALLINT -> 2;
      case INTEGER, UINTEGER, FLOAT, DATE -> 4;
      case BIGINT, UBIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
      case HUGEINT, INTERVAL, UUID, VARCHAR, BLOB, LIST -> 16;
      case DECIMAL -> digits <= 4 ? 2 : digits <= 9 ? 4 : digits <= 18 ? 8 : 16;
      case UNRECOGNIZED -> throw new IllegalArgumentException("a type of no known kind");
    };
  }
}
