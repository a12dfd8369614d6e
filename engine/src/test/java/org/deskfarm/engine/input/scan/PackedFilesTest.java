package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorOutputStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.input.bytes.Unpacker;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A compressed file gives all its lines or is refused, and other binary files are refused. */
public class PackedFilesTest {
  private static final String TEXT =
      IntStream.range(0, 500)
          .mapToObj(i -> "P" + i + "," + i * i + "\n")
          .collect(Collectors.joining());

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"gz", "deflate", "bzip2", "xz", "zstd", "lz4-framed", "snappy-framed", "hadoop"})
  void everyStreamOfAFileIsRead(String codec) throws IOException {
    var twice = new ByteArrayOutputStream();
    twice.write(pack(codec));
    twice.write(pack(codec));
    assertThat(read(twice.toByteArray()))
        .isEqualTo(Records.lines(Records.local(TEXT + TEXT), DEFAULTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "deflate", "bzip2", "xz", "zstd", "lz4-framed", "hadoop", "zip"})
  void aFileThatIsCutShortIsRefused(String codec) throws IOException {
    byte[] packed = codec.equals("zip") ? zip("a.csv") : pack(codec);
    assertThatThrownBy(() -> read(Arrays.copyOf(packed, packed.length / 2)))
        .hasMessageMatching(".* file is (cut short|damaged).*");
  }

  /** Random bytes are stored as they are, by other code than text's. */
  @ParameterizedTest
  @ValueSource(
      strings = {"gz", "deflate", "bzip2", "xz", "zstd", "lz4-framed", "hadoop", "snappy-framed"})
  void aCutAnywhereInAStreamIsNoticed(String codec) throws IOException {
    byte[] noise = new byte[200];
    new Random(1).nextBytes(noise);
    for (byte[] plain : List.of(noise, TEXT.substring(0, 400).getBytes(UTF_8))) {
      byte[] packed = pack(codec, plain);
      FileKind kind = FileKind.of(packed, packed.length);
      byte[] twice = ByteBuffer.allocate(2 * packed.length).put(packed).put(packed).array();
      // Snappy's frames have no end mark, so a stream's first ten bytes are a whole empty one.
      assertThat(cutsThatPass(kind, twice))
          .isEqualTo(
              kind == FileKind.SNAPPY
                  ? List.of(10, packed.length, packed.length + 10)
                  : List.of(packed.length));
    }
  }

  @Test
  void aZipThatIsCutAnywhereIsRefused() throws IOException {
    assertThat(cutsThatPass(FileKind.ZIP, zip("a.csv"))).isEmpty();
    assertThat(cutsThatPass(FileKind.ZIP, zip("a.csv", "b.csv"))).isEmpty();
  }

  private static List<Integer> cutsThatPass(FileKind kind, byte[] packed) throws IOException {
    List<Integer> passed = new ArrayList<>();
    for (int length = 1; length < packed.length; length++) {
      try (InputStream plain =
          requireNonNull(
              Unpacker.open(kind, new ByteArrayInputStream(packed, 0, length), 1 << 30))) {
        plain.transferTo(OutputStream.nullOutputStream());
        passed.add(length);
      } catch (BadRecordException refused) {
        // As it should be.
      }
    }
    return passed;
  }

  @Test
  void zstdMayStartWithASkippableFrame() throws IOException {
    byte[] frame = pack("zstd");
    var file = ByteBuffer.allocate(2 * (12 + frame.length)).order(ByteOrder.LITTLE_ENDIAN);
    while (file.hasRemaining()) {
      file.putInt(0x184D2A50).putInt(Integer.BYTES).putInt(frame.length).put(frame);
    }
    assertThat(read(file.array())).hasSize(1000);
  }

  @Test
  void gzipMayBePaddedWithZeros() throws IOException {
    byte[] packed = pack("gz");
    for (int padding : new int[] {1, 5, 512, 200_000}) {
      assertThat(read(Arrays.copyOf(packed, packed.length + padding))).hasSize(500);
    }
  }

  @Test
  void aZipMustHoldOneFile() throws IOException {
    assertThat(read(zip("__MACOSX/._a.csv", "a.csv", "Thumbs.db"))).hasSize(500);
    assertThatThrownBy(() -> read(zip("a.csv", "b.csv"))).hasMessageContaining("unpack it");
    assertThatThrownBy(() -> read(zip("[Content_Types].xml"))).hasMessageContaining("workbook");
  }

  @Test
  void bytesOfNoKnownKindAreNotText() {
    var random = new Random(1);
    for (int round = 0; round < 20; round++) {
      byte[] noise = new byte[2000];
      random.nextBytes(noise);
      assertThatThrownBy(() -> read(noise)).hasMessageContaining("--encoding bytes");
    }
  }

  @Test
  void bytesOfNoKnownKindAreSharedAmongMapsIfTheJobTakesThemAsTheyAre() throws IOException {
    byte[] noise = new byte[20_000];
    new Random(1).nextBytes(noise);
    var asTheyAre = DEFAULTS.toBuilder().setEncoding(TextOptionsCheck.BYTES).build();

    List<Source> splits = StoredFile.put(folder, noise, 5000).sources(RecordKind.LINES, 1);

    List<String> lines = new ArrayList<>();
    for (Source split : splits) {
      try (var reader = new LineReader(split, asTheyAre)) {
        while (reader.next()) {
          lines.add(new String(reader.text().toByteArray(), ISO_8859_1));
        }
      }
    }
    assertThat(splits).hasSizeGreaterThanOrEqualTo(4);
    assertThat(lines).isEqualTo(new String(noise, ISO_8859_1).lines().toList());
  }

  /** So few bytes can't be told from text by their looks. */
  @ParameterizedTest
  @CsvSource({
    "lzma, 5d00008000ffffffffffffffff00358b0b",
    "lzip, 4c5a4950010c00358b0b",
    "lzop, 894c5a4f000d0a1a0a",
    "compress, 1f9d906b58d851"
  })
  void aShortFileInACodecThatIsNotReadIsRefused(String codec, String start) {
    assertThatThrownBy(() -> read(HexFormat.of().parseHex(start)))
        .hasMessageContaining("compressed with " + codec);
  }

  private List<String> read(byte[] content) throws IOException {
    return Records.lines(
        StoredFile.put(folder, content, 1000).sources(RecordKind.LINES, 1), DEFAULTS);
  }

  private static byte[] pack(String codec) throws IOException {
    return pack(codec, TEXT.getBytes(UTF_8));
  }

  public static byte[] pack(String codec, byte[] plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (OutputStream out =
        codec.equals("hadoop")
            ? new SnappyCompressorOutputStream(packed, plain.length)
            : new CompressorStreamFactory().createCompressorOutputStream(codec, packed)) {
      out.write(plain);
    }
    var framed = new ByteArrayOutputStream();
    if (codec.equals("hadoop")) {
      new DataOutputStream(framed).writeLong((long) plain.length << Integer.SIZE | packed.size());
    }
    packed.writeTo(framed);
    return framed.toByteArray();
  }

  public static byte[] zip(String... names) throws IOException {
    var zip = new ByteArrayOutputStream();
    try (var out = new ZipOutputStream(zip)) {
      for (String name : names) {
        out.putNextEntry(new ZipEntry(name));
        out.write(TEXT.getBytes(UTF_8));
      }
    }
    return zip.toByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lz4", "legacy lz4", "lz4 after its length", "snappy"})
  void aBlockWithNoFrameIsRefusedHoweverLittleItWasCompressed(String form) throws IOException {
    var random = new Random(1);
    for (int rows : new int[] {30, 300, 30_000}) {
      for (String row : List.of("P%d,motor\n", "%016x\n", "motor,1\n")) {
        String text = random.longs(rows).mapToObj(row::formatted).collect(Collectors.joining());
        byte[] block = bareBlock(form, text.getBytes(UTF_8));
        assertThatThrownBy(
                () -> Records.lines(Records.local(block), DEFAULTS), "%d of %s", rows, row)
            .hasMessageMatching(".*the file is (binary|compressed).*");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lz4", "lz4 after its length", "snappy"})
  void soIsOneThatIsTooShortToReferBack(String form) throws IOException {
    var random = new Random(1);
    for (int length = 11; length < 300; length++) {
      var text = new StringBuilder();
      random.ints(length - 1, '0', 'z').forEach(text::appendCodePoint);
      byte[] block = bareBlock(form, (text + "\n").getBytes(UTF_8));
      assertThat(FileKind.of(block, block.length))
          .as("%d bytes", length)
          .isNotEqualTo(FileKind.TEXT);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8, 0x20, 0x4ff",
    "UTF-8, 0x4e00, 0x9fff",
    "windows-1252, 0x20, 0xff",
    "windows-1251, 0x410, 0x44f",
    "US-ASCII, 0x20, 0x7e"
  })
  void textIsNotTakenForSuchABlock(String charset, int least, int most) {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      var text = new StringBuilder();
      for (int words = 1 + random.nextInt(1 << random.nextInt(8)); words > 0; words--) {
        random.ints(1 + random.nextInt(8), least, most + 1).forEach(text::appendCodePoint);
        text.append(",;\t\n".charAt(random.nextInt(4)));
      }
      byte[] bytes = text.toString().getBytes(Charset.forName(charset));
      assertThat(FileKind.of(bytes, bytes.length)).as("%s", text).isNotEqualTo(FileKind.BINARY);
    }
  }

  @Test
  void aLongWindowIsReadIfItFitsAndIsOtherwiseNamed() throws IOException {
    var packed = new ByteArrayOutputStream();
    packed.write(HexFormat.of().parseHex("5e2a4d180100000007")); // A skippable frame.
    try (var out = new com.github.luben.zstd.ZstdOutputStream(packed)) {
      out.write(TEXT.getBytes(UTF_8));
    }
    byte[] file = packed.toByteArray();
    // The window descriptor, as from --long=28.
    file[14] = (byte) ((28 - 10) << 3);
    assertThat(read(file)).hasSize(500);
    var again = new ByteArrayInputStream(file);
    assertThatThrownBy(
            () -> requireNonNull(Unpacker.open(FileKind.ZSTANDARD, again, 200_000_000)).read())
        .hasMessageContainingAll("window", "--memory");
    assertThatThrownBy(
            () ->
                requireNonNull(
                        Unpacker.open(FileKind.XZ, new ByteArrayInputStream(pack("xz")), 1_000_000))
                    .read())
        .hasMessageContainingAll("window", "--memory");
  }

  private static byte[] bareBlock(String form, byte[] plain) throws IOException {
    if (form.equals("snappy")) {
      byte[] framed = pack("hadoop", plain);
      return Arrays.copyOfRange(framed, Long.BYTES, framed.length);
    }
    byte[] block = LZ4Factory.safeInstance().fastCompressor().compress(plain);
    var file = ByteBuffer.allocate(block.length + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    switch (form) {
      case "legacy lz4" -> file.putInt(0x184c2102).putInt(block.length);
      case "lz4 after its length" -> file.putInt(plain.length);
      default -> {}
    }
    return Arrays.copyOf(file.put(block).array(), file.position());
  }
}
