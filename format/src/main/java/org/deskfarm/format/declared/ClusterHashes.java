package org.deskfarm.format.declared;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/**
 * The hashes by which a clustered table's rows are ordered. They are stored, so they may never
 * change.
 */
public final class ClusterHashes {
  /** They lie from 0 up to this. */
  public static final long COUNT = 1L << 60;

  private ClusterHashes() {}

  /** The SQL that gives that of a value. */
  public static String inSql(String key) {
    return "coalesce(('0x' || left(md5(%s::VARCHAR), 15))::BIGINT, 0)".formatted(key);
  }

  /** Whether two values of this type are equal only if they are spelled alike. */
  public static boolean followsEquality(ColumnType type) {
    return switch (type) {
      case VARCHAR, INTEGER, BIGINT, DECIMAL, DATE -> true;
      default -> false;
    };
  }

  /** Of a value that is given as to a Bloom filter. Empty if its spelling isn't certain. */
  public static OptionalLong of(String key, TypedColumn column) {
    String text =
        switch (column.getType()) {
          case VARCHAR, INTEGER, BIGINT -> key;
          case DECIMAL -> decimal(new BigDecimal(key), column);
          case DATE -> date(new BigDecimal(key));
          default -> null;
        };
    if (text == null) {
      return OptionalLong.empty();
    }
    try {
      byte[] digest = MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8));
      return OptionalLong.of(ByteBuffer.wrap(digest).getLong() >>> 4);
    } catch (NoSuchAlgorithmException _) {
      return OptionalLong.empty();
    }
  }

  /** With no digit before the point, DuckDB leaves out the zero. */
  private static @Nullable String decimal(BigDecimal value, TypedColumn column) {
    return value.scale() > column.getScale() || column.getScale() == column.getPrecision()
        ? null
        : value.setScale(column.getScale()).toPlainString();
  }

  private static @Nullable String date(BigDecimal micros) {
    double days = micros.doubleValue() / TimeUnit.DAYS.toMicros(1);
    return days >= LocalDate.of(1, 1, 1).toEpochDay()
            && days <= LocalDate.of(9999, 1, 1).toEpochDay()
        ? LocalDate.ofEpochDay(Math.round(days)).toString()
        : null;
  }

  /** What a chunk's Bloom filter holds for a key. */
  public static long inFilter(long hash) {
    return ObjectIds.hash(hash);
  }

  /** No row that starts in a part's chunk has a greater hash. */
  public static long greatestIn(TablePart part, int chunk) {
    return chunk + 1 < part.getFirstHashesCount()
        ? part.getFirstHashes(chunk + 1)
        : part.getGreatestHash();
  }

  /**
   * How closely a part's rows lie: the binary logarithm of the size that it would have if it
   * covered every hash. A night's corrections are far sparser than what has been compacted.
   */
  public static int density(TablePart part, long size) {
    double whole = (double) size * COUNT / (part.getGreatestHash() - part.getLeastHash() + 1);
    return Math.clamp(Math.getExponent(whole), 0, Long.SIZE - 2);
  }
}
