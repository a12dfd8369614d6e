package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Declaring keys independent keeps both their order and their groups, or is refused. */
class IndependentKeysTest {
  private static final List<String> FIELDS =
      List.of("", "a", "a b", "a!", "ab", "abc", "7", "07", "10", "-2", "7.5");

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -k1,1       | ''
          -k1,2       | ''
          -k1,3       | ''
          -k1.1,1.2   | ''
          -k1,1 -k3,3 | -r
          -k1,1       | -k1,1 -k2,2nr
          -k1,1       | -k1,2r
          -k1,1       | -n
          -k1,1       | -k1.1,1.2
          -k1.1,1.2   | -k1,1
          -k1,2       | -k2,2n -k1,1r -k3,3
          -k1,2       | -k1,1 -k3,3n
          -k2,2       | -k2
          """)
  void theBytesStayTheSameAndNoRangeCanPartAGroup(String partition, String order)
      throws IOException {
    var random = new Random((partition + order).hashCode());
    List<String> keys =
        Stream.generate(() -> random.ints(3, 0, FIELDS.size()).mapToObj(FIELDS::get).toList())
            .limit(400)
            .map(fields -> String.join(",", fields))
            .toList();
    ScriptJob job = job(partition, order);
    job.input(keys.stream().map(key -> key + ",value\n").collect(Collectors.joining()));
    List<String> usual = job.run(2);

    assertThat(job.set(StreamingSettings.INDEPENDENT_KEYS, "true").run(2)).isEqualTo(usual);
    var settings = new StreamingSettings(job.program.build());
    Map<String, String> groups = new HashMap<>();
    for (String key : keys) {
      String group = encoded(settings.groupBy, settings, key);
      assertThat(groups.computeIfAbsent(encoded(settings.partitionBy, settings, key), _ -> group))
          .isEqualTo(group);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"-k1,1 | -k2,2nr", "-k2,2 | ''", "-k1.1,1.2 | -k1,1n", "-k1.2,1.3 | -k1,1"})
  void anOrderThatMixesTheGroupsIsRefused(String partition, String order) throws IOException {
    ScriptJob job = job(partition, order).set(StreamingSettings.INDEPENDENT_KEYS, "true");
    assertThatThrownBy(() -> StreamingSettings.validate(job.program.build()))
        .hasMessageContaining("--independent-keys needs the keys to be sorted first");
  }

  private ScriptJob job(String partition, String order) throws IOException {
    return new ScriptJob(folder)
        .set("stream.map.output.field.separator", ",")
        .set("stream.num.map.output.key.fields", "3")
        .set(HadoopNames.KEY_FIELD_SEPARATOR, ",")
        .set(HadoopNames.PARTITIONER_OPTIONS, partition)
        .set(HadoopNames.COMPARATOR, "KeyFieldBasedComparator")
        .set(HadoopNames.COMPARATOR_OPTIONS, order);
  }

  private static String encoded(List<KeyPart> parts, StreamingSettings settings, String key) {
    var sortKey = new SortKey(parts, settings.keyFields);
    sortKey.set(key.getBytes(UTF_8), 0, key.length());
    return Arrays.toString(Arrays.copyOf(sortKey.bytes(), sortKey.length()));
  }
}
