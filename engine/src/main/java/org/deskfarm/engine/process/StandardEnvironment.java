package org.deskfarm.engine.process;

import java.nio.file.Path;
import java.util.Map;

/** The same on every PC, so that sort, awk and R order and print things alike everywhere. */
public final class StandardEnvironment {
  private StandardEnvironment() {}

  /** For a script, for Python, and for a worker, whose Java tasks' programs inherit it. */
  public static void apply(
      Map<String, String> environment, Path workingFolder, Path temporaryFolder) {
    environment.keySet().removeIf(StandardEnvironment::isLocale);
    environment.remove("LANGUAGE");
    environment.put("LC_ALL", "C.UTF-8");
    // For a job that drops LC_ALL to set one category.
    environment.put("LANG", "C.UTF-8");
    // Python on Windows ignores LC_ALL, and would read its pipes in the ANSI code page.
    environment.put("PYTHONUTF8", "1");
    environment.remove("PYTHONIOENCODING");
    // Otherwise hash() of one string differs from map to map.
    environment.put("PYTHONHASHSEED", "0");
    // Set for a service's own logs, this would cost a script a system call for each line.
    environment.remove("PYTHONUNBUFFERED");
    // No later task would find what is compiled.
    environment.put("PYTHONDONTWRITEBYTECODE", "1");
    environment.put("TZ", "UTC");
    environment.put("PWD", workingFolder.toString());
    environment.put("TMPDIR", temporaryFolder.toString());
  }

  public static boolean isLocale(String name) {
    return name.equals("LANG") || name.startsWith("LC_");
  }
}
