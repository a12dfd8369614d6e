package org.deskfarm.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.deskfarm.api.Job;

/** Builds a job's jar from source, as its author would. */
public final class JobJars {
  private JobJars() {}

  /** The source's public class is called Jobs. */
  public static Path build(Path parent, String source) throws Exception {
    Path folder = Files.createTempDirectory(parent, "jar-");
    Path file = Files.writeString(folder.resolve("Jobs.java"), source);
    File api = new File(Job.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String classes = folder.resolve("classes").toString();
    Path jar = folder.resolve("jobs.jar");
    tool("javac", "-nowarn", "-proc:none", "-cp", api.toString(), "-d", classes, file.toString());
    tool("jar", "cf", jar.toString(), "-C", classes, ".");
    return jar;
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
