package org.deskfarm.engine.isolation;

import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import org.deskfarm.engine.process.ClassPath;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.StandardEnvironment;
import org.deskfarm.engine.process.WorkerCache;

/** The surroundings that a job's code finds: the same on every PC, however its owner set it up. */
public final class TaskJvm {
  private TaskJvm() {}

  /** Where a JVM's job code works. The rest of the JVM's folder is the engine's. */
  public static Path workingFolder(Path folder) {
    return folder.resolve("work");
  }

  /** A JVM that starts in the {@link #workingFolder}, with its two outputs joined. */
  public static ProcessBuilder of(Path folder, List<String> tuning, Class<?> main) {
    Path working = workingFolder(folder);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(tuning);
    command.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:-OmitStackTraceInFastThrow",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Duser.language=en",
            "-Duser.country=US",
            "-Duser.timezone=UTC",
            "-Djava.awt.headless=true",
            // A killed JVM leaves its temporary files, but its folder is deleted.
            "-Djava.io.tmpdir=" + working,
            "-DZstdTempFolder=" + folder,
            "-Dorg.xerial.snappy.tempdir=" + folder,
            "-Dorg.conscrypt.native.workdir=" + folder));
    command.addAll(Platform.CURRENT.jvmFlags());
    command.addAll(WorkerCache.options());
    command.addAll(List.of("-cp", ClassPath.absolute(), main.getName()));
    var builder = new ProcessBuilder(command).directory(working.toFile()).redirectErrorStream(true);
    // The path of the user's credentials is no business of a job's.
    builder.environment().remove("DESKFARM_PROFILE");
    StandardEnvironment.apply(builder.environment(), working, working);
    return builder;
  }

  /**
   * Until it is closed, gives this process all of those surroundings that code of no more than
   * {@link Reach#CLASSES} can notice. What is printed goes to standard error.
   */
  public static final class Imitation implements AutoCloseable {
    private final Locale locale = Locale.getDefault();
    private final PrintStream out = System.out;

    public Imitation() {
      Locale.setDefault(Locale.US);
      TimeZone.setDefault(new SimpleTimeZone(0, "UTC"));
      System.setOut(System.err);
    }

    @Override
    public void close() {
      Locale.setDefault(locale);
      // Null stands for the zone that the JVM started with.
      TimeZone.setDefault(null);
      System.setOut(out);
    }
  }
}
