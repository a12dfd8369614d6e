package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that have no stored schema, and are judged when they are first queried. */
final class SurveyedFilesIT extends InOwnFolders {
  @Test
  void aLaterSplitDoesNotProveAHeaderThatTheFirstRefutes() throws Exception {
    String script =
        """
        import random, sys
        sys.stdin.read()
        random.seed(1)
        letters = (b'abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ' * 5)[:256]
        def word(length):
            return random.randbytes(length).translate(letters).decode()
        for row in range(80000):
            cover = 'Cargo' if row in (0, 15000) else random.choice(['Fire', 'Flood', 'Theft'])
            print(cover, word(7 + row % 4), word(700 + row % 7), sep=',')
        """;
    put("seed.txt", "go\n");
    run(
        "stream",
        "--input=~/seed.txt",
        "--mapper=python3 rows.py",
        "--files",
        file("rows.py", script),
        "--reducers=0",
        "--output=~/out");
    // Like a file from 0.3.0, a job's part has no schema.
    run("mv", "~/out/part-00000", "~/t.csv");
    rightOrRefused("header", () -> assertAnswer("SELECT count(*) FROM '~/t.csv'", "80000"));
  }

  @Test
  void theFirstQueryOfAnOutputWaitsForItsHolders(@TempDir Path place) throws Exception {
    try (Farm larger = Farm.start(place, 9)) {
      Farm.eventually("there are seven seats", () -> larger.status().getSeatsCount() == 7);
      larger.ok("put", file("in.txt", "1\t640\n2\t85\n"), "/in");
      List<Integer> holders = commitOnMinorityOfSeats(larger);
      Deskfarm query;
      try {
        for (int holder : holders) {
          larger.peer(holder).sleep();
        }
        query = larger.begin("sql", "SELECT sum(premium) FROM '/out'");
        query.process.waitFor(30, TimeUnit.SECONDS);
      } finally {
        for (int holder : holders) {
          larger.peer(holder).wake();
        }
      }
      assertThat(query.await().expect(0).out()).endsWith("725\n");
    }
  }

  /** Makes /out until a quorum can do without its holders, and gives those. */
  private List<Integer> commitOnMinorityOfSeats(Farm larger) throws Exception {
    try (var client = larger.connect()) {
      for (int tries = 0; tries < 40; tries++) {
        runAs(
            larger.profile(),
            "stream",
            "--input=/in",
            "--mapper=cat",
            "--reducers=0",
            "--output=/out",
            "--replace",
            "--output-columns=policy,premium");
        larger.awaitProtection();
        var part = client.names().open("/out/part-00000").getFiles(0).getManifest();
        List<Integer> holders = larger.holders(part.getChunks(0).getObject().getId());
        List<String> seats = client.status().getSeatsList();
        if (2 * holders.stream().map(String::valueOf).filter(seats::contains).count()
            < seats.size()) {
          return holders;
        }
      }
    }
    throw new AssertionError("every output was on most of the seats");
  }
}
