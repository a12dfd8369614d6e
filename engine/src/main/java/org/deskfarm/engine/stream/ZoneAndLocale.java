package org.deskfarm.engine.stream;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.engine.process.StandardEnvironment;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** The C library takes UTC for a zone that the PC lacks, and C for a locale, and says nothing. */
final class ZoneAndLocale {
  /** UTC itself, or a rule such as {@code CET-1CEST}. */
  private static final Pattern NEEDS_NO_FILE =
      Pattern.compile("((Etc/)?(UTC|GMT))?|(<.+>|[A-Za-z]{3,})[-+]?\\d.*");

  private static final Set<String> BUILT_IN = Set.of("", "C", "POSIX", "C.UTF-8");
  private static final Map<String, Boolean> LACKED = new ConcurrentHashMap<>();

  private ZoneAndLocale() {}

  /**
   * Many commands name a locale that no PC has, and don't depend on it. So that is only a doubt.
   */
  static void check(Map<String, String> environment, Path workingFolder, TaskContext context) {
    if (!Platform.LINUX) {
      return;
    }
    String zone = environment.getOrDefault("TZ", "").replaceFirst("^:", "");
    Path zones = workingFolder.resolve(environment.getOrDefault("TZDIR", "/usr/share/zoneinfo"));
    if (!NEEDS_NO_FILE.matcher(zone).matches() && !Files.isRegularFile(zones.resolve(zone))) {
      throw new TaskException(
          Blame.HOST, "This PC has no time zone %s in %s.".formatted(zone, zones));
    }
    environment.forEach(
        (name, value) -> {
          if (StandardEnvironment.isLocale(name)
              && !BUILT_IN.contains(value)
              && LACKED.computeIfAbsent(value, ZoneAndLocale::lacks)) {
            context.doubt("the locale " + value + " is not installed");
          }
        });
  }

  private static boolean lacks(String locale) {
    var ask = new ProcessBuilder("locale").redirectOutput(ProcessBuilder.Redirect.DISCARD);
    ask.environment().put("LC_ALL", locale);
    try (InputStream complaints = ask.start().getErrorStream()) {
      return complaints.readAllBytes().length > 0;
    } catch (IOException noLocalesAtAll) {
      return true;
    }
  }
}
