package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An office's life, from the release package alone, outside the checkout. */
class PackageIT {
  private static final String LENGTHS =
      """
      import org.deskfarm.api.*;

      public final class Lengths extends LineJob {
        private final LongField length = groupBy().longField();

        public void map(Line line, Emitter out) {
          out.set(length, line.text().toString().length()).emit();
        }

        public void reduce(Group group, Output out) {
          while (group.next()) out.append(group.get(length)).endLine();
        }
      }
      """;

  @TempDir static Path folder;
  private static Path home;

  @BeforeAll
  static void install() throws Exception {
    Path root = Deskfarm.LAUNCHER.getParent();
    String version = System.getProperty("deskfarm.version");
    if (Boolean.getBoolean("quick")) {
      shell(folder, "'%s/packaging/assemble' %s".formatted(root, version));
    }
    Path opt = Files.createDirectories(folder.resolve("Program Files"));
    shell(opt, "tar xzf '%s'/target/deskfarm-%s-*.tar.gz".formatted(root, version));
    home = opt.resolve("deskfarm-" + version);
    Files.createSymbolicLink(folder.resolve("deskfarm"), home.resolve("bin/deskfarm"));
  }

  @Test
  void anOfficeIsFoundedJoinedUsedAndShrunk() throws Exception {
    try (var office =
        new Rollout(folder.resolve("deskfarm"), Files.createDirectory(folder.resolve("office")))) {
      office.found("first");
      assertThat(home.resolve("cache/cache.aot")).exists();
      String token = office.invite("--uses", 5);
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

      office.ok(
          ann,
          "run",
          "--jar",
          outsideJob(),
          "--class",
          "Lengths",
          "--input",
          "/risk",
          "--output",
          "/lengths");
      assertThat(office.ok(ann, "cat", "/lengths").out().lines().sorted())
          .isEqualTo(expected.stream().map(line -> "" + line.length()).sorted().toList());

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
      token = office.invite();
      office.add("first", token, "--desktop");
      office.awaitPresent(5);
      assertThat(office.join("sixth", token, "--desktop").expect(1).err()).contains("used up");
    }
  }

  /** Compiled against the package's API jar and nothing else. */
  private static Path outsideJob() throws Exception {
    Path project = Files.createDirectory(folder.resolve("project"));
    Files.writeString(project.resolve("Lengths.java"), LENGTHS);
    String tools = System.getProperty("java.home") + "/bin/";
    shell(
        project,
        "%sjavac -cp '%s/api/*' Lengths.java && %sjar cf job.jar *.class"
            .formatted(tools, home, tools));
    return project.resolve("job.jar");
  }

  private static void shell(Path where, String command) throws Exception {
    new Deskfarm(Path.of("/bin/sh"), where, Map.of(), "-c", command).await().expect(0);
  }
}
