package org.deskfarm.client.put;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.deskfarm.format.text.ChunkCutter;
import org.junit.jupiter.api.Test;

class UnpackedCopyTest {
  private static final byte[] TEXT =
      new Random(1)
          .longs(20_000)
          .mapToObj(n -> n + ",x\n")
          .collect(Collectors.joining())
          .getBytes(UTF_8);

  private final ByteArrayOutputStream text = new ByteArrayOutputStream();

  @Test
  void compressedTextIsCopiedWhole() throws IOException {
    var twoMembers = new ByteArrayOutputStream();
    twoMembers.write(gzip(Arrays.copyOf(TEXT, 100_001)));
    twoMembers.write(gzip(Arrays.copyOfRange(TEXT, 100_001, TEXT.length)));
    twoMembers.write(new byte[500]);

    for (byte[] file :
        new byte[][] {gzip(TEXT), twoMembers.toByteArray(), Zstd.compress(TEXT), zip("a.csv")}) {
      assertThat(read(file)).isTrue();
      assertThat(text.toByteArray()).isEqualTo(TEXT);
    }
  }

  @Test
  void anyOtherFileIsStoredAsItIs() throws IOException {
    byte[] packed = gzip(TEXT);
    byte[] changed = packed.clone();
    changed[packed.length / 2] ^= 1;
    byte[] followed = Arrays.copyOf(packed, packed.length + 100_000);
    followed[followed.length - 1] = 1;

    assertThat(read(TEXT)).isFalse();
    assertThat(read(new byte[0])).isFalse();
    assertThat(read(gzip(new byte[0]))).isFalse();
    assertThat(read(gzip(packed))).isFalse();
    assertThat(read(Arrays.copyOf(packed, 5))).isFalse();
    assertThat(read(Arrays.copyOf(packed, packed.length - 1))).isFalse();
    assertThat(read(changed)).isFalse();
    assertThat(read(followed)).isFalse();
    assertThat(read(zip("a.csv", "b.csv"))).isFalse();
    assertThat(read(zip("xl/sheet.xml"))).isFalse();
  }

  @Test
  void aZipWithDamagedHeadersIsStoredAndNeverCopiedWrongly() throws IOException {
    byte[] sound = zip("a.csv");
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      byte[] file = sound.clone();
      int at = trial % 3 == 0 ? file.length - 1 - random.nextInt(100) : random.nextInt(40);
      file[at] = (byte) random.nextInt();
      assertThat(!read(file) || Arrays.equals(text.toByteArray(), TEXT)).isTrue();
    }
  }

  /** Checks that the file's own chunks are all of it. */
  private boolean read(byte[] file) throws IOException {
    var own = new ByteArrayOutputStream();
    text.reset();
    ChunkCutter cutter = cutter(own);
    boolean copied = UnpackedCopy.read(new ByteArrayInputStream(file), cutter, cutter(text));
    cutter.close();
    assertThat(own.toByteArray()).isEqualTo(file);
    return copied;
  }

  private static ChunkCutter cutter(ByteArrayOutputStream into) {
    return new ChunkCutter(70_000, cut -> into.write(cut.bytes(), 0, cut.chunk().getLength()));
  }

  private static byte[] zip(String... names) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new ZipOutputStream(packed)) {
      for (String name : names) {
        out.putNextEntry(new ZipEntry(name));
        out.write(TEXT);
      }
    }
    return packed.toByteArray();
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }
}
