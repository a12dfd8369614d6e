package org.deskfarm.engine.input.infer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LastRowTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,paid\n1,7.25\n2,-1250.50",
        "id,paid\n1,7\n2,4000\n3,1250",
        "id;paid\r\n1;7,25\r\n2;1250,50",
        "id\tday\n1\t2026-05-01\n2\t2026-05-12",
        "id,open\n1,true\n2,false\n3,false",
        "id,note\n1,roof\n2,\"pipe, burst\"",
        "paid\n100\n250",
        "{\"a\":{\"b\":1}}\n{\"a\":{\"b\":2},\"c\":3}"
      })
  void aLastRowNeedsNoLineBreakButEveryCutInItShows(String text) {
    assertThat(LastRow.mayBeCut("a.csv", text, true, true)).isFalse();
    for (int end = text.lastIndexOf('\n') + 2; end < text.length(); end++) {
      String cut = text.substring(0, end);
      boolean quotesClose = cut.chars().filter(each -> each == '"').count() % 2 == 0;
      assertThat(LastRow.mayBeCut("a.csv", cut, true, quotesClose && !cut.startsWith("{")))
          .as(cut)
          .isTrue();
    }
  }

  @Test
  void rowsAreKnownUnderAnyNameAndOtherTextIsLeftAlone() {
    assertThat(LastRow.mayBeCut("export", "id|paid\n1|1250\n2|12", true, true)).isTrue();
    assertThat(LastRow.mayBeCut("notes.txt", "Dear all,\nhere it is.\nAnn", true, false)).isFalse();
    assertThat(LastRow.mayBeCut("a.json", "{\n\"a\": 1,\n\"b\": 2\n}", true, false)).isFalse();
  }
}
