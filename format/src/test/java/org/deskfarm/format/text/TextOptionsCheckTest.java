package org.deskfarm.format.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

class TextOptionsCheckTest {
  @Test
  void spellsOutATab() {
    var options = TextOptions.newBuilder().setDelimiter("tab").setDateFormat("M/d/yy").build();
    assertThat(TextOptionsCheck.checked(options).getDelimiter()).isEqualTo("\t");
  }

  @Test
  void namesTheOptionThatIsWrong() {
    assertRefused(TextOptions.newBuilder().setDelimiter(",;"), "--delimiter");
    assertRefused(TextOptions.newBuilder().setSkipRows(-1), "--skip-rows");
    assertRefused(TextOptions.newBuilder().setEncoding("no such"), "--encoding");
    assertRefused(TextOptions.newBuilder().setDecimalMark("'"), "--decimal-mark");
    assertRefused(TextOptions.newBuilder().setDateFormat("dd/mm/yyyy"), "--date-format");
    assertRefused(TextOptions.newBuilder().setDateFormat("DD/MM/YYYY"), "--date-format");
  }

  private static void assertRefused(TextOptions.Builder options, String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TextOptionsCheck.checked(options.build()))
        .withMessageStartingWith(name);
  }
}
