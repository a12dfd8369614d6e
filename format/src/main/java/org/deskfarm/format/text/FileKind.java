package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** What a file's first bytes say it is. */
public enum FileKind {
  GZIP("gzip", "\\x1f\\x8b\\x08"),
  UTF_16("UTF-16", "\\xfe\\xff|\\xff\\xfe(?!\\x00\\x00)"),
  UTF_32("UTF-32", "\\xff\\xfe\\x00\\x00|\\x00\\x00\\xfe\\xff"),
  ZIP("a zip archive", "PK\\x03\\x04|PK\\x05\\x06"),
  XLS("an Excel workbook (xls)", "\\xd0\\xcf\\x11\\xe0"),
  BZIP2("compressed with bzip2", "BZh[1-9](1AY&SY|\\x17rE8P)"),
  XZ("compressed with xz", "\\xfd7zXZ\\x00"),
  /** A skippable frame may come first, as from pzstd. */
  ZSTANDARD("compressed with zstd", "[P-_]\\*M\\x18|\\x28\\xb5\\x2f\\xfd"),
  LZ4("compressed with lz4", "\\x04\\x22\\x4d\\x18"),
  OLD_LZ4("compressed with lz4, in its legacy format", "\\x02\\x21\\x4c\\x18"),
  JAVA_SNAPPY("compressed with snappy-java", "\\x82SNAPPY\\x00"),
  JAVA_LZ4("compressed with lz4-java", "LZ4Block.{4}\\x00"),
  LZMA("compressed with lzma", "\\x5d\\x00\\x00.{2}(\\xff{8}|.{5}\\x00{3})\\x00"),
  LZIP("compressed with lzip", "LZIP\\x01"),
  LZOP("compressed with lzop", "\\x89LZO\\x00"),
  COMPRESS("compressed with compress (.Z)", "\\x1f\\x9d"),
  ZLIB("compressed with deflate", "x[\\x9c\\xda]|x\\x01.{0,32}[\\x80-\\xff]"),
  SNAPPY("compressed with snappy", "\\xff\\x06\\x00\\x00sNaPpY"),
  /** Two lengths of under 16 MB, and then a block. */
  HADOOP_BLOCKS("compressed by Hadoop", "(\\x00(?!\\x00{3}).{3}){2}[^\\x00]|\\x00{4}\\z"),
  SEQUENCE_FILE("a Hadoop SequenceFile, which is binary", "SEQ[\\x04-\\x06]"),
  AVRO("an Avro file, which is binary", "Obj\\x01[\\x02-\\x10]"),
  SEVEN_ZIP("a 7z archive", "7z\\xbc\\xaf"),
  RAR("a rar archive", "Rar!\\x1a\\x07"),
  TAR("a tar archive", ".{257}ustar(\\x0000|  \\x00)"),
  PARQUET("a Parquet file", "PAR1\\x15"),
  PDF("a PDF document", "%PDF-\\d\\.\\d\\s"),
  WIDE(
      "UTF-16 or UTF-32 without a byte order mark",
      "(\\x00{1,3}[^\\x00]){4}|([^\\x00]\\x00{1,3}){4}"),
  /**
   * Most have no signature. These are ORC, R, SQLite, DuckDB, Stata, SPSS, Arrow, HDF5, NumPy,
   * pickle, SAS and Access.
   */
  BINARY(
      "binary, not text",
      "ORC.{0,32}[\\x00\\x04-\\x08]|(RD[XB]\\d\\n"
          + ")?[XB]\\n"
          + "\\x00*[\\x02\\x03]\\x00|SQLite format"
          + " 3\\x00|.{8}DUCK.\\x00|<stata_dta>|[q-s][\\x01\\x02]\\x01\\x00|\\$FL[23]@|ARROW1\\x00|\\x89HDF\\r"
          + "|\\x93NUMPY|\\x80[\\x02-\\x05]|\\x00{12}\\xc2\\xea\\x81|HEADER"
          + " RECORD\\*{7}LIB|\\x00\\x01\\x00\\x00Standard (Jet|ACE) DB"),
  TEXT("text", "(?!)");

  /** Enough for every kind but {@link #BINARY}. */
  public static final int SIGNATURE_BYTES = 1024;

  /** How many bytes {@link #of} looks at. */
  public static final int LOOKAHEAD = 128 << 10;

  /** The control characters that neither text, nor its delimiters, nor its padding uses. */
  private static final Pattern FOREIGN = Pattern.compile("[\\x04-\\x06\\x10-\\x19]");

  private static final Pattern ZEROS = Pattern.compile("\\x00++");
  private static final Pattern WORDS = Pattern.compile("[\\t\\n\\r -~]{8}");
  private static final int FEWEST_RUNS_OF_ZEROS = 8;

  /** One byte in twenty is foreign in compressed or encrypted data. */
  private static final int BYTES_PER_FOREIGN_BYTE = 50;

  private static final int FEWEST_FOREIGN_BYTES = 3;

  private static final Map<Character, List<FileKind>> BY_FIRST_BYTE = new ConcurrentHashMap<>();

  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // A Pattern is immutable.
  private final Pattern signature;

  FileKind(String description, String signature) {
    this.description = description;
    this.signature = Pattern.compile(signature, Pattern.DOTALL);
  }

  public static FileKind of(byte[] start, int length) {
    var text = new String(start, 0, Math.min(length, SIGNATURE_BYTES), ISO_8859_1);
    FileKind signed = bySignature(text);
    if (signed != TEXT) {
      return signed;
    } else if (inflates(text, false)) {
      return ZLIB;
    }
    int seen = Math.min(length, LOOKAHEAD);
    boolean binary =
        (hasUnprintable(text)
                && (isFullOfForeignBytes(text)
                    || isArrayOfNumbers(text)
                    || (FOREIGN.matcher(text).find()
                        && isFullOfForeignBytes(new String(start, 0, seen, ISO_8859_1)))
                    || inflates(text, true)))
            || BareBlocks.fit(ByteBuffer.wrap(start, 0, seen), length < LOOKAHEAD);
    return binary ? BINARY : TEXT;
  }

  /**
   * As {@link #of}, but text unless a format's signature leaves no doubt: lines may hold any bytes.
   */
  public static FileKind certainly(byte[] start, int length) {
    var text = new String(start, 0, Math.min(length, SIGNATURE_BYTES), ISO_8859_1);
    FileKind kind = hasUnprintable(text) ? bySignature(text) : TEXT;
    return kind == WIDE || kind == HADOOP_BLOCKS ? TEXT : kind;
  }

  /** Whether {@link #of} would take any file with this start for text. */
  static boolean isTextWhateverFollows(byte[] start, int length) {
    if (length < SIGNATURE_BYTES) {
      return false;
    }
    var text = new String(start, 0, SIGNATURE_BYTES, ISO_8859_1);
    return !hasUnprintable(text)
        && bySignature(text) == TEXT
        && !inflates(text, false)
        && !BareBlocks.fit(ByteBuffer.wrap(start, 0, length), false);
  }

  private static FileKind bySignature(String start) {
    for (FileKind kind : start.isEmpty() ? List.<FileKind>of() : startingWith(start.charAt(0))) {
      if (kind.signature.matcher(start).lookingAt()) {
        return kind;
      }
    }
    return TEXT;
  }

  /** Those whose signatures this first byte doesn't rule out. */
  @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more input could match.
  private static List<FileKind> startingWith(char first) {
    return BY_FIRST_BYTE.computeIfAbsent(
        first,
        _ ->
            Arrays.stream(values())
                .filter(
                    kind -> {
                      Matcher matcher = kind.signature.matcher(String.valueOf(first));
                      return matcher.lookingAt() || matcher.hitEnd();
                    })
                .toList());
  }

  private static boolean hasUnprintable(String text) {
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next < ' ' && (next < '\t' || next > '\r')) {
        return true;
      }
    }
    return false;
  }

  private static boolean isFullOfForeignBytes(String text) {
    long foreign = FOREIGN.matcher(text).results().count();
    return foreign >= Math.max(FEWEST_FOREIGN_BYTES, text.length() / BYTES_PER_FOREIGN_BYTE)
        && text.chars().anyMatch(character -> character >= 0x80);
  }

  /** Round numbers in binary are mostly zeros. Text that is padded with those has words between. */
  private static boolean isArrayOfNumbers(String text) {
    return ZEROS.matcher(text).results().count() >= FEWEST_RUNS_OF_ZEROS
        && !WORDS.matcher(text).find()
        && text.chars().anyMatch(character -> character >= 0x7f);
  }

  /** Whether it is a whole deflate stream; or, with zlib's header, the start of a long one. */
  private static boolean inflates(String start, boolean bare) {
    if (!bare && !start.startsWith("x")) {
      return false;
    }
    try (var inflater = new Inflater(bare)) {
      inflater.setInput(start.getBytes(ISO_8859_1));
      byte[] some = new byte[SIGNATURE_BYTES];
      while (inflater.inflate(some) > 0) {}
      return inflater.finished()
          ? inflater.getRemaining() == 0
          : !bare
              && inflater.needsInput()
              && start.length() == SIGNATURE_BYTES
              && hasUnprintable(start);
    } catch (DataFormatException _) {
      return false;
    }
  }

  /** Whether it can be read from the middle. A binary file is read as it is, if at all. */
  public boolean divisible() {
    return this == TEXT || this == BINARY;
  }

  /** Completes "the file is ...". */
  public String description() {
    return description;
  }
}
