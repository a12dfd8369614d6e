package org.deskfarm.engine.input.bytes;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.text.FileKind;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.MemoryLimitException;
import org.tukaani.xz.XZInputStream;

/** A compressed file's content. What the codec objects to is the input's fault, not the disk's. */
public final class Unpacker extends BulkInputStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ZSTD_USUAL_WINDOW_BITS = 27;
  private static final int ZSTD_MOST_WINDOW_BITS = 31;

  private interface Codec {
    InputStream open(InputStream packed) throws IOException;
  }

  private final String name;
  private final InputStream plain;

  private Unpacker(String name, Codec codec, InputStream packed) throws IOException {
    this.name = name;
    try {
      plain = codec.open(new BufferedInputStream(new Unchecked(packed), BUFFER_BYTES));
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    } catch (IOException e) {
      throw damaged(name, e);
    }
  }

  /**
   * Null if files of this kind aren't compressed text. The codec's window must fit {@code
   * memoryBytes}.
   */
  public static @Nullable InputStream open(FileKind kind, InputStream packed, long memoryBytes)
      throws IOException {
    return switch (kind) {
      case GZIP -> new Unpacker("gzip", Gunzip::new, packed);
      case ZLIB -> new Unpacker("deflate", Inflated::new, packed);
      case BZIP2 -> new Unpacker("bzip2", in -> new BZip2CompressorInputStream(in, true), packed);
      case XZ ->
          new Unpacker(
              "xz",
              in -> new XZInputStream(in, Math.clamp(memoryBytes >> 10, 1, Integer.MAX_VALUE)),
              packed);
      case ZSTANDARD ->
          new Unpacker(
              "zstd",
              in -> new ZstdInputStreamNoFinalizer(in).setLongMax(zstdWindowBits(memoryBytes)),
              packed);
      case LZ4 -> new Unpacker("lz4", in -> new FramedLZ4CompressorInputStream(in, true), packed);
      case SNAPPY -> new Unpacker("snappy", FramedSnappyCompressorInputStream::new, packed);
      case HADOOP_BLOCKS -> new Unpacker("compressed Hadoop", HadoopSnappy::new, packed);
      case ZIP -> new Unpacker("zip", ZippedFile::new, packed);
      default -> null;
    };
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      int count = length == 0 ? 0 : plain.read(into, offset, length);
      // lz4's library gives an end for a block with no bytes, and notices the cut only when asked
      // again.
      return count < 0 ? plain.read(into, offset, length) : count;
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    } catch (IOException e) {
      throw damaged(name, e);
    }
  }

  @Override
  public void close() throws IOException {
    plain.close();
  }

  private static int zstdWindowBits(long memoryBytes) {
    return Math.clamp(
        Long.SIZE - 1 - Long.numberOfLeadingZeros(memoryBytes),
        ZSTD_USUAL_WINDOW_BITS,
        ZSTD_MOST_WINDOW_BITS);
  }

  private static BadRecordException damaged(String name, IOException cause) {
    if (cause instanceof MemoryLimitException
        || (cause instanceof ZstdIOException zstd
            && zstd.getErrorCode() == Zstd.errFrameParameterWindowTooLarge())) {
      return new BadRecordException(
          "the "
              + name
              + " file was compressed with a window that is larger than the task's memory; give"
              + " more --memory, or put it unpacked");
    }
    String problem =
        cause instanceof EOFException
            ? "cut short"
            : "damaged or of another kind: " + cause.getMessage();
    var damage = new BadRecordException("the " + name + " file is " + problem);
    damage.initCause(cause);
    return damage;
  }

  /** Of what one of these streams threw. */
  public static boolean isCutShort(BadRecordException thrown) {
    return thrown.getCause() instanceof EOFException
        || (thrown.getCause() instanceof ZstdIOException zstd
            && String.valueOf(zstd.getMessage()).contains("Truncated"));
  }

  /** Carries the disk's errors through the codec, so that they aren't taken for its own. */
  private static final class Unchecked extends BulkInputStream {
    private final InputStream bytes;

    Unchecked(InputStream bytes) {
      this.bytes = bytes;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      try {
        return bytes.read(into, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
