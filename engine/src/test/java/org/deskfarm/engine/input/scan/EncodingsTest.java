package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;
import static org.deskfarm.engine.input.scan.Records.fetched;
import static org.deskfarm.engine.input.scan.Records.plainRows;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.text.InputAgreement;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One word never becomes two keys because its files were saved in two encodings. */
class EncodingsTest {
  private static final String TEXT = "id,city\n1,Zürich\n";
  private static final byte[] LATIN = TEXT.getBytes(ISO_8859_1);
  private static final TextOptions WINDOWS = encoding("windows-1252");

  @Test
  void aByteOrderMarkComesBeforeTheOptionInEveryChunk(@TempDir Path folder) throws IOException {
    byte[] marked = ("\uFEFF" + TEXT + "2,Genève\n").getBytes(UTF_8);
    for (int size = 1; size <= marked.length; size++) {
      List<Source> sources = StoredFile.put(folder, marked, size).sources(RecordKind.CSV_ROWS, 2);
      assertThat(Records.rows(sources, WINDOWS))
          .containsExactly("2:[id=1, city=Zürich]", "3:[id=2, city=Genève]");
    }
    for (String name : List.of("UTF-16LE", "UTF-32LE", "UTF-32BE")) {
      byte[] wide = ("\uFEFF" + TEXT).getBytes(Charset.forName(name));
      assertThat(plainRows(WINDOWS, fetched("/a", wide, null))).containsExactly("1|Zürich");
    }
  }

  @Test
  void eachFileKeepsItsOwnEncoding() throws IOException {
    byte[] ebcdic = TEXT.getBytes(Charset.forName("IBM037"));
    assertThat(
            plainRows(
                DEFAULTS,
                fetched("/a", TEXT),
                fetched("/b", LATIN, WINDOWS),
                fetched("/c", ebcdic, encoding("IBM037"))))
        .containsExactly("1|Zürich", "1|Zürich", "1|Zürich");
  }

  @Test
  void aMixIsRefusedWithOrWithoutTheOption() throws IOException {
    assertThatThrownBy(() -> plainRows(DEFAULTS, fetched("/a", TEXT), fetched("/b", LATIN, null)))
        .hasMessageStartingWith("/b has text that is not UTF-8, and /a has");
    assertThatThrownBy(() -> plainRows(WINDOWS, fetched("/a", TEXT), fetched("/b", LATIN, null)))
        .hasMessageContainingAll("/a", "looks like UTF-8");
    assertThatThrownBy(() -> countLines(DEFAULTS, fetched("/a", TEXT), fetched("/b", LATIN, null)))
        .hasMessageContaining("--encoding bytes");
  }

  @Test
  void linesThatNobodyMixedPassAsBytes() throws IOException {
    byte[] dirty = {(byte) 0xC3, (byte) 0xBC, '\n', (byte) 0xFF, '\n'};
    assertThat(countLines(DEFAULTS, fetched("/a", LATIN, null), fetched("/b", LATIN, null)))
        .isEqualTo(4);
    assertThat(countLines(DEFAULTS, fetched("/a", TEXT), fetched("/b", dirty, null))).isEqualTo(4);
    assertThat(countLines(encoding("bytes"), fetched("/a", TEXT), fetched("/b", LATIN, null)))
        .isEqualTo(4);
  }

  @Test
  void filesOfLinesAreJudgedWholeHoweverTheyAreSharedAmongMaps() {
    var random = new Random(1);
    List<String> paths = List.of("/a", "/b", "/c", "/d");
    for (int round = 0; round < 500; round++) {
      int[] kinds = new int[paths.size()];
      var job = new InputAgreement(RecordKind.LINES);
      for (int map = 0; map < 3; map++) {
        var readers = new Readers(RecordKind.LINES, DEFAULTS, new Inference());
        for (int split = 0; split < 2; split++) {
          int file = random.nextInt(paths.size());
          int kind = random.nextInt(4);
          kinds[file] |= kind;
          readers.reportLines(paths.get(file), false, (kind & 1) != 0, (kind & 2) != 0);
        }
        assertThat(job.add(InputAgreement.judged(readers.traits()))).isNull();
      }

      assertThat(job.conclude(paths.iterator()) != null)
          .isEqualTo(Arrays.stream(kinds).boxed().toList().containsAll(List.of(1, 2)));
    }
  }

  private static int countLines(TextOptions options, Source... sources) throws IOException {
    var readers = new Readers(RecordKind.LINES, options, new Inference());
    int count = 0;
    for (Source source : sources) {
      try (LineReader lines = readers.lines(source)) {
        while (lines.next()) {
          count++;
        }
      }
    }
    return count;
  }

  private static TextOptions encoding(String name) {
    return TextOptions.newBuilder().setEncoding(name).build();
  }
}
