package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.wire.TextOptions;

/**
 * A span of a file as plain UTF-8: unpacked, converted, and with no byte order mark.
 *
 * @param head the file's first rows, likewise
 * @param passesThrough whether the bytes to come are just those that the span has yet to give
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record Content(InputStream bytes, byte[] head, BooleanSupplier passesThrough) {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  static Content of(InputStream stored, Source.Span span, TextOptions options) throws IOException {
    Charset charset =
        options.getEncoding().isEmpty() ? UTF_8 : Charset.forName(options.getEncoding());
    if (!span.wholeFile() && !keepsAscii(charset)) {
      throw new BadRecordException(
          "the file doesn't look like " + charset + "; check --encoding, or convert it to UTF-8");
    }
    boolean verbatim = !span.wholeFile() && charset.equals(UTF_8);
    if (span.head() != null) {
      byte[] head = toUtf8(new ByteArrayInputStream(span.head()), charset).readAllBytes();
      int mark = markLength(head);
      return new Content(
          toUtf8(stored, charset), Arrays.copyOfRange(head, mark, head.length), () -> verbatim);
    }
    InputStream text = decode(stored, span.wholeFile(), charset);
    byte[] start = text.readNBytes(Head.LOOKAHEAD);
    byte[] head = Head.of(start, start.length);
    int mark = markLength(start);
    var readAhead = new ByteArrayInputStream(start, mark, start.length);
    return new Content(
        new SequenceInputStream(readAhead, text),
        Arrays.copyOfRange(head, Math.min(mark, head.length), head.length),
        () -> verbatim && readAhead.available() == 0);
  }

  /** Reads from a file's start, whose first bytes say what it is. */
  private static InputStream decode(InputStream stored, boolean wholeFile, Charset charset)
      throws IOException {
    byte[] start = stored.readNBytes(FileKind.LOOKAHEAD);
    FileKind kind = FileKind.of(start, start.length);
    InputStream bytes = new SequenceInputStream(new ByteArrayInputStream(start), stored);
    if (kind == FileKind.TEXT) {
      return toUtf8(bytes, charset);
    }
    String problem = "the file is " + kind.description();
    if (!wholeFile) {
      // Only a job's output gets here: a put would have marked the file as indivisible.
      throw new BadRecordException(problem + ", written by a job; get it and put it again");
    }
    return switch (kind) {
      case GZIP -> decode(Gunzip.open(bytes), true, charset);
      case UTF_16 -> toUtf8(bytes, UTF_16);
      case WIDE -> {
        if (keepsAscii(charset)) {
          throw new BadRecordException(problem + "; name it, as in --encoding UTF-16LE");
        }
        yield toUtf8(bytes, charset);
      }
      default ->
          throw new BadRecordException(problem + "; jobs read text and CSV, plain or in gzip");
    };
  }

  /** Whether the cutter, which looks at bytes, found the line ends and quotes of such text. */
  private static boolean keepsAscii(Charset charset) {
    String syntax = "\r\n\"" + RecordScanner.DELIMITERS;
    // ISO 2022 has escapes after which the same bytes mean something else.
    return new String(syntax.getBytes(US_ASCII), charset).equals(syntax)
        && !charset.name().contains("2022");
  }

  private static InputStream toUtf8(InputStream bytes, Charset charset) {
    return charset.equals(UTF_8) ? bytes : new Utf8Converter(bytes, charset);
  }

  private static int markLength(byte[] start) {
    int length = BYTE_ORDER_MARK.length;
    return Arrays.equals(start, 0, Math.min(length, start.length), BYTE_ORDER_MARK, 0, length)
        ? length
        : 0;
  }
}
