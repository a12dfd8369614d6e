package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where the key ends in what a script's combiner writes. */
class CombinerKeysTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "combiner_ignores_reduce_key_fields",
      rank = Rank.WRONG_ANSWER,
      summary =
          "`stream.num.reduce.output.key.fields` doesn't apply to a combiner, so one key can get"
              + " several totals.",
      failsWith = "parts with the key")
  void theReducersNumberOfKeyFieldsApplies() throws IOException {
    ScriptJob job =
        new ScriptJob(folder)
            .input(
                IntStream.range(0, 30)
                    .mapToObj("fire\t%d\t1\n"::formatted)
                    .collect(Collectors.joining()))
            .mapper("cat")
            .combiner("sed s/^/x/")
            .reducer("cat")
            .set("stream.num.map.output.key.fields", "2")
            .set("stream.num.reduce.output.key.fields", "1");

    assertThat(job.run(3).stream().filter(part -> !part.isEmpty()).count())
        .as("parts with the key")
        .isOne();
  }

  @Test
  @KnownBug(
      slug = "combiner_value_split_at_input_separator",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A combiner that is fed with commas, and writes a tab and then a value with a comma, has"
              + " part of its value taken into the key.",
      failsWith = "fireTAB3")
  void aCombinersKeyEndsAtTheOutputSeparator() throws IOException {
    ScriptJob job =
        new ScriptJob(folder)
            .input("fire,1\nfire,2\n")
            .ship("combine.sh", "cat >/dev/null; printf 'fire\\t3,2\\n'\n")
            .mapper("cat")
            .combiner("sh combine.sh")
            .reducer("sed 's/\t/TAB/'")
            .set("stream.map.output.field.separator", ",")
            .set("stream.reduce.input.field.separator", ",");

    assertThat(job.run(1).getFirst().strip()).isEqualTo("fire,3,2");
  }
}
