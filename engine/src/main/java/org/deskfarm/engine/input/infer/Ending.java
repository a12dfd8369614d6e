package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.zip.UnsupportedZipFeatureException;
import org.apache.commons.io.function.IOSupplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.bytes.ReadAhead;
import org.deskfarm.engine.input.bytes.Unpacker;
import org.deskfarm.engine.input.bytes.Utf8Converter;
import org.deskfarm.engine.input.parquet.ParquetFile;
import org.deskfarm.engine.input.scan.Content;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.TextEdges;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * How a file that has been judged ends, which tells a whole one from one whose writer died. See
 * journal/endings.md.
 *
 * @param flaw for people; empty if it shows none
 * @param certain its format leaves no doubt; otherwise it may have been meant so
 */
public record Ending(String flaw, boolean certain) {
  public static final Ending WHOLE = new Ending("", false);

  /** A log that logrotate's copytruncate has emptied can look so too. */
  public static final Ending HOLED =
      new Ending("it has a stretch of zero bytes, as an interrupted copy does", false);

  private static final byte[] HOLE = new byte[TextEdges.HOLE_BYTES];

  private static final Ending UNENDED =
      new Ending("its last row has no line break, and nothing shows it to be whole", false);
  private static final Ending IN_QUOTES = new Ending("it ends inside a quoted field", false);
  private static final Ending IN_ZEROS =
      new Ending("it ends in zero bytes, as an interrupted copy does", false);

  private static final Pattern PACKED_NAME =
      Pattern.compile("(?i)\\.(gz|gzip|tgz|bz2|xz|zstd?|lz4|zip|snappy|sz|deflate|parquet)$");
  private static final int LONGEST_SIGNATURE = 10;
  private static final String PARQUET_MARK = "PAR1";

  /** With its comment, the record that ends a zip archive lies within so many last bytes. */
  private static final int ZIP_END_BYTES = 66_000;

  private static final Pattern ZIP_END = Pattern.compile("(?s)PK\\x05\\x06.{18}");
  private static final Pattern INNER_ZERO = Pattern.compile("\\x00[^\\x00]");

  /** A whole file, which is read again only as far as its judge didn't get to its end. */
  public record File(
      String name,
      FileBytes bytes,
      IOSupplier<InputStream> opener,
      TextOptions options,
      long memoryBytes) {}

  /**
   * Goes by what the judge saw, as far as that reaches.
   *
   * @param seen what the judge has read
   * @param problem its {@link FileSchema#problem}
   */
  public static Ending of(File file, TextEdges seen, @Nullable String problem) throws IOException {
    long size = file.bytes.size();
    if (seen.ended && size >= LONGEST_SIGNATURE) {
      return ofText(file, seen, problem);
    }
    byte[] start = file.bytes.read(0, (int) Math.min(size, FileKind.LOOKAHEAD));
    FileKind kind = FileKind.of(start, start.length);
    if (kind == FileKind.PARQUET) {
      return last(file, PARQUET_MARK.length()).equals(PARQUET_MARK)
          ? ofParquet(file)
          : cut("Parquet file");
    } else if (kind == FileKind.ZIP && !ZIP_END.matcher(last(file, ZIP_END_BYTES)).find()) {
      return cut("zip file");
    }
    boolean packedName = hasPackedName(file.name);
    if (!packedName && (kind == FileKind.ZLIB || kind == FileKind.HADOOP_BLOCKS)) {
      // These are told by weak signs, so it may be of a format that is unknown here.
      return WHOLE;
    } else if (packedName && (kind.divisible() || kind == FileKind.WIDE) && isStub(start)) {
      return cut("file");
    } else if (kind == FileKind.TEXT
        && TextOptionsCheck.keepsAscii(TextOptionsCheck.charset(file.options))) {
      return ofText(file, TextEdges.of(file.bytes), problem);
    }
    return readAgain(file, kind, problem);
  }

  /** Whether this part of a file has a stretch of zeros. */
  public static boolean hasZeros(byte[] text, int length) {
    for (int at = 0; at + HOLE.length <= length; at += HOLE.length) {
      if (Arrays.equals(text, at, at + HOLE.length, HOLE, 0, HOLE.length)) {
        return true;
      }
    }
    return false;
  }

  /** Whether such a stretch is a hole: the file is named as rows, or was judged to be a table. */
  public static boolean shouldBeText(String name, @Nullable String problem) {
    return problem == null || LastRow.isNameOfRows(PACKED_NAME.matcher(name).replaceFirst(""));
  }

  /** Whether a name is that of a table's file, packed or not. */
  public static boolean isNameOfTable(String name) {
    return hasPackedName(name) || LastRow.isNameOfRows(name);
  }

  /** A footer of a later version of the format looks damaged too, so this is never certain. */
  private static Ending ofParquet(File file) {
    try (var parquet = new ParquetFile(file.name, new ReadAhead(file.bytes))) {
      parquet.verifyPages();
      return WHOLE;
    } catch (TaskException refused) {
      return new Ending(String.valueOf(refused.getMessage()), false);
    }
  }

  private static Ending readAgain(File file, FileKind kind, @Nullable String problem)
      throws IOException {
    var edges = new TextEdges();
    try (InputStream stored = file.opener.get();
        InputStream text =
            Content.of(stored, Source.Span.ofWholeFile(stored), file.options, file.memoryBytes)
                .bytes()) {
      edges.watching(text).transferTo(OutputStream.nullOutputStream());
      return ofText(file, edges, problem);
    } catch (BadRecordException refused) {
      if (refused.getCause() instanceof Utf8Converter.HalfACharacter) {
        return new Ending("it ends within a character", false);
      }
      return refused.getCause() instanceof EOFException
          ? damaged(refused)
          : ofOtherContent(file, kind);
    }
  }

  /** What is packed may be no text, as in a tar archive, and its packing still has an end. */
  private static Ending ofOtherContent(File file, FileKind kind) throws IOException {
    if (kind == FileKind.HADOOP_BLOCKS && file.name.endsWith(".lz4")) {
      // Only snappy's blocks can be unpacked here, so a failure would show nothing.
      return WHOLE;
    }
    try (InputStream stored = file.opener.get();
        InputStream content = Unpacker.open(kind, stored, file.memoryBytes)) {
      if (content != null) {
        content.transferTo(OutputStream.nullOutputStream());
      }
    } catch (BadRecordException refused) {
      if (refused.getCause() instanceof IOException cause
          && !(cause instanceof UnsupportedZipFeatureException)) {
        return damaged(refused);
      }
    }
    return WHOLE;
  }

  private static Ending ofText(File file, TextEdges text, @Nullable String problem) {
    String name = file.name;
    if (text.tail.endsWith("\0")) {
      boolean binary = INNER_ZERO.matcher(text.head).find() || INNER_ZERO.matcher(text.tail).find();
      return binary && !isNameOfTable(name) ? WHOLE : IN_ZEROS;
    } else if (text.hasZeros && shouldBeText(name, problem)) {
      return HOLED;
    } else if (problem != null && problem.contains(RowSplitter.NEVER_CLOSED)) {
      return IN_QUOTES;
    }
    String unpacked = PACKED_NAME.matcher(name).replaceFirst("");
    boolean fromStart = text.tail.length() < TextEdges.BYTES;
    // Where fields may be missing, a closing quote doesn't show that the row has ended.
    boolean isTable = problem == null && !file.options.getShortRows();
    return LastRow.mayBeCut(unpacked, text.tail, fromStart, isTable) ? UNENDED : WHOLE;
  }

  private static boolean hasPackedName(String name) {
    return PACKED_NAME.matcher(name).find();
  }

  /** Whether it stops, or turns to zeros, before a signature could be complete. */
  private static boolean isStub(byte[] start) {
    int length = start.length;
    while (length > 0 && start[length - 1] == 0) {
      length--;
    }
    return length < LONGEST_SIGNATURE;
  }

  private static String last(File file, int most) throws IOException {
    int length = (int) Math.min(file.bytes.size(), most);
    return new String(file.bytes.read(file.bytes.size() - length, length), ISO_8859_1);
  }

  private static Ending cut(String what) {
    return new Ending("the " + what + " is cut short", true);
  }

  private static Ending damaged(BadRecordException refused) {
    return new Ending(String.valueOf(refused.getMessage()), true);
  }
}
