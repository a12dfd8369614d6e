package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Analysts' own tools on a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class AnalystsIT {
  private final Map<String, String> variables = new HashMap<>();
  private Path folder;
  private Farm farm;
  private Deskfarm gateway;

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    AnalystTools.assumeInstalled();
    folder = temporary;
    farm = Farm.start(folder, 3);
    gateway = farm.begin("gateway", "--json");
    Farm.eventually("the gateway is up", () -> gateway.out().endsWith("\n"));
    JsonObject line = JsonParser.parseString(gateway.out()).getAsJsonObject();
    variables.putAll(AnalystTools.installWheel(folder));
    variables.put("DESKFARM_PROFILE", farm.profile().toString());
    variables.put("AWS_ENDPOINT_URL", line.get("endpoint").getAsString());
    variables.put("AWS_ACCESS_KEY_ID", line.get("access_key").getAsString());
    variables.put("AWS_SECRET_ACCESS_KEY", line.get("secret_key").getAsString());
    variables.put("AWS_DEFAULT_REGION", "us-east-1");
    assertThat(line.get("bucket").getAsString()).isEqualTo("deskfarm");
  }

  @AfterAll
  void stop() throws Exception {
    if (gateway != null) {
      gateway.process.destroy();
    }
    if (farm != null) {
      farm.close();
    }
  }

  @Test
  void rcloneCopiesATreeOfOddNames() throws Exception {
    Path tree = Files.createDirectories(folder.resolve("tree/many")).resolveSibling("");
    var random = new Random(1);
    for (String name : List.of("a b", "a+b", "50%", "x&<y>", "[1]*", "q?=#", "~'(é)😀")) {
      byte[] bytes = new byte[random.nextInt(3_000_000)];
      random.nextBytes(bytes);
      Files.write(tree.resolve(name), bytes);
    }
    for (int file = 0; file < 1_100; file++) {
      Files.writeString(tree.resolve("many/" + file), "x".repeat(file % 3));
    }
    bash(
        """
        deskfarm put tree /tree --chunk-size 300000
        export RCLONE_CONFIG=/dev/null RCLONE_S3_ENDPOINT=$AWS_ENDPOINT_URL RCLONE_S3_ENV_AUTH=true
        export RCLONE_S3_PROVIDER=Other
        unset AWS_CA_BUNDLE
        rclone copy :s3:deskfarm/tree copy --multi-thread-cutoff 1M --multi-thread-chunk-size 1M
        diff -r tree copy
        rclone check --s3-list-version 2 --s3-list-url-encode true --fast-list tree :s3:deskfarm/tree
        """);
  }

  @Test
  void pandasPyarrowAndRReadFiles() throws Exception {
    bash("python \"$SCRIPTS/gateway.py\" files");
    bash(
        """
        Rscript -e 'library(arrow); s3 <- S3FileSystem$create(endpoint_override = Sys.getenv("AWS_ENDPOINT_URL"))
          stopifnot(sum(read_csv_arrow(s3$path("deskfarm/files/paid.csv"))$paid) == 45 * 20000)
          stopifnot(sum(read_parquet(s3$path("deskfarm/files/paid.parquet"))$paid) == 45 * 20000)'
        """);
  }

  @Test
  void theGatewayKeepsToTheProtocolAndOnlyReads() throws Exception {
    bash("python \"$SCRIPTS/gateway.py\" protocol");
  }

  @Test
  void readersNeverMixTwoVersions() throws Exception {
    bash("python \"$SCRIPTS/gateway.py\" versions");
  }

  @Test
  void aGlobLeavesOutNoReplacedFolder() throws Exception {
    bash("python \"$SCRIPTS/gateway.py\" days");
  }

  @Test
  void rcloneSyncFetchesAFileThatTookANameAndNoOther() throws Exception {
    bash(
        """
        mkdir pair
        echo 1 >pair/a; echo 2 >pair/b; echo 3 >pair/c
        deskfarm put pair /pair
        export RCLONE_CONFIG=/dev/null RCLONE_S3_ENDPOINT=$AWS_ENDPOINT_URL RCLONE_S3_ENV_AUTH=true
        export RCLONE_S3_PROVIDER=Other
        unset AWS_CA_BUNDLE
        rclone sync :s3:deskfarm-1/pair synced
        deskfarm rm /pair/a
        deskfarm mv /pair/b /pair/a
        echo 4 >marked; touch -r synced/c marked; mv marked synced/c
        rclone sync :s3:deskfarm-2/pair synced
        [ "$(cat synced/* | xargs)" = "2 4" ]
        """);
  }

  @Test
  void parquetGivesWhatTheSameRowsGiveAsCsv() throws Exception {
    bash(
        """
        deskfarm gen claims claims --size 8MB --seed 1
        python "$SCRIPTS/parquet.py"
        for form in claims parquet; do
          deskfarm put $form /$form --chunk-size 100000
          deskfarm run risk --input /$form --output /risk-$form --reducers 2 --report $form.json
          deskfarm cat /risk-$form | sort >risk-$form
          deskfarm stream --csv-columns loss_date,policy_id,paid_cents --mapper cat --reducers 0 \\
            --maps 40 --input /$form --output /some-$form
          deskfarm cat /some-$form | sort >some-$form
          deskfarm get /$form $form.csv --table
        done
        test -s risk-claims
        cmp risk-claims risk-parquet
        cmp some-claims some-parquet
        [ "$(deskfarm ls /some-parquet | grep -c part-)" -gt 10 ]
        python -c 'import pandas; assert pandas.read_csv("claims.csv").equals(pandas.read_csv("parquet.csv"))'
        deskfarm get /parquet back
        diff -r parquet back
        """);
  }

  @Test
  void theAnalystsPageWorksAsItIsWritten() throws Exception {
    Path root = Deskfarm.LAUNCHER.resolveSibling("");
    bash("cp -r '" + root + "/examples/streaming/triangle' .");

    assertThat(follow("docs/analysts.md", "triangle"))
        .contains("1200.50", "Northgate 3626.25", "capped: 3676.0");
    String corrected =
        "SELECT count(*), sum(paid_cents) FROM '/ann/claims' WHERE txn_id % 1000 = 0";
    assertThat(farm.ok("sql", corrected).out()).endsWith("\n177,0\n");
    Farm.eventually(
        "the erased rows have left the disks",
        () -> farm.run("table", "erasures", "/ann/claims").status() == 0);

    assertThat(farm.lines("/ann/years"))
        .containsExactly("2022,1950.75", "2023,2800.00", "2024,125.75");
    assertThat(Files.readAllLines(folder.resolve("triangle/brokers.csv")))
        .containsExactly("broker,paid", "\"Hale, Ward & Co\",1250.25", "Northgate,3626.25");
    assertThat(farm.lines("/ann/median")).containsExactly("625.125");
    assertThat(farm.lines("/ann/r")).containsExactly("4876.5");
    bash(
        "python -c \"import pandas; assert pandas.read_excel('triangle/triangle.xlsx')[2][0] =="
            + " 1950.75\"");
  }

  @Test
  void theCookbookGivesTheAnswersThatPlainPythonDoes() throws Exception {
    Path book = Files.createDirectory(folder.resolve("book"));
    Files.writeString(book.resolve("printed"), follow("docs/cookbook.md", "book"));

    bash("cd book; deskfarm gen claims original --size 10MB; python \"$SCRIPTS/cookbook.py\"");
    assertThat(bash("deskfarm trash list; deskfarm snapshot list").out())
        .doesNotContain("/book/claims");
  }

  /** Returns what the page prints. Each block runs by itself, with a time limit of its own. */
  private String follow(String page, String where) throws Exception {
    var printed = new StringBuilder();
    for (String block : commandsOf(page)) {
      printed.append(bash("cd " + where + "\n" + block).out());
    }
    return printed.toString();
  }

  /**
   * A page's blocks of shell, Python and R, as scripts. The cookbook's last two recipes take
   * minutes and download packages, so they need {@code -Dslow=true}.
   */
  private static List<String> commandsOf(String page) throws Exception {
    String text = Files.readString(Deskfarm.LAUNCHER.resolveSibling(page));
    return Pattern.compile("(?s)```(sh|python|r)\n(.*?)```")
        .matcher(Boolean.getBoolean("slow") ? text : text.replaceFirst("(?s)\n## A GLM .*", ""))
        .results()
        .map(
            block ->
                switch (block.group(1)) {
                  case "python" -> "python - <<'END'\n" + block.group(2) + "END\n";
                  case "r" -> "Rscript - <<'END'\n" + block.group(2) + "END\n";
                  default -> block.group(2);
                })
        .toList();
  }

  private Deskfarm.Result bash(String script) throws Exception {
    return AnalystTools.bash(folder, variables, script);
  }
}
