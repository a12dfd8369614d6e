package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A reader of the gateway gets all of one version of a table, or an error. */
final class GatewayWholenessIT extends InOwnFolders {
  private static final String ROW = "policy,premium\nP1,640\n";
  private static final Pattern TOKEN = Pattern.compile("<NextContinuationToken>([^<]*)<");

  @Test
  void aDayThatIsSyncedBetweenTwoReadsIsNotMixed() throws Exception {
    String hail = "policy,premium\nP3,210\n";
    file("export/2023-03-01/fire.csv", ROW + "P2,85\n");
    file("export/2023-03-01/hail.csv", hail);
    sync();
    var reader = new S3Reader(begin("gateway", "--json"));
    assertThat(pagesFrom(reader, "")).contains("fire.csv", "hail.csv");
    String day = "/deskfarm/" + own + "/t/2023-03-01/";
    assertThat(reader.read(day + "fire.csv")).contains("P2");
    file("export/2023-03-01/fire.csv", ROW);
    file("export/2023-03-01/hail.csv", hail + "P2,85\n");
    sync();
    rightOrRefused("^412", () -> assertThat(read(reader, day + "hail.csv")).isEqualTo(hail));
  }

  @Test
  void twoSnapshotsOfOneNameAreNotMixed() throws Exception {
    put("book/claims/all.csv", ROW);
    put("book/reserves/all.csv", ROW);
    run("snapshot", "create", "~/book", "last");
    var reader = new S3Reader(begin("gateway", "--json"));
    String last = "/deskfarm/" + own + "/book%40last/";
    assertThat(read(reader, last + "claims/all.csv")).isEqualTo(ROW);
    assertThat(read(reader, "/deskfarm?list-type=2&prefix=" + own + "%2Fbook%40last%2F"))
        .contains("reserves/all.csv");
    put("book/reserves/more.csv", ROW);
    assertThat(read(reader, last + "reserves/all.csv")).isEqualTo(ROW);

    run("snapshot", "remove", "~/book", "last");
    run("snapshot", "create", "~/book", "last");

    assertThatThrownBy(() -> read(reader, last + "reserves/more.csv"))
        .hasMessageStartingWith("412");
  }

  @Test
  void aListingHasAllOfANewDayOrNone() throws Exception {
    syncDay("2023-03-01");
    syncDay("2023-03-02");
    var reader = new S3Reader(begin("gateway", "--json"));
    Matcher next = TOKEN.matcher(page(reader, ""));
    assertThat(next.find()).isTrue();
    syncDay("2023-03-03");
    rightOrRefused(
        "^412",
        () -> {
          Matcher keys =
              Pattern.compile("2023-03-03.csv</Key>").matcher(pagesFrom(reader, next.group(1)));
          assertThat(keys.results().count()).as("the new day's files").isIn(0L, 2L);
        });
  }

  @Test
  void soHasOneThatTheGatewayMustTakeUpAgain() throws Exception {
    syncDay("2023-03-02");
    var reader = new S3Reader(begin("gateway", "--json"));
    Matcher next = TOKEN.matcher(page(reader, ""));
    assertThat(next.find()).isTrue();
    // The gateway forgets this place now, as it would after a minute.
    page(reader, next.group(1));
    syncDay("2023-03-01");

    rightOrRefused(
        "^412",
        () -> {
          Matcher keys =
              Pattern.compile("2023-03-01.csv</Key>").matcher(pagesFrom(reader, next.group(1)));
          assertThat(keys.results().count()).as("the new day's files").isIn(0L, 2L);
        });
  }

  @Test
  void aClosedFileIsNotListedAsEmpty() throws Exception {
    S3Reader reader = colleagueShutOutOf("hull/policies.csv");
    rightOrRefused(
        "^4.*hull",
        () ->
            assertThat(pagesFrom(reader, ""))
                .contains("hull/policies.csv")
                .doesNotContain("<Size>0<"));
  }

  @Test
  void aWildcardDoesNotPassOverAClosedFolder() throws Exception {
    AnalystTools.assumeInstalled();
    S3Reader reader = colleagueShutOutOf("hull");
    String script =
        """
        python - <<'END'
        import os, s3fs
        store = s3fs.S3FileSystem(endpoint_url=os.environ["AWS_ENDPOINT_URL"])
        try:
            print(len([store.cat(name) for name in store.glob("deskfarm/%s/t/*/*.csv")]), "files")
        except (OSError, ValueError) as error:
            print("refused:", error)
        END
        """
            .formatted(own);
    assertThat(AnalystTools.bash(folder, reader.variables(), script).out())
        .startsWith("refused:")
        .contains("hull");
  }

  /** The gateway of a user who may read the rest of a table of three branches. */
  private S3Reader colleagueShutOutOf(String closed) throws Exception {
    Path colleague = addColleague();
    for (String branch : List.of("bath", "hull", "york")) {
      put("t/" + branch + "/policies.csv", ROW);
    }
    run("share", "~/t", "--with", own);
    run("unshare", "~/t/" + closed, "--with", own);
    return new S3Reader(begin("--profile=" + colleague, "gateway", "--json"));
  }

  private void syncDay(String day) throws IOException {
    file("export/bath/" + day + ".csv", ROW);
    file("export/hull/" + day + ".csv", ROW);
    sync();
  }

  private void sync() {
    run("sync", local("export"), "~/t", "--settle=0s");
  }

  private String pagesFrom(S3Reader reader, String token) throws Exception {
    String page = page(reader, token);
    Matcher next = TOKEN.matcher(page);
    return next.find() ? page + pagesFrom(reader, next.group(1)) : page;
  }

  /** One key of the table's listing. The first has no token. */
  private String page(S3Reader reader, String token) throws Exception {
    String after =
        token.isEmpty() ? "" : "continuation-token=" + URLEncoder.encode(token, UTF_8) + "&";
    return read(reader, "/deskfarm?" + after + "list-type=2&max-keys=1&prefix=" + own + "%2Ft%2F");
  }

  /** A refusal begins with its status. */
  private static String read(S3Reader reader, String target) throws Exception {
    HttpURLConnection request = reader.request(target);
    int status = request.getResponseCode();
    try (var body = status == 200 ? request.getInputStream() : request.getErrorStream()) {
      String text = new String(body.readAllBytes(), UTF_8);
      if (status != 200) {
        throw new Refusal(status + " " + text.replace('\n', ' '));
      }
      return text;
    }
  }
}
