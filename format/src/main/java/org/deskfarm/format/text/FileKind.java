package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;

/** What a file's first bytes say it is. */
public enum FileKind {
  GZIP("gzip", "\\x1f\\x8b\\x08"),
  UTF_16("UTF-16", "\\xfe\\xff|\\xff\\xfe(?!\\x00\\x00)"),
  UTF_32("UTF-32", "\\xff\\xfe\\x00\\x00|\\x00\\x00\\xfe\\xff"),
  ZIP("a zip archive", "PK\\x03\\x04|PK\\x05\\x06"),
  XLS("an Excel workbook (xls)", "\\xd0\\xcf\\x11\\xe0"),
  BZIP2("compressed with bzip2", "BZh[1-9](1AY&SY|\\x17rE8P)"),
  XZ("compressed with xz", "\\xfd7zXZ\\x00"),
  ZSTANDARD("compressed with zstd", "\\x28\\xb5\\x2f\\xfd"),
  LZ4("compressed with lz4", "\\x04\\x22\\x4d\\x18"),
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
  // These two have no signature.
  BINARY("binary, not text", "(?!)"),
  TEXT("text", "(?!)");

  /** How many bytes {@link #of} looks at. */
  public static final int LOOKAHEAD = 1024;

  /** The control characters that neither text, nor its delimiters, nor its padding uses. */
  private static final Pattern FOREIGN = Pattern.compile("[\\x04-\\x06\\x10-\\x19]");

  /** One byte in twenty is foreign in compressed or encrypted data. */
  private static final int BYTES_PER_FOREIGN_BYTE = 50;

  private static final int FEWEST_FOREIGN_BYTES = 3;

  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // A Pattern is immutable.
  private final Pattern signature;

  FileKind(String description, String signature) {
    this.description = description;
    this.signature = Pattern.compile(signature, Pattern.DOTALL);
  }

  public static FileKind of(byte[] start, int length) {
    var text = new String(start, 0, Math.min(length, LOOKAHEAD), ISO_8859_1);
    for (FileKind kind : values()) {
      if (kind.signature.matcher(text).lookingAt()) {
        return kind;
      }
    }
    long foreign = FOREIGN.matcher(text).results().count();
    boolean binary =
        foreign >= Math.max(FEWEST_FOREIGN_BYTES, text.length() / BYTES_PER_FOREIGN_BYTE)
            && text.chars().anyMatch(character -> character >= 0x80);
    return binary ? BINARY : TEXT;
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
