package org.deskfarm.engine.input.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.metadata.CompressionCodec;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.xerial.snappy.Snappy;

/**
 * The Parquet library's codecs, but for Hadoop's LZ4. The library takes a block of that which is as
 * long as its content for one that isn't compressed.
 */
final class ParquetCodecs extends DecompressorFactory {
  private final DecompressorFactory library;

  private ParquetCodecs(DecompressorFactory library) {
    super(null);
    this.library = library;
  }

  /** Gives them to a context, which has no public way to take them. */
  static ParquetCodecs installIn(HardwoodContext context) {
    var codecs = new ParquetCodecs(((HardwoodContextImpl) context).decompressorFactory());
    try {
      Field field = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
      field.setAccessible(true);
      field.set(context, codecs);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The Parquet library has changed.", e);
    }
    return codecs;
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec codec) {
    return codec == CompressionCodec.LZ4 ? new HadoopLz4() : library.getDecompressor(codec);
  }

  /** Snappy is the commonest, and the library would copy a page of it twice more. */
  @SuppressWarnings("ByteBufferBackingArray") // Its offset is heeded.
  void decompress(CompressionCodec codec, ByteBuffer packed, byte[] into, int offset, int size)
      throws IOException {
    if (codec != CompressionCodec.SNAPPY) {
      System.arraycopy(
          getDecompressor(codec).decompress(packed.slice(), size), 0, into, offset, size);
      return;
    }
    int start = packed.arrayOffset() + packed.position();
    // It writes as many bytes as it says, whatever room there is.
    if (Snappy.uncompressedLength(packed.array(), start, packed.remaining()) != size) {
      throw new IOException("a page is not as long as its header says");
    }
    var _ = Snappy.uncompress(packed.array(), start, packed.remaining(), into, offset);
  }

  /** Hadoop frames its blocks, and other writers have put one bare block under the same name. */
  private static final class HadoopLz4 implements Decompressor {
    private final LZ4SafeDecompressor lz4 = LZ4Factory.safeInstance().safeDecompressor();

    @Override
    public byte[] decompress(ByteBuffer page, int size) throws IOException {
      byte[] packed = new byte[page.remaining()];
      page.duplicate().get(packed);
      byte[] plain = new byte[size];
      if (!unpacksFramed(packed, plain) && unpack(packed, 0, packed.length, plain, 0) != size) {
        throw new IOException("a page is not in LZ4");
      }
      return plain;
    }

    /** Each block is its plain length, and then pieces, each after its own length. */
    private boolean unpacksFramed(byte[] page, byte[] plain) {
      ByteBuffer packed = ByteBuffer.wrap(page);
      int filled = 0;
      long blockEnd = 0;
      while (packed.remaining() >= Integer.BYTES && filled <= blockEnd) {
        int length = packed.getInt();
        if (filled == blockEnd) {
          blockEnd += length;
          continue;
        }
        int count =
            length > 0 && length <= packed.remaining()
                ? unpack(page, packed.position(), length, plain, filled)
                : -1;
        if (count < 0) {
          return false;
        }
        filled += count;
        packed.position(packed.position() + length);
      }
      return !packed.hasRemaining() && filled == blockEnd && filled == plain.length;
    }

    /** How many bytes a bare block gave; -1 if it is none. */
    private int unpack(byte[] packed, int from, int length, byte[] plain, int to) {
      try {
        return lz4.decompress(packed, from, length, plain, to, plain.length - to);
      } catch (LZ4Exception | IndexOutOfBoundsException e) {
        return -1;
      }
    }

    @Override
    public String getName() {
      return "LZ4";
    }
  }
}
