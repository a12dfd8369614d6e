package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.testing.PlainDuckDb;

/**
 * Gives each test a local folder and a stored one, for which {@code ~/} stands in any argument.
 * Commands run in this process, which spares each a new JVM.
 */
abstract class InOwnFolders extends OnOneFarm {
  private static final AtomicInteger TESTS = new AtomicInteger();

  /** The name of both folders. */
  final String own = "case" + TESTS.incrementAndGet();

  /** A command exited 1 or 2. The message is what it said. */
  static final class Refusal extends AssertionError {
    private static final long serialVersionUID = 1;

    Refusal(String said) {
      super(said);
    }
  }

  /** Commands, and checks of what they give. */
  interface Steps {
    void run() throws Exception;
  }

  /** The steps' checks hold, unless a command is first refused in words that match the cause. */
  static void rightOrRefused(String cause, Steps steps) throws Exception {
    try {
      steps.run();
    } catch (Refusal refusal) {
      assertThat(refusal.getMessage()).as("the refusal").containsPattern(cause);
    }
  }

  /** Gives standard output, or throws a {@link Refusal}. */
  String run(Object... words) {
    return runAs(farm.profile(), words);
  }

  /** An array among the words stands for its elements. */
  String runAs(Path profile, Object... words) {
    String[] arguments =
        Stream.concat(Stream.of("--profile=" + profile, "--timeout=3m"), Stream.of(words))
            .flatMap(word -> word instanceof Object[] many ? Stream.of(many) : Stream.of(word))
            .map(
                word ->
                    word instanceof String text
                        ? text.replace("~/", "/" + own + "/")
                        : word.toString())
            .toArray(String[]::new);
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    int status = Main.run(new Terminal(out, err, false), arguments);
    String said = err.toString(UTF_8);
    if (status != 0) {
      assertThat(status).as("the exit status after: %s", said).isIn(1, 2);
      // The stack trace of a crash goes to this process's standard error instead.
      assertThat(said).withFailMessage("%s crashed", words[0]).isNotBlank();
      throw new Refusal(said);
    }
    return out.toString(UTF_8);
  }

  Path local(String name) {
    return folder.resolve(own).resolve(name);
  }

  Path file(String name, String text) throws IOException {
    return file(name, text.getBytes(UTF_8));
  }

  Path file(String name, byte[] bytes) throws IOException {
    Files.createDirectories(local(name).getParent());
    return Files.write(local(name), bytes);
  }

  void put(String name, String text, String... options) throws IOException {
    put(name, text.getBytes(UTF_8), options);
  }

  void put(String name, byte[] bytes, String... options) throws IOException {
    run("put", file(name, bytes), "~/" + name, options);
  }

  /** The rows, with commas between their values and semicolons between them. */
  String answer(String statement, String... options) {
    return run("sql", statement, options).lines().skip(1).collect(joining("; "));
  }

  void assertAnswer(String statement, String right, String... options) {
    assertThat(answer(statement, options)).as("%s", statement).isEqualTo(right);
  }

  /** A statement's rows, as DuckDB writes them. */
  byte[] parquet(String select) throws IOException, SQLException {
    Path written = file("written.parquet", "");
    try (var plain = new PlainDuckDb()) {
      plain.run("COPY (" + select + ") TO '" + written + "'");
    }
    return Files.readAllBytes(written);
  }

  /** Enrols a user who is named as the test's folders are, and gives that user's profile. */
  Path addColleague() {
    Path profile = folder.resolve(own + ".profile");
    run("user", "add", own, "--out", profile);
    return profile;
  }

  static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n", "", "\n"));
  }
}
