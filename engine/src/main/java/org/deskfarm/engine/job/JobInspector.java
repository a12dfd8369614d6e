package org.deskfarm.engine.job;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarFile;
import org.deskfarm.api.Job;
import org.deskfarm.engine.TaskContext;

/** Checks a job at submit, so that its author hears of a mistake before any task starts. */
public final class JobInspector {
  private JobInspector() {}

  /** Constructs the job and runs its {@code setUp}, in this process. */
  public static JobShape inspect(Path jar, String className, Map<String, String> parameters)
      throws InvalidJobException {
    if (!Files.isRegularFile(jar)) {
      throw new InvalidJobException("There is no jar at " + jar + ".", null);
    }
    try (JarFile contents = new JarFile(jar.toFile());
        URLClassLoader loader =
            new URLClassLoader(new URL[] {jar.toUri().toURL()}, Job.class.getClassLoader())) {
      // The loader would also find the submitter's own classes, which a task will not have.
      if (contents.getEntry(className.replace('.', '/') + ".class") == null) {
        throw new InvalidJobException(
            jar + " has no class " + className + "." + suggestion(contents, className), null);
      }
      return LoadedJob.load(loader, className, parameters, new TaskContext(0)).shape();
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
