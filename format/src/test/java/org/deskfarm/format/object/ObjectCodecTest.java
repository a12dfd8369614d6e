package org.deskfarm.format.object;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.deskfarm.format.wire.Extent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectCodecTest {
  private static final long ID = 77;

  private final Random random = new Random(1);
  private final byte[] key = noise(32);

  @Test
  void sectionsOfEverySizeReadBack() throws IOException {
    int frame = ObjectWriter.FRAME_BYTES;
    List<byte[]> sections = new ArrayList<>();
    for (int size : new int[] {0, 1, 63, 64, 0, 0, frame - 1, frame, frame + 1, 3 * frame + 5, 0}) {
      sections.add(noise(size));
      sections.add(text(size));
    }
    byte[] object = encode(ID, sections);

    for (int section = 0; section < sections.size(); section++) {
      assertThat(reader(object, section).readAll()).isEqualTo(sections.get(section));
      assertThat(reader(object, section).asStream()).hasBinaryContent(sections.get(section));
    }
    ObjectVerifier verifier = ObjectVerifier.ofObject(ID);
    for (int at = 0; at < object.length; ) {
      int count = Math.min(object.length - at, 1 + random.nextInt(40));
      verifier.update(ByteBuffer.wrap(object, at, count));
      at += count;
    }
    verifier.finish();
  }

  @Test
  void compressesTextAndHidesIt() throws IOException {
    byte[] text = text(1_000_000);
    assertThat(encode(ID, List.of(text)).length).isLessThan(text.length / 2);

    ObjectBuffer raw = new ObjectBuffer(0);
    ObjectWriter writer = new ObjectWriter(ID + 1, key, raw).compress(false);
    writer.write(text, 0, text.length);
    assertThat(writer.endSection()).isEqualTo(text.length + 4 * 32);
    writer.finish();
    assertThat(new String(bytes(raw), ISO_8859_1))
        .doesNotContain(new String(text, 0, 8, ISO_8859_1));
  }

  @Test
  void anEmptySectionCostsFortyBytes() throws IOException {
    int one = encode(ID, List.of(new byte[0])).length;
    assertThat(encode(ID + 1, List.of(new byte[0], new byte[0]))).hasSize(one + 40);
  }

  @Test
  void framesKeepTheirBounds() throws IOException {
    ObjectBuffer buffer = new ObjectBuffer(0);
    ObjectWriter writer = new ObjectWriter(ID, key, buffer);
    int[] lengths = {5, ObjectWriter.MAX_FRAME_BYTES, 70_000};
    for (int length : lengths) {
      writer.writeFrame(noise(length), 0, length);
    }
    writer.endSection();
    writer.finish();

    SectionReader reader = reader(bytes(buffer), 0);
    for (int length : lengths) {
      assertThat(reader.nextLength()).isEqualTo(length);
      assertThat(reader.read(new byte[length + 3], 3)).isEqualTo(length);
    }
    assertThat(reader.read(new byte[0], 0)).isEqualTo(-1);
    assertThatThrownBy(() -> writer.write(new byte[1], 0, 1)).hasMessageContaining("finished");
  }

  @Test
  void everyFlippedBitAndEveryCutIsCaughtWithNoKey() throws IOException {
    byte[] object = encode(ID, List.of(text(200), new byte[0], noise(30)));
    for (int bit = 0; bit < object.length * 8; bit++) {
      byte[] changed = flipped(object, bit);
      assertDamaged(() -> verify(ID, changed));
    }
    for (int length = 0; length <= object.length + 1; length++) {
      byte[] cut = Arrays.copyOf(object, length);
      if (length != object.length) {
        assertDamaged(() -> verify(ID, cut));
        assertDamaged(() -> ObjectIndex.read(ID, source(cut), cut.length));
      }
    }
    assertDamaged(() -> verify(ID + 1, object));
  }

  @Test
  void aPieceThatIsChangedCutOrMissingIsNeverTakenAsEmpty() throws IOException {
    for (byte[] piece : List.of(piece(ID, 1, text(200)), piece(ID, 1, new byte[0]))) {
      for (int bit = 0; bit < piece.length * 8; bit++) {
        assertUnreadable(flipped(piece, bit));
      }
      for (int length = 0; length < piece.length; length++) {
        assertUnreadable(Arrays.copyOf(piece, length));
      }
    }
    assertUnreadable(piece(ID + 1, 1, text(200)));
    assertUnreadable(piece(ID, 0, text(200)));
    assertUnreadable(piece(ID, 2, text(200)));
  }

  @Test
  void framesThatAreSwappedOrDroppedAreCaught() throws IOException {
    byte[] piece = piece(ID, 1, noise(3 * ObjectWriter.FRAME_BYTES));
    int size = piece.length / 3;
    for (int[] order : new int[][] {{1, 0, 2}, {0, 2}, {0, 1}, {1, 2}, {0, 0, 1, 2}}) {
      ByteBuffer changed = ByteBuffer.allocate(order.length * size);
      Arrays.stream(order).forEach(frame -> changed.put(piece, frame * size, size));
      assertUnreadable(changed.array());
    }
  }

  @Test
  void aChangeWithAMatchingChecksumFailsTheSeal() throws IOException {
    byte[] piece = piece(ID, 1, noise(2 * ObjectWriter.FRAME_BYTES));
    Frame first = Frame.parse(ID, piece, 0);
    Frame last = new Frame(Frame.LAST, first.storedLength(), first.plainLength(), 1);
    ByteBuffer shortened = ByteBuffer.wrap(Arrays.copyOf(piece, first.totalLength()));
    last.write(shortened.array(), 0);
    shortened.putInt(shortened.limit() - 4, last.checksum(ID, 0, shortened.array(), 0));

    assertDamaged(() -> SectionReader.ofSections(ID, key, 1, shortened).readAll());
    assertDamaged(
        () -> SectionReader.ofSections(ID, noise(32), 1, ByteBuffer.wrap(piece)).readAll());
  }

  @Test
  void parityNeedsNoKeyAndDoesNotPassForSealedData() throws IOException {
    byte[] payload = noise(600_000);
    ObjectBuffer buffer = new ObjectBuffer(0);
    ObjectWriter writer = ObjectWriter.parity(ID, buffer);
    writer.write(payload, 0, payload.length);
    writer.endSection();
    writer.finish();
    byte[] object = bytes(buffer);

    verify(ID, object);
    assertThat(ObjectWriter.paritySize(payload.length)).isEqualTo(object.length);
    assertThat(ObjectHeader.isParity(ID, source(object))).isTrue();
    assertThat(SectionReader.ofObject(ID, null, 0, source(object), object.length).readAll())
        .isEqualTo(payload);
    assertDamaged(() -> reader(object, 0).readAll());
  }

  @Test
  void framesAreSealedAsTheFormatSays() throws Exception {
    byte[] content = noise(100);
    byte[] frame = piece(ID, 1, content);
    Mac mac = Mac.getInstance("HmacSHA256", "SunJCE");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    byte[] objectKey = mac.doFinal(ByteBuffer.allocate(8).putLong(ID).array());
    byte[] nonce = ByteBuffer.allocate(12).putInt(1).putLong(0).array();
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding", "SunJCE");
    cipher.init(
        Cipher.DECRYPT_MODE, new SecretKeySpec(objectKey, "AES"), new GCMParameterSpec(128, nonce));
    cipher.updateAAD(frame, 0, 12);

    assertThat(HexFormat.of().formatHex(frame, 0, 12)).isEqualTo("010000740000006400000001");
    assertThat(cipher.doFinal(frame, 12, 116)).isEqualTo(content);
  }

  @Test
  void manyReadersShareFewFiles(@TempDir Path folder) throws IOException {
    List<SectionReader> readers = new ArrayList<>();
    List<byte[]> expected = new ArrayList<>();
    try (ExtentFiles files = new ExtentFiles()) {
      for (long id = 1; id <= 600; id++) {
        expected.add(text(100));
        Path file = folder.resolve("object" + id);
        Files.write(file, encode(id, List.of(noise(9), text(500), expected.getLast())));
        Extent extent = ObjectIndex.extent(id, file, 1, 2);
        readers.add(files.open(extent, key, 2));
        assertThat(readers.getLast().nextLength()).isEqualTo(100);
      }
      Files.delete(folder.resolve("object1"));

      assertThatThrownBy(readers.getFirst()::readAll).hasMessageContaining("its file is gone");
      for (int i = 1; i < readers.size(); i++) {
        assertThat(readers.get(i).readAll()).isEqualTo(expected.get(i));
      }
    }
  }

  private void assertUnreadable(byte[] piece) {
    assertDamaged(() -> SectionReader.ofSections(ID, key, 1, ByteBuffer.wrap(piece)).readAll());
    assertDamaged(
        () -> {
          ObjectVerifier verifier = ObjectVerifier.ofSections(ID, 1, 1);
          verifier.update(ByteBuffer.wrap(piece));
          verifier.finish();
        });
  }

  private static void assertDamaged(ThrowingCallable action) {
    assertThatThrownBy(action).isInstanceOf(DamagedObjectException.class);
  }

  private static void verify(long id, byte[] object) throws IOException {
    ObjectVerifier verifier = ObjectVerifier.ofObject(id);
    verifier.update(ByteBuffer.wrap(object));
    verifier.finish();
  }

  private byte[] piece(long id, int section, byte[] content) throws IOException {
    byte[] object = encode(id, List.of(content, content, content));
    ObjectIndex index = ObjectIndex.read(id, source(object), object.length);
    return Arrays.copyOfRange(
        object, (int) index.position(section), (int) index.position(section + 1));
  }

  private byte[] encode(long id, List<byte[]> sections) throws IOException {
    ObjectBuffer buffer = new ObjectBuffer(0);
    ObjectWriter writer = new ObjectWriter(id, key, buffer);
    for (byte[] section : sections) {
      int cut = random.nextInt(section.length + 1);
      writer.write(section, 0, cut);
      writer.write(section, cut, section.length - cut);
      writer.endSection();
    }
    assertThat(writer.finish().getSize()).isEqualTo(buffer.bytes().remaining());
    return bytes(buffer);
  }

  private SectionReader reader(byte[] object, int section) throws IOException {
    return SectionReader.ofObject(ID, key, section, source(object), object.length);
  }

  private static ByteSource source(byte[] bytes) {
    return ByteSource.of(ByteBuffer.wrap(bytes));
  }

  private static byte[] bytes(ObjectBuffer buffer) {
    return Arrays.copyOf(buffer.bytes().array(), buffer.bytes().remaining());
  }

  private static byte[] flipped(byte[] bytes, int bit) {
    byte[] changed = bytes.clone();
    changed[bit / 8] ^= (byte) (1 << (bit % 8));
    return changed;
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private byte[] text(int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) ('a' + random.nextInt(4));
    }
    return bytes;
  }
}
