package org.deskfarm.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ContentTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aPutIsKnownByItsBytesAndAnyChangeIsCaught(int put, @TempDir Path folder) throws IOException {
    NumberedRecords.write(put, folder.resolve("put"));
    assertThat(NumberedRecords.identify(folder.resolve("put")).detail()).isEqualTo("put " + put);

    Map<String, String> files = NumberedRecords.files(put);
    for (String name : files.keySet()) {
      assertWrong(files, name, text -> text.substring(0, text.length() - 1), "promise 1");
      assertWrong(files, name, text -> text.replaceFirst("record", "recorD"), "promise 1");
      assertWrong(files, name, _ -> null, "promise 1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anOutputNeedsEveryPartAndEachRecordOnce(int put) {
    String records = String.join("", NumberedRecords.files(put).values());
    String first = records.substring(0, records.indexOf('\n') + 1);
    String rest = records.substring(first.length());
    var output = Map.of("_SUCCESS", "", "part-00000.7", rest, "part-00001.7", first);
    assertThat(NumberedRecords.identify(output).detail()).isEqualTo("job 7 of put " + put);

    assertWrong(output, "part-00000.7", text -> text + first, "each record once");
    assertWrong(output, "part-00001.7", _ -> "", "promise");
    assertWrong(output, "part-00001.7", text -> text.replace("record 0", "record 1"), "once");
    assertWrong(output, "part-00000.7", _ -> null, "promise 3");
    assertWrong(output, "_SUCCESS", _ -> null, "promise 3");
  }

  private static void assertWrong(
      Map<String, String> files, String name, UnaryOperator<String> change, String said) {
    var doctored = new TreeMap<>(files);
    doctored.compute(name, (_, text) -> change.apply(text));
    Answer answer = NumberedRecords.identify(doctored);
    assertThat(answer.kind()).isEqualTo(Answer.Kind.WRONG);
    assertThat(answer.detail()).contains(said);
  }
}
