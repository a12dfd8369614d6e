package org.deskfarm.engine.input.bytes;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.text.InputNames;
import org.jspecify.annotations.Nullable;

/** The one file in a zip archive, litter aside. */
final class ZippedFile extends BulkInputStream {
  /** The top-level names in Office's and OpenDocument's files. */
  private static final Set<String> DOCUMENT_PARTS =
      Set.of("[Content_Types].xml", "_rels", "docProps", "xl", "mimetype");

  private final CountingStream packed;
  private final Archive archive;
  private final ZipEntry entry;
  private final CRC32 checksum = new CRC32();
  private boolean ended;

  ZippedFile(InputStream packed) throws IOException {
    this.packed = new CountingStream(packed);
    archive = new Archive(this.packed);
    ZipEntry first = nextFile();
    if (first == null) {
      throw new BadRecordException("the zip archive holds no file");
    }
    entry = first;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = ended ? -1 : archive.read(into, offset, length);
    if (count >= 0) {
      checksum.update(into, offset, count);
    } else if (!ended) {
      ended = true;
      ZipEntry second = nextFile();
      if (second != null) {
        throw new BadRecordException(
            "the zip archive holds both %s and %s; unpack it, and put the folder"
                .formatted(
                    BadRecordException.quote(entry.getName()),
                    BadRecordException.quote(second.getName())));
      }
      // The library checks none, and knows the entry's own only once it has moved on.
      if (entry.getCrc() != checksum.getValue()) {
        throw entry.getCrc() < 0 ? new EOFException() : new ZipException("its checksum is wrong");
      } else if (archive.goesOn()) {
        throw new BadRecordException(
            "the file goes on after the end of its zip archive; put archives that were joined"
                + " separately");
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }

  private @Nullable ZipEntry nextFile() throws IOException {
    for (ZipEntry next; (next = archive.getNextEntry()) != null; ) {
      String[] names = next.getName().split("/", -1);
      if (DOCUMENT_PARTS.contains(names[0])) {
        throw new BadRecordException("the file is a workbook (xlsx or ods); save it as CSV");
      }
      if (!next.isDirectory()
          && Arrays.stream(names).noneMatch(n -> InputNames.kindOf(n) == InputNames.Kind.LITTER)) {
        return next;
      }
    }
    // The library takes a cut where a header should be for the archive's end.
    if (packed.hasEnded()) {
      throw new EOFException();
    }
    return null;
  }

  private static final class Archive extends ZipArchiveInputStream {
    Archive(InputStream packed) {
      super(packed, "UTF-8", true, true);
    }

    /** After the last entry: whether more than padding follows the record that ends an archive. */
    boolean goesOn() throws IOException {
      for (int next = in.read(); next >= 0; next = in.read()) {
        if (next > ' ') {
          return true;
        }
      }
      return false;
    }
  }
}
