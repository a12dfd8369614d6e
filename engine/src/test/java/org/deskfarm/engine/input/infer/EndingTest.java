package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.IOUtils;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.scan.PackedFilesTest;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.TextEdges;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files are cut at every byte, and only those that stop between two rows pass for whole. */
final class EndingTest {
  private static final int ROWS = 9;

  /** So many show that a file of any name has rows. */
  private static final int FIRST_ROWS = 5;

  /** A slash stands for a line break. Each row is given a number of any width, and an amount. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          a.csv   ! id,paid/           ! %d,%d.25
          a.tsv   ! id\tpaid/          ! %d\t%d.25
          a.csv   ! id,paid,address/   ! %d,%d,"1 High Street/Leeds"
          a.dat   ! id;address;paid/   ! %d;"Ring 2/Köln";%d,25
          a.jsonl ! ''                 ! {"id":%d,"paid":{"cents":%d}}
          a.txt   ! ''                 ! C%010d %9d
          a.txt   ! ''                 ! C%d %d.25
          a.txt   ! paid/              ! %d%d.25
          export  ! Claims//id|paid/   ! %d|%d.25
          """)
  void textIsWholeOnlyBetweenRows(String name, String header, String row) throws IOException {
    for (Charset charset : List.of(UTF_8, UTF_16)) {
      var text = new StringBuilder(header.replace('/', '\n'));
      Set<Integer> betweenRows = new HashSet<>();
      int from = 0;
      for (int number = 1; number <= ROWS; number++) {
        text.append(row.replace('/', '\n').formatted(1 << (3 * number), 990 + 3 * number));
        betweenRows.add(text.toString().getBytes(charset).length);
        betweenRows.add(text.append('\n').toString().getBytes(charset).length);
        from = number == FIRST_ROWS ? text.toString().getBytes(charset).length : from;
      }
      byte[] whole = text.toString().getBytes(charset);
      for (int length = from; length <= whole.length; length++) {
        byte[] cut = Arrays.copyOf(whole, length);
        assertThat(
                List.of(isWhole(name, cut), isWhole(name + ".gz", PackedFilesTest.pack("gz", cut))))
            .as("%s in %s", new String(cut, charset), charset)
            .containsOnly(betweenRows.contains(length));
        assertThat(isWhole(name, Arrays.copyOf(cut, length % 7 == 0 ? 40_000 : whole.length + 2)))
            .as("%s in %s, and zeros", new String(cut, charset), charset)
            .isFalse();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"gz,gz", "deflate,deflate", "bzip2,bz2", "xz,xz", "zstd,zst", "lz4-framed,lz4"})
  void aPackedFileIsWholeOnlyAtItsEndWhateverItHolds(String codec, String ending)
      throws IOException {
    byte[] noise = new byte[150];
    new Random(1).nextBytes(noise);
    for (byte[] content :
        List.of(noise, "id,paid\n1,20\n".getBytes(UTF_8), "a,b\n1,2\n1,2,3\n".getBytes(UTF_8))) {
      assertEveryCutShows("a." + ending, PackedFilesTest.pack(codec, content));
    }
  }

  @Test
  void soAreZipAndParquet() throws IOException {
    assertEveryCutShows("a.zip", PackedFilesTest.zip("a.csv", "b.csv"));
    assertEveryCutShows("a.parquet", parquet("one-column"));
  }

  @Test
  void parquetThatHasItsEndMayStillBeDamaged() throws IOException {
    for (String sound :
        List.of("spark", "pyarrow", "duckdb", "odd", "empty-group-nested", "wide")) {
      assertThat(isWhole("a.parquet", parquet(sound))).as(sound).isTrue();
    }
    byte[] inFooter = parquet("pyarrow");
    int end = inFooter.length - 8;
    int start = end - ByteBuffer.wrap(inFooter).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    Arrays.fill(inFooter, start + 20, start + 200, (byte) 0);
    assertThat(isWhole("a.parquet", inFooter)).isFalse();

    // Spark gives each page a checksum.
    byte[] inPage = parquet("spark");
    inPage[40] ^= 1;
    assertThat(isWhole("a.parquet", inPage)).isFalse();
  }

  @Test
  void parquetIsNotFetchedColumnByColumn() throws IOException {
    FileBytes whole = FileBytes.of(parquet("spark"));
    var reads = new AtomicInteger();
    var counted =
        new FileBytes() {
          @Override
          public long size() {
            return whole.size();
          }

          @Override
          public byte[] read(long position, int length) throws IOException {
            reads.incrementAndGet();
            return whole.read(position, length);
          }
        };
    var file =
        new Ending.File(
            "a.parquet", counted, whole::asStream, TextOptions.getDefaultInstance(), 1 << 30);
    assertThat(Ending.of(file, new TextEdges(), null)).isEqualTo(Ending.WHOLE);
    // Its start, its end, and the pass.
    assertThat(reads).hasValue(3);
  }

  private static byte[] parquet(String name) throws IOException {
    return IOUtils.resourceToByteArray("/parquet/" + name + ".parquet");
  }

  @Test
  void aPackedFileThatTurnsToZerosIsDamaged() throws IOException {
    byte[] packed = PackedFilesTest.pack("gz", "id,paid\n1,20\n2,35\n".getBytes(UTF_8));
    // Its last three bytes are zeros as it is.
    for (int length = 0; length < packed.length - 3; length++) {
      assertThat(isWhole("a.gz", Arrays.copyOf(Arrays.copyOf(packed, length), packed.length)))
          .as("%d bytes", length)
          .isFalse();
    }
  }

  @Test
  void theEndIsSeenThoughTheJudgeStoppedLongBefore() throws IOException {
    byte[] text = ("id,paid\n1,2,3,4\n" + "7,1250\n".repeat(200_000) + "7,12").getBytes(UTF_8);
    assertThat(isWhole("a.csv", text)).isFalse();
    assertThat(isWhole("a.csv.gz", PackedFilesTest.pack("gz", text))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "Dear all,\nhere it is.\nAnn",
        "<rows>\n<row a=\"1\"/>\n<row a=\"2\"/>\n<row a=\"3\"/>\n</rows>",
        "[\n[1, 2],\n[3, 4],\n[5, 60]\n]",
        "some model\0\0\1\2weights\0\0\0\0"
      })
  void whatIsNoTableIsLeftAlone(String content) throws IOException {
    assertThat(isWhole("other", content.getBytes(UTF_8))).isTrue();
  }

  private static void assertEveryCutShows(String name, byte[] whole) throws IOException {
    for (int length = 0; length <= whole.length; length++) {
      assertThat(isWhole(name, Arrays.copyOf(whole, length)))
          .as("%d of %d bytes", length, whole.length)
          .isEqualTo(length == whole.length);
    }
  }

  private static boolean isWhole(String name, byte[] bytes) throws IOException {
    var seen = new TextEdges();
    TextOptions none = TextOptions.getDefaultInstance();
    FileSchema schema = FileSchema.judge(Source.ofBytes(name, bytes).watchedBy(seen), none);
    var file =
        new Ending.File(
            name, FileBytes.of(bytes), () -> new ByteArrayInputStream(bytes), none, 1 << 30);
    return Ending.of(file, seen, schema.problem()).equals(Ending.WHOLE);
  }
}
