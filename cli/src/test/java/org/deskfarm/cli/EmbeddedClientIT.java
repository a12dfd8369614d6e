package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.deskfarm.client.JobRun;
import org.junit.jupiter.api.Test;

/** The Java client, as a guest in somebody else's program. */
final class EmbeddedClientIT extends OnOneFarm {
  @Test
  void aCallAfterTheCloseFails() throws Exception {
    var client = org.deskfarm.client.Deskfarm.connect(farm.profile(), Duration.ofSeconds(1));
    client.close();
    var call = new FutureTask<>(() -> client.status(1));

    Thread caller = Thread.ofPlatform().daemon().start(call);

    assertThat(caller.join(Duration.ofSeconds(8))).as("the call has ended").isTrue();
    assertThat(call.state()).isEqualTo(Future.State.FAILED);
  }

  @Test
  void aQueryGivesCsvOrSaysWhyNot() throws Exception {
    farm.ok("put", write("paid.csv", "line,cents\nmotor,5\nhome,7\nmotor,6\n"), "/paid");
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      var answer = new ByteArrayOutputStream();
      client.sql(
          "SELECT sum(cents) AS total FROM '/paid' WHERE line = $l", Map.of("l", "motor"), answer);

      assertThat(answer.toString(StandardCharsets.UTF_8)).isEqualTo("total\n11\n");
      assertThat(catchThrowable(() -> client.sql("SELECT pence FROM '/paid'", Map.of(), answer)))
          .isInstanceOf(org.deskfarm.client.Deskfarm.RefusedException.class)
          .hasMessageContaining("pence");
      assertThat(
              catchThrowable(() -> client.sql("SELECT line::INT FROM '/paid'", Map.of(), answer)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("Conversion Error");
    }
  }

  @Test
  void aSubmitLeavesTheProgramsZoneAlone() throws Exception {
    Path jar =
        jar(
            "Idle",
            "public class Idle extends LineJob { public void map(Line line, Emitter out) {} }");
    farm.ok("put", write("in", "a\n"), "/in");
    TimeZone usual = TimeZone.getDefault();
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Chatham"));

      client.submit(JobRun.of(jar, "Idle").input("/in").output("/out"));

      assertThat(TimeZone.getDefault().getID()).isEqualTo("Pacific/Chatham");
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  void anAwaitThatBeginsWithoutAQuorumWaitsForOne() throws Exception {
    farm.ok("put", write("line", "a\n"), "/line");
    long job =
        farm.ok("stream", "--mapper=cat", "--input=/line", "--output=/copy", "--json").number("id");
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile(), Duration.ofSeconds(2))) {
      var call = new FutureTask<>(() -> client.await(job));
      try {
        farm.peer(0).sleep();
        farm.peer(1).sleep();
        Thread.ofPlatform().daemon().start(call).join(Duration.ofSeconds(6));
      } finally {
        farm.peer(0).wake();
        farm.peer(1).wake();
      }

      assertThat(call.get()).isNotNull();
    }
  }

  @Test
  void aTrailingSlashMeansIntoTheFolder() throws Exception {
    farm.ok("put", write("may.csv", "may\n"), "/claims/");
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      Path june = write("june/june.csv", "june\n").getParent();
      assertThat(catchThrowable(() -> client.replace(june, "/claims/")))
          .isInstanceOf(org.deskfarm.client.Deskfarm.RefusedException.class);
      client.replace(june.resolve("june.csv"), "/claims/");
    }

    assertThat(farm.lines("/claims")).containsExactly("june", "may");
  }

  @Test
  void aReplaceThatIsOvertakenIsNoFinalRefusal() throws Exception {
    List<Throwable> overtaken = new CopyOnWriteArrayList<>();
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      for (int round = 0; round < 20 && overtaken.isEmpty(); round++) {
        try (var writers = Executors.newCachedThreadPool()) {
          for (int writer = 0; writer < 8; writer++) {
            Path rates = write("rates" + writer, round + " of " + writer + "\n");
            writers.execute(
                () ->
                    Optional.ofNullable(catchThrowable(() -> client.replace(rates, "/rates")))
                        .ifPresent(overtaken::add));
          }
        }
      }
    }

    assertThat(overtaken)
        .isNotEmpty()
        .allSatisfy(
            each ->
                assertThat(each)
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("another put"));
  }

  @Test
  void aShortageOfPcsIsNoFinalRefusal() throws Exception {
    Path note = write("note", "a\n");
    farm.peer((farm.leader() + 1) % 3).crash();
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      assertThat(catchThrowable(() -> client.put(note, "/short")))
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(org.deskfarm.client.Deskfarm.RefusedException.class);
    } finally {
      farm.up();
    }
  }

  @Test
  void anErrorInItsLoopClosesTheClientAndSparesTheProgram() throws Exception {
    runProgram(
        """
        void main(String[] given) throws Exception {
          try (var farm = org.deskfarm.client.Deskfarm.connect(Path.of(given[0]))) {
            Object loop = farm;
            for (String name : List.of("cluster", "connection", "loop")) {
              var field = loop.getClass().getDeclaredField(name);
              field.setAccessible(true);
              loop = field.get(loop);
            }
            ((org.deskfarm.net.EventLoop) loop).execute(() -> { throw new OutOfMemoryError(); });
            farm.status(1);
            System.exit(2);
          } catch (IOException e) {
            System.exit(e.getMessage().contains("OutOfMemoryError") ? 0 : 3);
          }
        }
        """,
        folder);
  }

  @Test
  void manyThreadsSlowReadsFitInTheHeapToo() throws Exception {
    byte[] noise = new byte[30_000_000];
    new Random(2).nextBytes(noise);
    farm.ok("put", "--chunk-size=1MB", Files.write(folder.resolve("slow"), noise), "/slow");

    runProgram(
        """
        void main(String[] given) throws Exception {
          var all = new CountDownLatch(40);
          var stalled = new OutputStream() {
            public void write(int one) {}
            public void write(byte[] bytes, int offset, int length) {
              while (all.getCount() > 0) LockSupport.parkNanos(10_000_000);
            }
          };
          try (var farm = org.deskfarm.client.Deskfarm.connect(Path.of(given[0]));
              var threads = Executors.newCachedThreadPool()) {
            List<Future<?>> reads = new ArrayList<>();
            for (; all.getCount() > 0; all.countDown()) {
              reads.add(threads.submit(() -> { farm.read("/slow", stalled); return ""; }));
              Thread.sleep(200);
            }
            for (Future<?> read : reads) read.get();
          }
        }
        """,
        folder);
  }

  @Test
  void manyThreadsPutsFitInTheHeapThatOneNeeds() throws Exception {
    byte[] noise = new byte[40_000_000];
    new Random(1).nextBytes(noise);
    Path large = Files.write(folder.resolve("noise"), noise);
    runProgram(
        """
        void main(String[] given) throws Exception {
          try (var farm = org.deskfarm.client.Deskfarm.connect(Path.of(given[0]));
              var threads = Executors.newCachedThreadPool()) {
            List<Future<String>> puts = new ArrayList<>();
            for (int thread = 0; thread < 8; thread++) {
              String name = "/noise" + thread;
              puts.add(threads.submit(() -> { farm.put(Path.of(given[1]), name); return name; }));
            }
            for (Future<String> put : puts) put.get();
          }
        }
        """,
        large);

    assertThat(farm.ok("ls", "/noise?").out().lines()).hasSize(8);
  }

  private void runProgram(String source, Path argument) throws Exception {
    Path program = write("Host.java", source);
    Path java = Path.of(System.getProperty("java.home"), "bin/java");

    new Deskfarm(
            java,
            folder,
            Map.of(),
            "-Xmx384m",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            program,
            farm.profile(),
            argument)
        .await()
        .expect(0);
  }
}
