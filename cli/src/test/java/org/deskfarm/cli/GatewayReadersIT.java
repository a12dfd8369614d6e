package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway, with readers that pause, cache, or go down a tree while it changes. */
final class GatewayReadersIT extends OnOneFarm {
  private S3Reader reader;

  @BeforeEach
  void startGateway() throws Exception {
    reader = new S3Reader(begin("gateway", "--json"));
  }

  @Test
  void readersThatPauseHoldNobodyElseUp() throws Exception {
    farm.ok("put", write("large", ("x".repeat(99) + "\n").repeat(230_000)), "/large");
    List<HttpURLConnection> paused = new ArrayList<>();
    try {
      for (int each = 0; each < 12; each++) {
        paused.add(reader.request("/deskfarm/large"));
        assertThat(paused.getLast().getResponseCode()).isEqualTo(200);
      }
      assertThat(paused.getFirst().getInputStream())
          .hasBinaryContent(Files.readAllBytes(folder.resolve("large")));
    } finally {
      paused.forEach(HttpURLConnection::disconnect);
    }
  }

  @Test
  void everyListedKeyCanBeRead() throws Exception {
    farm.ok("put", write("in", "a\t1\n"), "/in");
    farm.ok(
        "stream",
        "--mapper=cat",
        "--reducer=cat",
        "--input=/in",
        "--output=/risk/out",
        "--incremental=/risk/state");

    assertThat(reader.keys("risk"))
        .isNotEmpty()
        .allSatisfy(
            key ->
                assertThat(reader.request("/deskfarm/" + key).getResponseCode())
                    .as(key)
                    .isEqualTo(200));
  }

  @Test
  void aFolderThatWasShownAndThenMovedIsNotJustEmpty() throws Exception {
    farm.ok("put", write("may", "a\n"), "/claims/inbox/may");
    String listing = "/deskfarm?delimiter=%2F&list-type=2&prefix=claims%2F";
    assertThat(reader.read(listing)).contains("claims/inbox/");

    farm.ok("mv", "/claims/inbox", "/claims/filed");

    assertThat(reader.request(listing + "inbox%2F").getResponseCode()).isEqualTo(412);
  }

  @Test
  void aNameThatAnOlderFileHasTakenIsModified() throws Exception {
    String seen = swapForAnOlderFile("rates");

    HttpURLConnection again = reader.request("/deskfarm-2/rates");
    again.setRequestProperty("If-Modified-Since", seen);

    assertThat(again.getResponseCode()).isEqualTo(200);
  }

  @Test
  void aNameThatAnotherFileOfTheSamePutHasTakenHasAnotherDate() throws Exception {
    write("pair/a", "1\n");
    write("pair/b", "2\n");
    farm.ok("put", "pair", "/pair");
    long seen = reader.request("/deskfarm-1/pair/a").getLastModified();
    Thread.sleep(1_100);

    farm.ok("rm", "/pair/a");
    farm.ok("mv", "/pair/b", "/pair/a");

    assertThat(reader.request("/deskfarm-2/pair/a").getLastModified())
        .as("the date by which a copy is kept")
        .isNotEqualTo(seen);
  }

  @Test
  void aWildcardOverFoldersIsWholeOrRefusedAfterOneIsReplaced() throws Exception {
    AnalystTools.assumeInstalled();
    write("day/part-0", "1\n");
    farm.ok("put", "day", "/days/may");
    farm.ok("put", "day", "/days/june");
    write(
        "count.py",
        """
        import s3fs
        try:
            print(len(s3fs.S3FileSystem().cat("deskfarm/days/*/part-*")))
        except (OSError, ValueError):
            print("refused")
        """);
    assertThat(AnalystTools.bash(folder, reader.variables(), "python count.py").out())
        .isEqualTo("2\n");

    write("day/part-0", "2\n");
    farm.ok("put", "--replace", "day", "/days/may");

    assertThat(
            AnalystTools.bash(folder, reader.variables(), "python count.py")
                .out()
                .replace("refused", "2"))
        .isEqualTo("2\n");
  }

  /** Returns the date that a reader saw before. */
  private String swapForAnOlderFile(String name) throws Exception {
    farm.ok("put", write(name, "older\n"), "/older");
    Thread.sleep(1_100);
    farm.ok("put", write(name, "newer\n"), "/" + name);
    String seen = reader.request("/deskfarm-1/" + name).getHeaderField("Last-Modified");
    Thread.sleep(1_100);
    farm.ok("rm", "/" + name);
    farm.ok("mv", "/older", "/" + name);
    return seen;
  }
}
