package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
  void everyClientGetsAnOutputWithItsHeaderAndAllItsRows() throws Exception {
    AnalystTools.assumeInstalled();
    commitRegions("/regions", 80);
    reader = new S3Reader(begin("gateway", "--json", "--bare-parts"));
    String script =
        """
        python - <<'END'
        import duckdb, pandas, polars, pyarrow.csv as csv, pyarrow.dataset as ds, pyarrow.fs, s3fs
        files = s3fs.S3FileSystem()
        parts = files.glob("deskfarm/regions/part-*")
        files.ls("deskfarm")
        url = "s3://deskfarm/.tables/regions.csv"
        duck = duckdb.connect(config={"autoinstall_known_extensions": False})
        duck.register_filesystem(files)
        store = pyarrow.fs.S3FileSystem(endpoint_override=files.s3.meta.endpoint_url)
        named = ds.CsvFileFormat(csv.ParseOptions(delimiter="\\t"), read_options=csv.ReadOptions(column_names=["region", "paid"]))
        for frame in (
            pandas.concat(pandas.read_table("s3://" + part, names=["region", "paid"]) for part in parts),
            pandas.read_csv(url),
            polars.scan_csv(url).collect().to_pandas(),
            ds.dataset("deskfarm/.tables/regions.csv", format="csv", filesystem=store).to_table().to_pandas(),
            ds.dataset("deskfarm/regions", format=named, filesystem=store).to_table().to_pandas(),
            duck.read_csv(url).df(),
        ):
            print(len(set(frame.region)), frame.paid.sum())
        END
        Rscript -e 'store <- arrow::S3FileSystem$create(endpoint_override = Sys.getenv("AWS_ENDPOINT_URL"))
          frame <- arrow::read_csv_arrow(store$path("deskfarm/.tables/regions.csv"))
          writeLines(paste(length(unique(frame$region)), sum(frame$paid)))'
        """;
    assertThat(AnalystTools.bash(folder, reader.variables(), script).out())
        .isEqualTo("80 3160\n".repeat(7));
  }

  @Test
  void noLibraryTakesAFirstRowForTheHeader() throws Exception {
    AnalystTools.assumeInstalled();
    commitRegions("/bare", 80);
    farm.ok("put", write("rows", "a,1\nb,2\n"), "/rows", "--columns=region,paid");
    String script =
        """
        python - <<'END'
        import os, pandas, polars, pyarrow.csv, pyarrow.dataset, pyarrow.fs
        store = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"])
        for read in (
            lambda: pandas.read_table("s3://deskfarm/bare/part-00000"),
            lambda: pandas.read_csv("s3://deskfarm/rows"),
            lambda: polars.scan_csv("s3://deskfarm/bare/part-00000").collect(),
            lambda: pyarrow.csv.read_csv(store.open_input_stream("deskfarm/bare/part-00000")),
            lambda: pyarrow.dataset.dataset("deskfarm/bare", format="csv", filesystem=store).to_table(),
        ):
            try:
                print(len(read()))
            except OSError as refusal:
                print("refused" if "--bare-parts" in str(refusal) else refusal)
        END
        rclone cat --s3-provider Other --s3-env-auth --s3-endpoint "$AWS_ENDPOINT_URL" :s3:deskfarm/bare | wc -l
        """;
    assertThat(AnalystTools.bash(folder, reader.variables(), script).out())
        .isEqualTo("refused\n".repeat(5) + "80\n");
  }

  @Test
  void aPlainOutputIsATableInAnyRangeWithoutBeingReadFirst() throws Exception {
    farm.ok("put", write("plain-a", "A,1\nB,2\n"), "/plain/");
    farm.ok("put", write("plain-b", "C,3\nD,4\n"), "/plain/");
    farm.ok(
        "stream",
        "--input=/plain",
        "--mapper=cat",
        "--reducer=cat",
        "--reducers=3",
        "--output=/plain.out",
        "--output-columns=id,paid");
    String key = "/deskfarm/.tables/plain.out.csv";
    String table = reader.read(key);
    assertThat(table)
        .startsWith("id,paid\n")
        .isEqualTo(farm.ok("cat", "/plain.out", "--table").out());
    assertThat(table.lines().skip(1)).containsExactlyInAnyOrder("A,1", "B,2", "C,3", "D,4");
    for (int from = 0; from < table.length(); from++) {
      int to = Math.min(table.length(), from + 7);
      HttpURLConnection range = reader.request(key);
      range.setRequestProperty("Range", "bytes=" + from + "-" + (to - 1));
      assertThat(range.getInputStream().readAllBytes())
          .asString()
          .isEqualTo(table.substring(from, to));
    }

    farm.ok(
        "put",
        write("edited", "\"E\tF\",5\n"),
        "/plain.out/part-00000",
        "--replace",
        "--keep-options");
    assertThat(reader.read("/deskfarm-2/.tables/plain.out.csv")).contains("E\tF,5\n");
  }

  @Test
  void accentsMayBeComposedEitherWay() throws Exception {
    farm.ok("put", write("paid.csv", "id,paid\nA,1\n"), "/caf\u00e9/");
    assertThat(reader.read("/deskfarm?list-type=2&prefix=cafe%CC%81%2F"))
        .contains("<Key>cafe\u0301/paid.csv</Key>");
    assertThat(reader.read("/deskfarm/cafe%CC%81/paid.csv")).isEqualTo("id,paid\nA,1\n");
  }

  @Test
  void whatATableLeavesOutIsNamed() throws Exception {
    farm.ok("put", write("x.csv", "id,paid\nA,1\n"), "/hiding/");
    farm.ok("put", write("y.csv", "id,paid\nB,2\n"), "/hiding/_late/");
    Deskfarm gateway = begin("gateway", "--json");
    assertThat(new S3Reader(gateway).read("/deskfarm/.tables/hiding.csv")).hasLineCount(2);
    assertThat(gateway.err()).contains("left out /hiding/_late");
  }

  @Test
  void aTableIsOfOneVersionOfItsFolder() throws Exception {
    commitRegions("/nightly", 1);
    assertThat(reader.read("/deskfarm/.tables/nightly.csv"))
        .isEqualTo("region,paid\n\"Ames, 0\",0\n");
    commitRegions("/nightly", 2);
    assertThat(reader.request("/deskfarm/.tables/nightly.csv").getResponseCode()).isEqualTo(412);
    assertThat(reader.read("/deskfarm-2/.tables/nightly.csv")).hasLineCount(3);
  }

  @Test
  void aTableThatHasGrownIsNotReadOnFromTheMiddle() throws Exception {
    farm.ok("put", write("b", "id;paid\nB;1.200\n"), "/growing/", "--decimal-mark=,");
    assertThat(reader.read("/deskfarm/.tables/growing.csv")).isEqualTo("id,paid\nB,1200\n");
    farm.ok("put", write("a", "id,paid\nA,1\n"), "/growing/");
    HttpURLConnection rest = reader.request("/deskfarm/.tables/growing.csv");
    rest.setRequestProperty("Range", "bytes=9-");
    assertThat(rest.getResponseCode()).isEqualTo(412);
    assertThat(reader.read("/deskfarm/.tables/growing.csv")).isEqualTo("id,paid\nA,1\nB,1200\n");
    farm.ok("put", write("c", "other,columns\nC,1\n"), "/growing/");
    assertThat(reader.request("/deskfarm/.tables/growing.csv").getResponseCode()).isEqualTo(400);
    assertThat(reader.request("/deskfarm/.tables/absent.csv").getResponseCode()).isEqualTo(404);
  }

  @Test
  void aLinkThatBotoPresignsWithThePrintedRegionIsServed() throws Exception {
    AnalystTools.assumeInstalled();
    farm.ok("put", write("linked", "rate\n"), "/linked");
    String script =
        """
        python - <<'END'
        import botocore.session, urllib.request
        client = botocore.session.Session().create_client("s3")
        link = client.generate_presigned_url("get_object", {"Bucket": "deskfarm", "Key": "linked"})
        print(urllib.request.urlopen(link).read().decode(), end="")
        END
        """;
    assertThat(AnalystTools.bash(folder, reader.variables(), script).out()).isEqualTo("rate\n");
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

  private static void commitRegions(String output, int rows) throws Exception {
    String lines =
        IntStream.range(0, rows)
            .mapToObj(row -> "Ames, " + row + "\t" + row + "\n")
            .collect(Collectors.joining());
    farm.ok("put", write("lines", lines), "/lines", "--replace");
    farm.ok(
        "stream",
        "--input=/lines",
        "--mapper=cat",
        "--reducers=3",
        "--output=" + output,
        "--output-columns=region,paid",
        "--replace");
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
