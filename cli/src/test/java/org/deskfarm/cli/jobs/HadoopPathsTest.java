package org.deskfarm.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HadoopPathsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /a,/b                          | /a + /b
          a,b/c                          | a + b/c
          hdfs://name:8020/a,hdfs:///b   | /a + /b
          /logs/{1,2}/x,/y               | /logs/{1,2}/x + /y
          /claims/paid,reserved.csv      | /claims/paid,reserved.csv
          Smith, John.csv                | Smith, John.csv
          """)
  void aCommaPartsPathsUnlessItBelongsToAName(String list, String paths) {
    assertThat(String.join(" + ", HadoopPaths.split(list))).isEqualTo(paths);
  }
}
