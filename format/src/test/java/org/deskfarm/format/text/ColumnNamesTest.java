package org.deskfarm.format.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnNamesTest {
  @Test
  void aNameInQuotesMayHaveCommas() {
    assertThat(ColumnNames.listed("--columns", "y, \"Hale, Ward & Co\",\"5\"\" pipe\",6\" pipe"))
        .containsExactly("y", "Hale, Ward & Co", "5\" pipe", "6\" pipe");
    List<String> names = List.of("y", "Hale, Ward & Co", "\"quoted\"", "6\" pipe");
    assertThat(ColumnNames.split(ColumnNames.join(names))).isEqualTo(names);
  }
}
