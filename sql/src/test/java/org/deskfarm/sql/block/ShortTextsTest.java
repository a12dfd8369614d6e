package org.deskfarm.sql.block;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.query.Fragments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShortTextsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 8, 9, 15, 16, 17})
  void textsOfAnyLengthComeBack(int longest) throws IOException {
    var random = new Random(longest);
    List<String> texts =
        Stream.generate(
                () ->
                    random
                        .ints(random.nextInt(longest + 1), 0, 128)
                        .mapToObj(Character::toString)
                        .collect(joining()))
            .limit(500)
            .toList();

    assertThat(read(write(texts))).isEqualTo(texts);
  }

  @Test
  void aDigitTakesFourBits() throws IOException {
    List<String> codes =
        new Random(1)
            .longs(2000, 1_000_000_000L, 10_000_000_000L)
            .mapToObj(number -> "Pé" + number)
            .toList();

    assertThat(write(codes)).hasSizeLessThan(2000 * 5 + 100);
    assertThat(read(write(codes))).isEqualTo(codes);
  }

  private static byte[] write(List<String> texts) throws IOException {
    RowBlock block = RowBlock.of(Fragments.texts(1));
    texts.forEach(block.columns().getFirst()::addText);
    var packed = new ByteArrayOutputStream();
    new BlockCodec().write(block, packed);
    return packed.toByteArray();
  }

  private static List<String> read(byte[] packed) throws IOException {
    RowBlock block = RowBlock.of(Fragments.texts(1));
    var blocks = new BlockStream();
    assertThat(blocks.next(new ByteArrayInputStream(packed))).isTrue();
    blocks.unpack(block);
    return IntStream.range(0, block.rows())
        .mapToObj(at -> block.columns().getFirst().text(at))
        .toList();
  }
}
