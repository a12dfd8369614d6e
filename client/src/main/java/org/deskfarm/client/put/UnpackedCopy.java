package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.zip.ZipEntry;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.client.Crew;
import org.deskfarm.engine.input.bytes.Unpacker;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.text.FileKind;

/**
 * Reads a file once, for its own chunks and, if it is compressed text, for those of that text. Java
 * jobs read the text's, which many maps can share and which are stored by column.
 */
final class UnpackedCopy {
  /** One map reads a smaller file in about a second. */
  static final long SMALLEST_FILE_BYTES = 1 << 20;

  /** Past this a file is no export of data, and its copy could fill the catalogue. */
  private static final int LARGEST_RATIO = 100;

  private static final int READ_BYTES = 32 << 10;

  private UnpackedCopy() {}

  /**
   * Gives all the input to {@code file}, and leaves that open.
   *
   * @return whether {@code text} was given all that the file holds, and has been closed. If not,
   *     its chunks are of no use, and a job will say what is wrong with the file, if anything is
   */
  static boolean read(InputStream input, ChunkCutter file, ChunkCutter text) throws IOException {
    var in = new PushbackInputStream(input, FileKind.SIGNATURE_BYTES);
    byte[] start = in.readNBytes(FileKind.SIGNATURE_BYTES);
    in.unread(start);
    FileKind kind = FileKind.of(start, start.length);
    boolean whole = isTried(kind, start) && unpack(kind, new Tee(in, file), text);
    file.readFrom(in);
    return whole;
  }

  /** The other codecs are too slow for the thread that cuts the file. */
  static boolean isTried(FileKind kind, byte[] start) {
    return kind == FileKind.GZIP || kind == FileKind.ZSTANDARD || isDeflatedZip(kind, start);
  }

  /** The library may hold all of an entry in memory if it is not compressed. */
  private static boolean isDeflatedZip(FileKind kind, byte[] start) {
    return kind == FileKind.ZIP
        && start.length > ZipEntry.LOCHOW
        && start[ZipEntry.LOCHOW] == ZipEntry.DEFLATED;
  }

  private static boolean unpack(FileKind kind, Tee packed, ChunkCutter text) throws IOException {
    try (InputStream plain = Unpacker.open(kind, packed, Crew.transferBudget())) {
      byte[] block = new byte[READ_BYTES];
      int count = plain == null ? 0 : plain.readNBytes(block, 0, block.length);
      if (plain == null || count == 0 || FileKind.of(block, count) != FileKind.TEXT) {
        return false;
      }
      for (long total = 0; count >= 0; count = plain.read(block)) {
        total += count;
        if (total > LARGEST_RATIO * (packed.count + SMALLEST_FILE_BYTES)) {
          return false;
        }
        text.write(block, 0, count);
      }
      text.close();
      return true;
    } catch (BadRecordException damaged) {
      return false;
    }
  }

  /** Passes on what is read through it. Closing it closes nothing. */
  private static final class Tee extends BulkInputStream {
    private final InputStream in;
    private final ChunkCutter copy;
    long count;

    Tee(InputStream in, ChunkCutter copy) {
      this.in = in;
      this.copy = copy;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int read = in.read(into, offset, length);
      if (read > 0) {
        copy.write(into, offset, read);
        count += read;
      }
      return read;
    }
  }
}
