package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_32;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.text.TextOptionsCheck.keepsAscii;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.bytes.TrailingTabs;
import org.deskfarm.engine.input.bytes.Unpacker;
import org.deskfarm.engine.input.bytes.Utf8Check;
import org.deskfarm.engine.input.bytes.Utf8Converter;
import org.deskfarm.format.BulkInputStream;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * A span of a file as plain UTF-8: unpacked, converted, and with no byte order mark.
 *
 * @param head the file's first rows, likewise
 * @param markBytes how many bytes of a byte order mark were left out
 * @param stored what the bytes were converted from, as far as that says how long they were
 * @param passesThrough whether the bytes to come are just those that the span has yet to give
 */
@SuppressWarnings("ArrayRecordComponent")
public // Never compared or hashed.
record Content(
    InputStream bytes, byte[] head, int markBytes, Charset stored, BooleanSupplier passesThrough) {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  /** An archive can be made to hold itself. */
  private static final int MOST_LAYERS = 4;

  private static final int SMALL_FILE_BYTES = FileKind.SIGNATURE_BYTES;

  public static Content of(
      InputStream stored, Source.Span span, TextOptions options, long memoryBytes)
      throws IOException {
    Charset named = TextOptionsCheck.charset(options);
    byte[] storedHead = span.head();
    Charset charset = storedHead != null && markLength(storedHead) > 0 ? UTF_8 : named;
    if (!span.wholeFile() && !keepsAscii(charset)) {
      throw new BadRecordException(
          "the file doesn't look like " + charset + "; check --encoding, or convert it to UTF-8");
    }
    boolean verbatim = !span.wholeFile() && charset.equals(UTF_8);
    byte[] head =
        storedHead == null
            ? null
            : toUtf8(new ByteArrayInputStream(storedHead), charset, true).readAllBytes();
    if (head != null && !span.startsFile()) {
      return new Content(
          toUtf8(stored, charset, isCertain(options, storedHead)),
          withoutMark(head, options),
          0,
          charset,
          () -> verbatim);
    }
    InputStream text = stored;
    byte[] start = firstFrame(stored);
    if (!named.equals(UTF_8) || !Head.isSettledBy(start, start.length)) {
      text = new SequenceInputStream(new ByteArrayInputStream(start), stored);
      text = decode(text, span.wholeFile(), options, memoryBytes, MOST_LAYERS);
      start = start(text, Head.LOOKAHEAD);
    }
    int mark = droppedMark(start, options);
    var readAhead = new ByteArrayInputStream(start, mark, start.length);
    return new Content(
        new SequenceInputStream(readAhead, text),
        withoutMark(head != null ? head : Head.of(start, start.length), options),
        mark,
        markLength(start) > 0 ? UTF_8 : charset,
        () -> verbatim && readAhead.available() == 0);
  }

  Content withoutTrailingTabs() {
    return new Content(new TrailingTabs(bytes), head, markBytes, stored, () -> false);
  }

  /** Reads from a file's start, whose first bytes say what it is. */
  private static InputStream decode(
      InputStream stored, boolean wholeFile, TextOptions options, long memoryBytes, int layers)
      throws IOException {
    byte[] start = start(stored, FileKind.LOOKAHEAD);
    FileKind kind = FileKind.of(start, start.length);
    InputStream bytes = new SequenceInputStream(new ByteArrayInputStream(start), stored);
    Charset charset = TextOptionsCheck.charset(options);
    // These kinds are told by weak signs, which the user may overrule.
    boolean unsure =
        kind == FileKind.BINARY || kind == FileKind.WIDE || kind == FileKind.HADOOP_BLOCKS;
    if (markLength(start) > 0 || options.getOutput().getFromQuery()) {
      return bytes;
    } else if (kind == FileKind.TEXT
        || (unsure
            && (!keepsAscii(charset) || options.getEncoding().equals(TextOptionsCheck.BYTES)))) {
      if (!keepsAscii(charset) && !Allowance.UTF8.isIn(options) && isPlainText(start, charset)) {
        throw looksLikeUtf8(charset);
      }
      return toUtf8(bytes, charset, Allowance.UTF8.isIn(options));
    }
    String problem = "the file is " + kind.description();
    if (!wholeFile && !kind.divisible()) {
      // A job wrote it, or an older release stored it: a put now marks it as indivisible.
      throw new BadRecordException(problem + ", but was stored as text; get it and put it again");
    }
    InputStream unpacked = layers == 0 ? null : Unpacker.open(kind, bytes, memoryBytes);
    if (unpacked != null) {
      return decode(unpacked, true, options, memoryBytes, layers - 1);
    }
    return switch (kind) {
      case UTF_16 -> toUtf8(bytes, UTF_16, true);
      case UTF_32 -> toUtf8(bytes, UTF_32, true);
      case WIDE -> throw new BadRecordException(problem + "; name it, as in --encoding UTF-16LE");
      case BINARY ->
          throw new BadRecordException(
              problem + "; if it is text, give its --encoding, or --encoding bytes for none");
      default -> throw new BadRecordException(problem + "; jobs read text and CSV");
    };
  }

  /** Tables may follow that frame, and would be spelled out if it read on. */
  private static byte[] firstFrame(InputStream stored) throws IOException {
    byte[] first = stored.readNBytes(SMALL_FILE_BYTES);
    if (first.length < SMALL_FILE_BYTES) {
      return first;
    }
    byte[] all = Arrays.copyOf(first, Head.USUAL_LOOKAHEAD);
    int more = stored.read(all, first.length, all.length - first.length);
    return Arrays.copyOf(all, first.length + Math.max(0, more));
  }

  /** As {@link InputStream#readNBytes(int)}, which would clear 16 kB for the smallest file. */
  private static byte[] start(InputStream bytes, int most) throws IOException {
    byte[] first = bytes.readNBytes(SMALL_FILE_BYTES);
    if (first.length < SMALL_FILE_BYTES) {
      return first;
    }
    byte[] rest = bytes.readNBytes(most - first.length);
    return ByteBuffer.allocate(first.length + rest.length).put(first).put(rest).array();
  }

  private static InputStream toUtf8(InputStream bytes, Charset charset, boolean certain) {
    if (charset.equals(UTF_8)) {
      return bytes;
    }
    return new Utf8Converter(certain ? bytes : new NotUtf8(bytes, charset), charset);
  }

  /** Whether a later part of a file is in its named encoding, even if it would pass for UTF-8. */
  private static boolean isCertain(TextOptions options, byte @Nullable [] storedHead) {
    return Allowance.UTF8.isIn(options)
        || (storedHead != null && Utf8Check.of(storedHead).sawOther);
  }

  /** UTF-16 has NULs in its line ends, and EBCDIC's letters and digits are no UTF-8. */
  private static boolean isPlainText(byte[] start, Charset charset) {
    var text = new String(start, ISO_8859_1);
    return !charset.name().contains("2022")
        && !Utf8Check.of(start).sawOther
        && text.indexOf(0) < 0
        && (text.contains("\n") || text.contains("\r") || text.matches("[ -~\t]{8,}"));
  }

  private static BadRecordException looksLikeUtf8(Charset charset) {
    return new BadRecordException(
        "the file looks like UTF-8, not %s; put each file with its own --encoding, or give --allow utf8 to convert it all the same"
            .formatted(charset));
  }

  private static byte[] withoutMark(byte[] head, TextOptions options) {
    return Arrays.copyOfRange(head, droppedMark(head, options), head.length);
  }

  /** In a job's output it belongs to a value, which only happens to come first in its part. */
  private static int droppedMark(byte[] start, TextOptions options) {
    return options.hasOutput() ? 0 : markLength(start);
  }

  private static int markLength(byte[] start) {
    int length = BYTE_ORDER_MARK.length;
    return Arrays.equals(start, 0, Math.min(length, start.length), BYTE_ORDER_MARK, 0, length)
        ? length
        : 0;
  }

  /** Refuses, at its end, text that is UTF-8 throughout: converting it would garble it. */
  private static final class NotUtf8 extends BulkInputStream {
    private final InputStream bytes;
    private final Charset charset;
    private final Utf8Check check = new Utf8Check();

    NotUtf8(InputStream bytes, Charset charset) {
      this.bytes = bytes;
      this.charset = charset;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = bytes.read(into, offset, length);
      if (count < 0 && check.sawUtf8 && !check.sawOther) {
        throw looksLikeUtf8(charset);
      } else if (!check.sawOther) {
        check.feed(into, offset, offset + count);
      }
      return count;
    }

    @Override
    public void close() throws IOException {
      bytes.close();
    }
  }
}
