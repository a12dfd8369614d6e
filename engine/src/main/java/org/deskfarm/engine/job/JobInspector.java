package org.deskfarm.engine.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.deskfarm.api.DivisibleGroups;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.isolation.JobCode;
import org.deskfarm.engine.isolation.JobLoader;
import org.deskfarm.engine.isolation.Reach;
import org.deskfarm.engine.isolation.TaskJvm;
import org.deskfarm.format.wire.JavaProgram;

/** Checks a job at submit, so that its author hears of a mistake before any task starts. */
public final class JobInspector {
  public record Inspection(JobShape shape, Reach reach) {
    public JavaProgram toProgram(String className) {
      return JavaProgram.newBuilder()
          .setClassName(className)
          .setSelfContained(!reach.exceeds(Reach.CLASSES))
          .setStateless(reach == Reach.INSTANCE)
          .build();
    }
  }

  /** Puts the job's other shipped files in a working folder. Called only if the job could look. */
  @FunctionalInterface
  public interface Provider {
    Provider NOTHING = _ -> {};

    void provide(Path workingFolder) throws IOException;
  }

  private JobInspector() {}

  /** Constructs the job and runs its {@code setUp}, with what it would find in a task. */
  public static Inspection inspect(
      Path jar, String className, Map<String, String> parameters, Provider files)
      throws InvalidJobException {
    return inspect(jar, List.of(), className, parameters, files);
  }

  /** The same for a job with more jars, which {@code files} provides too. */
  public static Inspection inspect(
      Path jar,
      List<Path> libraries,
      String className,
      Map<String, String> parameters,
      Provider files)
      throws InvalidJobException {
    return inspect(jar, libraries, className, parameters, files, true);
  }

  /** For a guest in somebody else's program, whose output, locale and zone are not ours to swap. */
  public static Inspection inspectApart(Path jar, String className, Map<String, String> parameters)
      throws InvalidJobException {
    return inspect(jar, List.of(), className, parameters, Provider.NOTHING, false);
  }

  private static Inspection inspect(
      Path jar,
      List<Path> libraries,
      String className,
      Map<String, String> parameters,
      Provider files,
      boolean ownProcess)
      throws InvalidJobException {
    if (!Files.isRegularFile(jar)) {
      throw new InvalidJobException("There is no jar at " + jar + ".", null);
    }
    try (JobCode code = new JobCode(Stream.concat(Stream.of(jar), libraries.stream()).toList());
        JobLoader loader = code.newLoader()) {
      requireClass(jar, className);
      Reach reach = code.reachFrom(className);
      if (reach.exceeds(Reach.CLASSES)) {
        return new Inspection(SetUpProcess.shape(jar, className, parameters, files), reach);
      } else if (!ownProcess) {
        return new Inspection(SetUpProcess.recentShape(jar, className, parameters), reach);
      }
      // This code can't tell which process it is in, and a new JVM would take a third of a second.
      synchronized (JobInspector.class) {
        try (var _ = new TaskJvm.Imitation()) {
          return new Inspection(shape(loader, className, parameters), reach);
        }
      }
    } catch (IOException e) {
      throw new InvalidJobException("The job could not be set up: " + e.getMessage(), e);
    }
  }

  /** Constructs the job and runs its {@code setUp}, on this thread. */
  static JobShape shape(ClassLoader loader, String className, Map<String, String> parameters)
      throws InvalidJobException {
    LoadedJob loaded = LoadedJob.load(loader, className, parameters, new TaskContext(0));
    Hooks.check(loaded.job.getClass());
    if (loaded.job instanceof DivisibleGroups
        && loaded.schema.sortFields() == loaded.schema.groupFields()) {
      throw new InvalidJobException(
          className
              + " implements DivisibleGroups, but has no sortBy field to cut its groups by. Declare"
              + " a field that has many values with sortBy() instead of value().",
          null);
    }
    loaded.setUpReduce();
    return loaded.shape();
  }

  private static void requireClass(Path jar, String className) throws InvalidJobException {
    try (JarFile contents = new JarFile(jar.toFile())) {
      if (contents.getEntry(className.replace('.', '/') + ".class") == null) {
        throw new InvalidJobException(
            jar + " has no class " + className + "." + suggestion(contents, className), null);
      }
    } catch (IOException e) {
      throw new InvalidJobException(jar + " can't be read as a jar: " + e.getMessage(), e);
    }
  }

  /** The usual slip is a missing or wrong package. */
  private static String suggestion(JarFile jar, String className) {
    String simpleName = className.substring(className.lastIndexOf('.') + 1);
    return jar.stream()
        .map(entry -> entry.getName().replace('/', '.'))
        .filter(name -> name.endsWith(".class"))
        .map(name -> name.substring(0, name.length() - ".class".length()))
        .filter(name -> name.replaceFirst(".*[.$]", "").equalsIgnoreCase(simpleName))
        .findFirst()
        .map(name -> " Did you mean " + name + "?")
        .orElse("");
  }
}
