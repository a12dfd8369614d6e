package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.core.env.Releases;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An office of real peers goes from this package to one of a later release, with another log
 * format.
 */
class SwitchIT {
  private static final String NOW = Releases.own().getVersion();
  private static final String NEXT = "99.0.0";
  private static final List<String> OTHERS = List.of("second", "third", "owned", "off");

  /**
   * Has the launcher take an empty start-up cache for made, since making four would take minutes.
   */
  private static final String SKIP_CACHE =
      "mkdir -p cache && wc -c <lib/deskfarm.jar >cache/jar && touch -r lib/deskfarm.jar"
          + " cache/jar && ln -sfn .. cache/home";

  @TempDir Path folder;

  @Test
  void oneCommandSwitchesAnOfficeThatIsAtWork() throws Exception {
    Path launcher = Rollout.install(folder);
    Path home = launcher.getParent().getParent();
    Rollout.shell(home.resolve("lib/.."), SKIP_CACHE);
    Rollout.shell(folder, "cp -al '%s' forgotten".formatted(home));
    Path forgotten = folder.resolve("forgotten/bin/deskfarm");
    buildNext(home);
    try (var office = new Rollout(launcher, Files.createDirectory(folder.resolve("office")))) {
      office.found("first");
      String token = office.invite("--seats", "--uses", 5);
      for (String name : OTHERS) {
        office.join(name, token, "--desktop").expect(0);
      }
      Rollout.shell(
          office.folder,
          "sed -i 's/^owner = none/owner_command = true\\n"
              + "owner_idle_seconds = 5/' owned/peer.properties");
      for (String name : OTHERS) {
        office.start(name);
      }
      office.join("lacking", token, "--desktop").expect(0);
      office.start("lacking", forgotten);
      office.awaitPresent(6);
      office.ok("gen", "claims", "claims", "--size", "2MB", "--seed", 3);
      office.ok("put", "claims", "/claims", "--chunk-size", "200KB");
      String claims = office.ok("cat", "/claims").out();
      assertThat(office.refused("admin", "switch", NEXT)).contains("most seats");

      // The launcher is the next release's from now on, and hands over to the office's.
      installNext(home);
      assertThat(office.ok("--version").out()).contains(NEXT);
      office.kill("third");
      office.start("third");
      awaitStatus(office, NEXT + " on 5 of 6 PCs, not on lacking");
      office.awaitPresent(6);
      assertThat(office.listed("version").values()).containsOnly(NOW);
      requireHandoverBeforeWork(office, launcher);
      office.kill("off");
      Path hold = Files.createFile(folder.resolve("hold"));
      Deskfarm job =
          office.begin(
              "stream",
              "--mapper",
              "cat",
              "--reducer",
              "sh -c 'while [ -e %s ]; do sleep 1; done; wc -l'".formatted(hold),
              "--reducers",
              1,
              "--input",
              "/claims",
              "--output",
              "/lines",
              "--json");
      Farm.eventually(
          "the maps are done",
          () ->
              office
                  .run("job", "status", 1, "--json")
                  .out()
                  .matches("(?s).*\"maps_done_seconds\": ?[0-9.]*[1-9].*"));
      Deskfarm query =
          office.begin("sql", "--after", 1, "SELECT count(*) > 0 AS found FROM '/claims'");
      Farm.eventually("the query waits", () -> query.err().contains("waiting for job 1"));
      awaitStatus(office, "missing seats  none");
      assertThat(office.refused("admin", "switch", NEXT)).contains("lacking", "--force");

      office.ok("admin", "switch", NEXT, "--force");

      Files.delete(hold);
      assertThat(job.await().expect(0).number("finished_maps_rerun")).isPositive();
      assertThat(office.ok("cat", "/lines").out().strip()).isEqualTo("" + claims.lines().count());
      assertThat(query.await().expect(0).out().lines()).containsExactly("found", "true");
      awaitStatus(office, "4 present, 2 away");
      assertThat(office.ok("status").out()).contains("lacking (" + NOW + ")", "off (" + NOW + ")");
      assertThat(office.beginFrom(forgotten, "ls", "/").await().expect(1).err())
          .contains("the office runs deskfarm " + NEXT);
      assertThat(office.ok("admin", "changes").out()).contains("switch to release " + NEXT);

      office.start("off");
      installNext(folder.resolve("forgotten"));
      awaitStatus(office, "6 present");
      assertThat(office.listed("version").values()).containsOnly(NEXT);
      assertThat(office.ok("cat", "/claims").out()).isEqualTo(claims);
      assertThat(office.ok("fsck", "--json").number("corrupt")).isZero();
    }
  }

  /** Neither a pipe's reader nor a server can be handed over once its work has failed. */
  private static void requireHandoverBeforeWork(Rollout office, Path launcher) throws Exception {
    String piped =
        "echo 10.2.3.0/24,2,2c | '%s' admin policy --subnets /dev/stdin".formatted(launcher);
    office.beginFrom(Path.of("sh"), "-c", piped).await().expect(0);
    assertThat(office.ok("admin", "policy").out()).contains("10.2.3.0/24");

    Deskfarm dashboard = office.begin("dashboard");
    try {
      Farm.eventually("a link", () -> dashboard.out().endsWith("\n"));
      try (InputStream page =
          URI.create(dashboard.out().strip() + "metrics").toURL().openStream()) {
        assertThat(page).asString(UTF_8).contains("deskfarm_quorum");
      }
    } finally {
      dashboard.process.destroyForcibly().waitFor();
    }
  }

  private static void awaitStatus(Rollout office, String words) throws Exception {
    Farm.eventually(
        words, () -> office.ok("status").out().replaceAll(" {2,}", "  ").contains(words));
  }

  /** Packs this release again, with its two numbers changed. */
  private void buildNext(Path home) throws Exception {
    String source =
        Files.readString(
            Deskfarm.LAUNCHER.resolveSibling(
                "core/src/main/java/org/deskfarm/core/env/Releases.java"));
    Files.writeString(
        folder.resolve("Releases.java"),
        source.replace(NOW, NEXT).replace("LOG_FORMAT = ", "LOG_FORMAT = 1 + "));
    Rollout.shell(
        folder,
        """
        set -e; jdk='%s/bin'; release=releases/%s; jar=next/$release/lib/deskfarm.jar
        mkdir -p next/releases && cp -a '%s/releases/%s' next/$release
        "$jdk/javac" -cp $jar -d classes Releases.java && "$jdk/jar" uf $jar -C classes org
        (cd next/$release && LC_ALL=C find bin lib runtime -type f -exec wc -c {} + >sizes && %s)
        mv next/$release/installed mark && tar cf next.tar next && mv mark next/$release/installed
        ln -s $release/bin $release/lib $release/runtime next
        tar rf next.tar next/$release/installed next/bin next/lib next/runtime && rm -r next
        """
            .formatted(System.getProperty("java.home"), NEXT, home, NOW, SKIP_CACHE));
  }

  private void installNext(Path home) throws Exception {
    Rollout.shell(folder, "tar xf next.tar -C '%s' --strip-components 1".formatted(home));
  }
}
