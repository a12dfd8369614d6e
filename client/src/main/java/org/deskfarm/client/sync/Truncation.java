package org.deskfarm.client.sync;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.client.Crew;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.engine.input.Unpacker;
import org.deskfarm.format.text.FileKind;

/** Tells a file whose writer died from a whole one, where its format has an end to look for. */
final class Truncation {
  private static final byte[] PARQUET_END = "PAR1".getBytes(US_ASCII);

  /** Their signatures leave no doubt. Any other file may be of a format that is unknown here. */
  private static final Set<FileKind> PACKED =
      EnumSet.of(
          FileKind.GZIP,
          FileKind.ZIP,
          FileKind.BZIP2,
          FileKind.XZ,
          FileKind.ZSTANDARD,
          FileKind.LZ4);

  private Truncation() {}

  static FileKind kindOf(SourceFile.Rereadable file) throws IOException {
    byte[] start = file.bytes().read(0, (int) Math.min(file.size(), FileKind.SIGNATURE_BYTES));
    return FileKind.of(start, start.length);
  }

  static void requireWhole(SourceFile.Rereadable file) throws IOException {
    FileKind kind = kindOf(file);
    if (kind == FileKind.PARQUET
        && !Arrays.equals(
            PARQUET_END, file.bytes().read(file.size() - PARQUET_END.length, PARQUET_END.length))) {
      throw new IOException(file.origin() + ": the Parquet file is cut short");
    } else if (PACKED.contains(kind)) {
      try (InputStream packed = file.open();
          InputStream text = requireNonNull(Unpacker.open(kind, packed, Crew.transferBudget()))) {
        text.transferTo(OutputStream.nullOutputStream());
      } catch (BadRecordException e) {
        if (Unpacker.isCutShort(e)) {
          throw new IOException(file.origin() + ": " + e.getMessage(), e);
        }
      }
    }
  }
}
