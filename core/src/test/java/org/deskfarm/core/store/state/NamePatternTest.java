package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamePatternTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          part-*          | part-      | parts
          *.csv           | a.b.csv    | a.csv.gz
          ?.txt           | \uD83D\uDE00.txt | ab.txt
          202[5-7]        | 2026       | 2028
          [^a-c]x         | dx         | bx
          [!a-]x          | bx         | -x
          a.{csv,tsv{,.gz}} | a.tsv.gz | a.csv.gz
          {a*,b}c         | axxc       | bxc
          {,x}*y          | y          | yx
          a\\*b         | a*b        | axb
          a,b}*           | a,b}       | a
          """)
  void matches(String pattern, String name, String other) {
    assertThat(new NamePattern(pattern).matches(name)).isTrue();
    assertThat(new NamePattern(pattern).matches(other)).isFalse();
  }

  @Test
  void aPatternThatWouldMakeARegularExpressionBacktrackForEverEnds() {
    assertThat(new NamePattern("*a".repeat(100) + "b").matches("a".repeat(250))).isFalse();
  }
}
