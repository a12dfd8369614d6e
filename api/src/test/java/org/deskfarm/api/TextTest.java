package org.deskfarm.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextTest {
  @Test
  void aViewFollowsItsBytesAndACopyDoesNot() {
    byte[] bytes = {'x', 'a', 'b', 'x'};
    Text view = new Text().wrap(bytes, 1, 2);
    Text copy = view.copy();
    assertThat(view).isEqualTo(Text.of("ab")).hasSameHashCodeAs(Text.of("ab"));

    bytes[1] = 'c';
    assertThat(view).hasToString("cb");
    assertThat(copy).hasToString("ab");
  }

  @Test
  void ordersAsUnsignedBytes() {
    assertThat(List.of(Text.of(""), Text.of("Z"), Text.of("z"), Text.of("zz"), Text.of("é")))
        .isSorted();
  }

  @Test
  void wordsLieBetweenWhiteSpace() {
    List<String> words = new ArrayList<>();
    Text.of(" one\tdéjà  vu\n").words().forEach(word -> words.add(word.toString()));
    assertThat(words).containsExactly("one", "déjà", "vu");
  }

  @Test
  void refusesToDecodeWhatIsNotUtf8() {
    assertThatThrownBy(new Text().wrap(new byte[] {'a', (byte) 0xE9}, 0, 2)::toString)
        .isInstanceOf(BadRecordException.class)
        .hasMessageContaining("--encoding");
    assertThat(Text.of("\uFFFD")).hasToString("\uFFFD");
  }
}
