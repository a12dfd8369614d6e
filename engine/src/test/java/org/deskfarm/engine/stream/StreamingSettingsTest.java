package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamingSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "mapreduce.job.partitioner.class, com.example.ByRegion",
    "mapred.output.compress, true",
    "stream.map.output, typedbytes",
    "stream.num.map.output.key.field, 2",
    "mapreduce.job.reducers, 5",
    "mapreduce.job.output.group.comparator.class, ByYear",
    "mapreduce.input.linerecordreader.line.maxlength, 80",
    "mapreduce.input.lineinputformat.linespermap, 5",
    "mapreduce.input.pathFilter.class, OnlyCsv",
    "mapreduce.map.env, 'A=1,2'",
    "textinputformat.record.delimiter, ;",
    "stream.num.map.output.key.fields, 0",
    "stream.num.map.output.key.fields, two",
    "mapreduce.partition.keypartitioner.options, -k0",
    "mapreduce.partition.keycomparator.options, -n",
    "stream.non.zero.exit.is.failure, no",
    "stream.csv.columns, id"
  })
  void whatWouldChangeTheAnswerUnseenIsRefusedByName(String name, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StreamingSettings.validate(program(name, value)))
        .withMessageContaining(name);
  }

  @ParameterizedTest
  @CsvSource({
    "mapreduce.task.io.sort.mb, 512",
    "mapreduce.map.output.compress, true",
    "mapred.partitioner.class, org.apache.hadoop.mapred.lib.KeyFieldBasedPartitioner",
    "mapred.text.key.partitioner.options, '-k1.1,1.4 -k 3,3'",
    "mapred.map.tasks.speculative.execution, false",
    "mapreduce.job.reduce.slowstart.completedmaps, 0.9",
    "yarn.app.mapreduce.am.resource.mb, 2048",
    "my.own.rate, 0.04"
  })
  void tuningAndTheScriptsOwnSettingsPass(String name, String value) {
    assertThatNoException().isThrownBy(() -> StreamingSettings.validate(program(name, value)));
  }

  @Test
  void commandsAreSplitButNeverExpanded() {
    assertThat(CommandWords.split(" awk  -F\"\t\" '{print \"$1\"}' '' $HOME;* C:\\x "))
        .containsExactly("awk", "-F\t", "{print \"$1\"}", "", "$HOME;*", "C:\\x");
    assertThatIllegalArgumentException().isThrownBy(() -> CommandWords.split("grep 'a"));
    assertThatIllegalArgumentException().isThrownBy(() -> CommandWords.split(" "));
  }

  @Test
  void linesAreTheSameWhereverAPipeCutsThem() throws IOException {
    byte[] text = "a\r\n\r\nbc\rd\n\n\re".getBytes(UTF_8);
    for (int first = 0; first <= text.length; first++) {
      for (int second = first; second <= text.length; second++) {
        List<String> lines = new ArrayList<>();
        LineSplitter splitter =
            new LineSplitter(
                (bytes, start, end) -> lines.add(new String(bytes, start, end - start, UTF_8)),
                100);
        splitter.write(text, 0, first);
        splitter.write(text, first, second - first);
        splitter.write(text, second, text.length - second);
        splitter.finish();
        assertThat(lines).containsExactly("a", "", "bc", "d", "", "", "e");
      }
    }
  }

  private static Program program(String name, String value) {
    return Program.newBuilder().putParameters(name, value).build();
  }

  @Test
  void aColumnWithACommaIsNamedInQuotes() {
    Program program =
        program("stream.csv.columns", "y, \"Hale, Ward & Co\",6\" pipe,\"a \"\"b\"\"\"").toBuilder()
            .setRecords(RecordKind.CSV_ROWS)
            .build();
    assertThat(new StreamingSettings(program).csvColumns)
        .containsExactly("y", "Hale, Ward & Co", "6\" pipe", "a \"b\"");
  }
}
