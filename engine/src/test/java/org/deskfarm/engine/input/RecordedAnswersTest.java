package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stored files keep their meaning: the same schema, rows and refusals as were recorded. A record
 * has a line for each file, with three characters of a hash for each way of reading it.
 *
 * <p>Only the fix of a bug may change one. For that, run with {@code -Danswers=FOLDER} before and
 * after, which records anew and writes the answers out in full, and read how the folders differ.
 */
@Tag("slow")
class RecordedAnswersTest {
  private static final Path RECORDS = Path.of("src/test/resources/answers");
  private static final String SPELLED_INTO = System.getProperty("answers");
  private static final int DRAWN = 3_000;
  private static final int SHOWN = 3;
  private static final int THREADS = 3;

  @TempDir Path folder;

  @Test
  void drawnFiles() throws IOException {
    List<Specimen> files = new ArrayList<>();
    for (int seed = 0; seed < DRAWN; seed++) {
      files.add(DrawnFiles.of(seed));
    }
    compare("drawn", files);
  }

  /** The small inputs that this module's tests had in release 0.5.0, each after its options. */
  @Test
  void awkwardFiles() throws IOException {
    List<Specimen> files = new ArrayList<>();
    try (InputStream in =
        new GZIPInputStream(Files.newInputStream(RECORDS.resolve("awkward.gz")))) {
      for (TextOptions options; (options = TextOptions.parseDelimitedFrom(in)) != null; ) {
        byte[] content = BytesValue.parseDelimitedFrom(in).getValue().toByteArray();
        files.add(new Specimen("/in/awkward.csv", content, options));
      }
    }
    compare("awkward", files);
  }

  @Test
  void parquetFiles() throws IOException {
    List<Specimen> files = new ArrayList<>();
    for (String name : Files.readAllLines(RECORDS.resolve("parquet-names.txt"))) {
      byte[] content = Files.readAllBytes(RECORDS.resolveSibling("parquet").resolve(name));
      files.add(new Specimen("/in/" + name, content, TextOptions.getDefaultInstance()));
    }
    compare("parquet", files);
  }

  private void compare(String set, List<Specimen> files) throws IOException {
    Path record = RECORDS.resolve(set + ".txt");
    List<String> found;
    try (var pool = Executors.newFixedThreadPool(THREADS)) {
      found =
          IntStream.range(0, files.size())
              .mapToObj(n -> supplyAsync(() -> hashes(answers(set + n, files.get(n))), pool))
              .toList()
              .stream()
              .map(CompletableFuture::join)
              .toList();
    }
    if (SPELLED_INTO != null) {
      Files.write(record, found);
    }
    List<String> recorded = Files.readAllLines(record);
    assertThat(found).hasSameSizeAs(recorded);
    List<Integer> changed =
        IntStream.range(0, files.size())
            .filter(number -> !found.get(number).equals(recorded.get(number)))
            .boxed()
            .toList();
    Stream<String> shown =
        changed.stream().limit(SHOWN).map(n -> changes(set + n, files.get(n), recorded.get(n)));
    assertThat(changed).as(shown.collect(Collectors.joining("\n\n"))).isEmpty();
  }

  private Map<String, String> answers(String name, Specimen file) {
    try {
      Path own = Files.createDirectories(folder.resolve("" + Thread.currentThread().threadId()));
      Map<String, String> answers = file.answers(own);
      if (SPELLED_INTO != null) {
        var text = new StringBuilder(file.options() + new String(file.content(), UTF_8));
        answers.forEach((way, answer) -> text.append("\n== " + way + "\n" + answer));
        Path into = Files.createDirectories(Path.of(SPELLED_INTO));
        Files.write(into.resolve(name), text.toString().getBytes(UTF_8));
      }
      return answers;
    } catch (IOException e) {
      throw new UncheckedIOException(name, e);
    }
  }

  private String changes(String name, Specimen file, String recorded) {
    var text = new StringBuilder(name + ", with the options {" + file.options() + "}, is\n");
    text.append(start(new String(file.content(), UTF_8)));
    int at = 0;
    for (var answer : answers(name, file).entrySet()) {
      String hash = hash(answer.getValue());
      if (!recorded.startsWith(hash, at)) {
        text.append("\n== " + answer.getKey() + " now gives\n" + start(answer.getValue()));
      }
      at += hash.length();
    }
    return text.toString();
  }

  private static String start(String text) {
    return text.substring(0, Math.min(text.length(), 400));
  }

  private static String hashes(Map<String, String> answers) {
    return answers.values().stream().map(RecordedAnswersTest::hash).collect(Collectors.joining());
  }

  private static String hash(String answer) {
    var hash = new CRC32();
    hash.update(answer.getBytes(UTF_8));
    return Long.toString(hash.getValue() % (1 << 15) + (1 << 15), 32).substring(1);
  }
}
