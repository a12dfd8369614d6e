package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.s3.S3Folder;
import org.deskfarm.format.wire.Manifest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** {@code deskfarm sync} from MinIO, which pyarrow fills. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class SyncFromS3IT {
  private static final String KEY = "tester";
  private static final String SECRET = "only/for+tests";

  private Path folder;
  private Farm farm;
  private Deskfarm server;
  private int port;

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    AnalystTools.assumeInstalled();
    Path minio = TestServers.program("minio");
    folder = temporary;
    farm = Farm.start(folder, 3);
    port = ReservedPorts.on("127.0.0.1");
    var settings =
        Map.of(
            "MINIO_ROOT_USER",
            KEY,
            "MINIO_ROOT_PASSWORD",
            SECRET,
            "MINIO_UPDATE",
            "off",
            "MINIO_BROWSER",
            "off",
            "GOMAXPROCS",
            "2",
            "HOME",
            folder.toString());
    server =
        new Deskfarm(minio, folder, settings, "server", "--address", "127.0.0.1:" + port, "minio");
    Farm.eventually("MinIO is up", () -> (server.out() + server.err()).contains("API: http"));
    python("s3.create_dir('claims')");
  }

  @AfterAll
  void stop() throws Exception {
    if (server != null) {
      server.process.destroyForcibly().waitFor();
    }
    if (farm != null) {
      farm.close();
    }
  }

  @Test
  void mirrorsAPrefixOfOddNamesOverSeveralPages() throws Exception {
    python(
        """
        for name in ['a b', 'a+b', '50%', 'x&<y>', '[1]*', 'q?=#', '~(\\u00e9)\\U0001f600', 'gone']:
            put('tree/' + name, name.encode() * 50_000)
        for number in range(1_050):
            put(f'tree/many/{number}', b'x' * (number % 3))
        put('tree-2/other', b'not under the prefix')
        """);
    assertThat(sync(port, "tree").expect(0).err()).contains("stored 1,058 files");
    assertThat(sync(port, "tree").expect(0).err()).contains("stored 0 files");

    python(
        """
        put('tree/many/1', b'y')
        s3.delete_file('claims/tree/gone')
        os.remove('tree/gone')
        """);
    assertThat(sync(port, "tree").expect(0).err())
        .contains("stored 1 file,", "1 file moved to the trash");
    assertSame("tree");
  }

  @Test
  void parquetIsCutAndJudgedByItsFooter() throws Exception {
    python(
        """
        import pyarrow.parquet
        table = pyarrow.table({'n': range(300_000)})
        pyarrow.parquet.write_table(table, 'claims/table/a.parquet', filesystem=s3, row_group_size=50_000)
        """);
    sync(port, "table").expect(0);

    assertThat(farm.ok("sql", "SELECT sum(n) FROM '/table'").out()).contains("44999850000");
    try (Cluster client = farm.connect()) {
      Manifest stored = client.names().open("/table").getFiles(0).getManifest();
      assertThat(stored.getTailOffset()).isPositive();
      assertThat(stored.getSummary().getRows()).isEqualTo(300_000);
    }
  }

  @Test
  void anObjectThatIsCutShortIsResumedOrElseNotStored() throws Exception {
    python("put('cut/large', random.randbytes(12_000_000))");
    var connections = new AtomicInteger();
    try (var dying =
        new CuttingProxy(port, () -> connections.incrementAndGet() <= 2 ? 3_000_000 : 0)) {
      assertThat(sync(dying.port(), "cut").expect(1).err())
          .contains("s3://claims/cut/large", "1 file failed");
    }
    farm.refused("ls", "/cut");

    try (var flaky = new CuttingProxy(port, () -> 1_000_000)) {
      assertThat(sync(flaky.port(), "cut").expect(0).err()).contains("had already arrived");
    }
    assertSame("cut");
  }

  @Test
  void anObjectThatIsReplacedAfterTheListingIsNotRead() throws Exception {
    python("put('replaced/a', b'old')");
    var listed = new S3Folder("s3://claims/replaced", variables(port, SECRET)).list().files;
    python("put('replaced/a', b'new')");

    assertThatThrownBy(() -> listed.getFirst().open().readAllBytes())
        .hasMessageContaining("changed while");
  }

  @Test
  void aWrongKeyOrPrefixIsNamed() throws Exception {
    assertThat(sync(port, "misspelt").expect(1).err())
        .contains("no objects under s3://claims/misspelt/");
    assertThat(
            new Deskfarm(folder, variables(port, "wrong"), "sync", "s3://claims", "/x")
                .await()
                .expect(1)
                .err())
        .contains("403", "signature");
    assertThat(
            new Deskfarm(folder, variables(port, ""), "sync", "s3://claims", "/x")
                .await()
                .expect(2)
                .err())
        .contains("AWS_SECRET_ACCESS_KEY");
  }

  private Deskfarm.Result sync(int through, String name) throws Exception {
    return new Deskfarm(
            folder,
            variables(through, SECRET),
            "sync",
            "s3://claims/" + name,
            "/" + name,
            "--delete",
            "--settle",
            "0s",
            "--chunk-size",
            "500kB")
        .await();
  }

  private Map<String, String> variables(int through, String secret) {
    return Map.of(
        "DESKFARM_PROFILE",
        farm.profile().toString(),
        "AWS_ENDPOINT_URL_S3",
        "http://127.0.0.1:" + through,
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        secret,
        "AWS_SESSION_TOKEN",
        "");
  }

  private void assertSame(String name) throws Exception {
    farm.ok("get", "/" + name, name + ".copy");
    assertThat(Samples.contents(folder.resolve(name + ".copy")))
        .isEqualTo(Samples.contents(folder.resolve(name)));
  }

  /** Its {@code put} writes an object, and the same to a local file. */
  private void python(String script) throws Exception {
    String start =
        """
        import os, pathlib, random, pyarrow, pyarrow.fs
        random.seed(1)
        s3 = pyarrow.fs.S3FileSystem(access_key='%s', secret_key='%s', region='us-east-1',
                                     endpoint_override='http://127.0.0.1:%d', allow_bucket_creation=True,
                                     allow_delayed_open=True, connect_timeout=120, request_timeout=120)
        def put(key, data):
            os.makedirs(os.path.dirname(key), exist_ok=True)
            pathlib.Path(key).write_bytes(data)
            with s3.open_output_stream('claims/' + key) as out:
                out.write(data)
        """
            .formatted(KEY, SECRET, port);
    AnalystTools.bash(folder, Map.of("SCRIPT", start + script), "python -X utf8 -c \"$SCRIPT\"");
  }
}
