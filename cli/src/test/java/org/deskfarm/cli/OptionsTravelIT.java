package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Whatever copies, replaces, fetches or ships a file keeps how it is read, or says that it doesn't.
 */
final class OptionsTravelIT extends OnOneFarm {
  private static final String GERMAN = "policy;paid\nP1;1.200\n";
  private static final String PLAIN = "policy,paid\nP1,1200\n";
  private static final String MARK = "--decimal-mark=,";

  @Test
  void aReplacementMustSayWhatBecomesOfTheOptions() throws Exception {
    farm.ok("put", write("old", "policy;paid\nP1;1\n"), "/sch\u00e4den", MARK, "--skip-prefix=#");
    write("new", GERMAN);
    assertThat(farm.refused("put", "new", "/scha\u0308den", "--replace"))
        .contains("--skip-prefix '#' --decimal-mark ,", "--keep-options", "--drop-options");
    assertThat(bash("deskfarm put - /sch\u00e4den --replace --skip-prefix=X <new").expect(1).err())
        .contains("with --skip-prefix '#' --decimal-mark ,");
    assertThat(farm.refused("put", "new", "/sch\u00e4den", "--replace", "--skip-prefix=#"))
        .contains("with --decimal-mark ,");
    farm.ok("put", "new", "/sch\u00e4den", "--replace", "--keep-options");
    assertThat(table("/sch\u00e4den")).isEqualTo(PLAIN);
    farm.ok("put", "new", "/sch\u00e4den", "--replace", "--drop-options");
    assertThat(table("/sch\u00e4den")).contains("P1,1.200");
    farm.ok("trash", "restore", "/sch\u00e4den", "/restored");
    farm.ok("mv", "/restored", "/moved");
    assertThat(table("/moved")).isEqualTo(PLAIN);
  }

  @Test
  void eachFileOfAReplacedFolderKeepsItsOwn() throws Exception {
    farm.ok("put", write("both/berlin", GERMAN), "/both/", MARK);
    write("both/bonn", GERMAN);
    farm.ok("put", "both", "/both", "--replace", "--keep-options");
    farm.ok("put", write("both/boston", "policy;paid\nP1;1,200\n"), "/both/", "--decimal-mark=.");
    write("both/berlin", GERMAN + "P2;2.000\n");
    farm.ok("put", "both", "/both", "--replace", "--keep-options");
    assertThat(table("/both")).isEqualTo(PLAIN + "P2,2000\nP1,1200\nP1,1200\n");
    write("both/basel", GERMAN);
    assertThat(farm.refused("put", "both", "/both", "--replace", "--keep-options"))
        .contains("basel is new");
  }

  @Test
  void theJavaClientDoesTheSame() throws Exception {
    farm.ok("put", write("java", "policy;paid\n"), "/java", MARK);
    Path corrected = write("java", GERMAN);
    var table = new ByteArrayOutputStream();
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      assertThatThrownBy(() -> client.replace(corrected, "/java"))
          .hasMessageContaining("--decimal-mark");
      client.replace(corrected, "/java", true);
      client.readTable("/java", table);
    }
    assertThat(table.toString(UTF_8)).isEqualTo(PLAIN);
  }

  private static boolean takesAttributes(Path file) throws IOException {
    try {
      Files.setAttribute(file, "user:probe", new byte[1]);
      return true;
    } catch (FileSystemException | UnsupportedOperationException _) {
      return false;
    }
  }

  @Test
  void aFetchedFolderIsPutAgainWithItsOptions() throws Exception {
    assumeTrue(takesAttributes(write("probe", "")), "this file system has extended attributes");
    farm.ok("put", write("a", GERMAN), "/office/in/", MARK);
    farm.ok(
        "stream",
        "--input=/office/in",
        "--csv",
        "--mapper=cat",
        "--output=/office/out",
        "--output-columns=policy,paid");
    assertThat(farm.ok("get", "/office", "backup").err()).contains("--decimal-mark ,");
    farm.ok("put", "backup", "/again");
    assertThat(table("/again/in")).isEqualTo(PLAIN);
    assertThat(table("/again/out")).isEqualTo(PLAIN);
    write("backup/in/a", "policy,paid\nP1,1.125\nP2,1\n");
    assertThat(farm.refused("put", "backup", "/edited"))
        .contains("was fetched with --decimal-mark");
  }

  @Test
  void aCopyThatCannotKeepThemSaysSo() throws Exception {
    farm.ok("put", write("piped", GERMAN), "/piped", MARK);
    assertThat(farm.ok("cat", "/piped").err()).contains("--decimal-mark ,", "doesn't keep");
    assertThat(farm.ok("get", "/piped", "merged", "--merge").err()).contains("doesn't keep");
  }

  @Test
  void aTableIsShippedInTheFormThatIsAskedFor() throws Exception {
    farm.ok("put", write("one", "x\n"), "/one");
    farm.ok("put", write("rates", GERMAN), "/rates", MARK);
    String job =
        "deskfarm stream --input /one --mapper 'cat rates' --reducers 0 --output /shipped --replace"
            + " -D stream.output.plain=true --files ";
    assertThat(bash(job + "store:/rates").expect(1).err()).contains("table:/rates", "bytes:/rates");
    bash(job + "table:/rates").expect(0);
    assertThat(farm.ok("cat", "/shipped").out()).isEqualTo(PLAIN);
    bash(job + "bytes:/rates").expect(0);
    assertThat(farm.ok("cat", "/shipped").out()).isEqualTo(GERMAN);
  }

  private static String table(String remote) throws Exception {
    return farm.ok("cat", "--table", remote).out();
  }
}
