package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.cli.Rollout.shell;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.deskfarm.peer.release.Installation;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An office's life, from the release package alone, outside the checkout. */
class PackageIT {
  /** Gson is in deskfarm's jar, and so on the test's class path, but no task has it. */
  private static final String BORROWER =
      """
      package example;

      import static org.junit.jupiter.api.Assertions.*;

      import org.deskfarm.api.*;

      public class BorrowerTest {
        public static final class Borrower extends LineJob {
          public void map(Line line, Emitter out) {
            new com.google.gson.JsonObject().size();
          }
        }

        @org.junit.jupiter.api.Test
        void deskfarmLendsNoLibrary() {
          var job = org.deskfarm.engine.job.LocalJob.of(Borrower.class).input("a", "line");
          String why = assertThrows(Exception.class, job::run).getMessage();
          assertTrue(why.contains("gson"), why);
        }
      }
      """;

  @TempDir static Path folder;
  private static Path home;

  @BeforeAll
  static void install() throws Exception {
    home = Rollout.install(folder).getParent().getParent();
    Files.createSymbolicLink(folder.resolve("deskfarm"), home.resolve("bin/deskfarm"));
  }

  @Test
  void anOfficeIsFoundedJoinedUsedAndShrunk() throws Exception {
    try (var office =
        new Rollout(folder.resolve("deskfarm"), Files.createDirectory(folder.resolve("office")))) {
      office.found("first");
      assertThat(home.resolve("lib/../cache/cache.aot")).exists();
      assertThat(home.resolve("lib/../cache/peer.aot")).exists();
      assertThat(home.resolve("lib/../cache/worker.aot")).exists();
      assertThat(home.resolve("lib/../cache/leader.classes")).content().contains(".Dealer\n");
      Farm.eventually(
          "its seat is warm", () -> office.process("first").err().contains("the leader's code"));
      String token = office.invite("--seats", "--uses", 5);
      for (String name : List.of("second", "third", "fourth")) {
        office.add(name, token, "--desktop");
      }
      office.add("laptop", token, "--laptop");
      office.awaitPresent(5);
      assertThat(office.listed("seat")).containsEntry("laptop", "never");
      assertThat(office.listed("version").values())
          .containsOnly(System.getProperty("deskfarm.version"));

      office.ok("user", "add", "ann");
      String ann = "--profile=ann.profile";
      office.ok("gen", "claims", "claims", "--size", "30MB", "--seed", 3);
      office.ok(ann, "put", "claims", "/claims", "--chunk-size", "1MB");
      Deskfarm job = office.begin(ann, "run", "risk", "--input", "/claims", "--output", "/risk");
      office.kill("laptop");
      job.await().expect(0);
      List<String> expected = RiskOracle.answer(office.folder.resolve("claims"));
      assertThat(office.ok(ann, "cat", "/risk").out().lines().sorted()).isEqualTo(expected);
      office.start("laptop");
      office.awaitPresent(5);
      assertThat(office.ok("df", "--json").number("used_bytes")).isPositive();

      assertThat(
              office
                  .ok(
                      ann,
                      "sql",
                      "SELECT count(DISTINCT (policy_id, year(loss_date))) AS n FROM '/claims'",
                      "--maps=3")
                  .out())
          .isEqualTo("n\n" + expected.size() + "\n");

      Path jar = outsideJob();
      office.ok(
          ann,
          "run",
          "--jar",
          jar,
          "--class",
          "example.Lengths",
          "--input",
          "/risk",
          "--output",
          "/lengths");
      assertThat(office.ok(ann, "cat", "/lengths").out().lines().sorted())
          .isEqualTo(expected.stream().map(line -> "" + line.length()).sorted().toList());

      Files.writeString(office.folder.resolve("lines.txt"), "four\nab\n");
      Object[] client = {
        "-cp",
        home.resolve("lib/deskfarm.jar") + ":" + jar,
        "example.Submit",
        "ann.profile",
        jar,
        "lines.txt"
      };
      var submit = new Deskfarm(home.resolve("runtime/bin/java"), office.folder, Map.of(), client);
      assertThat(submit.await().expect(0).out().lines()).containsExactly("2", "4");

      // The founder is nobody special.
      assertThat(office.ok("peer", "drain", "first").out()).contains("safe to wipe");
      assertThat(office.process("first").await().expect(4).err()).contains("revoked");
      shell(office.folder, "rm -r first");
      office.awaitPresent(4);
      assertThat(office.ok("fsck", "--json").number("under_replicated")).isZero();
      assertThat(office.ok(ann, "cat", "/risk").out().lines().sorted()).isEqualTo(expected);

      assertThat(office.refused("peer", "run", "--folder", "first")).contains("peer join");
      assertThat(office.refused(office.withPlace("first", "cluster", "init", "admin")))
          .contains("has been founded");
      // The first token names only the founder.
      token = office.invite("--seats");
      office.add("first", token, "--desktop");
      office.awaitPresent(5);
      assertThat(office.join("sixth", token, "--desktop").expect(1).err()).contains("used up");
    }
  }

  @Test
  void aReleaseThatIsCutShortSaysSoAndLetsAWholeOneRun(@TempDir Path own) throws Exception {
    Path releases = Files.createDirectory(own.resolve("releases"));
    String version = System.getProperty("deskfarm.version");
    shell(
        releases,
        """
        set -e; ln -s '%s/releases/%s' . && cp -Rs "$PWD/%2$s/" 99.0.0 && cd 99.0.0
        cp --remove-destination ../%2$s/bin/deskfarm bin && rm lib/examples.jar && : >lib/examples.jar
        rm -rf cache && mkdir cache && ln -s .. cache/home
        """
            .formatted(home, version));
    Path launcher = releases.resolve("99.0.0/bin/deskfarm");

    assertThat(new Installation(releases).has(version)).isTrue();
    assertThat(new Installation(releases).has("99.0.0")).isFalse();
    assertThat(new Deskfarm(launcher, releases, Map.of(), "--version").await().expect(1).err())
        .contains("is not whole");
    assertThat(new Deskfarm(launcher, releases, Map.of(), "--help").await().expect(0).out())
        .contains("Usage");

    shell(
        releases,
        """
        mkdir -p 98.0.0/bin && cd 98.0.0 && touch installed
        printf '#!/bin/sh\\nexec %s "$@"\\n' >bin/deskfarm && chmod +x bin/deskfarm
        """
            .formatted(launcher));
    assertThat(new Deskfarm(launcher, releases, Map.of(), "ls").await().expect(1).err())
        .as("when the whole one hands back")
        .contains("is not whole");
  }

  /** Builds and tests the package's example project, and compiles its job on the API alone. */
  private static Path outsideJob() throws Exception {
    assertThat(home.resolve("api/javadoc/org/deskfarm/api/Row.html")).exists();
    assertThat(home.resolve("examples/java/org/deskfarm/examples/RiskJob.java")).exists();
    assertThat(home.resolve("python")).isDirectoryContaining("glob:**/deskfarm-*-py3-none-any.whl");
    Path project = home.resolve("examples/project");
    Files.writeString(project.resolve("src/test/java/example/BorrowerTest.java"), BORROWER);
    String jdk = System.getProperty("java.home");
    shell(
        project, "JAVA_HOME='%s' mvn -q -B '-Ddeskfarm.home=%s' package >&2".formatted(jdk, home));
    assertThat(project.resolve("target/surefire-reports/example.BorrowerTest.txt")).exists();
    shell(
        project,
        "%s/bin/javac -cp '%s/api/*' -d target/api-only src/main/java/example/Lengths.java"
            .formatted(jdk, home));
    return project.resolve("target/job.jar");
  }
}
