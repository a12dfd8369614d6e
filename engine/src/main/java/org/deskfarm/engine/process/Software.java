package org.deskfarm.engine.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a Linux PC's programs and their libraries are, as against its data. A place that is missed
 * here costs an incremental job its reuse, and one too many hides a table that is kept there.
 */
public final class Software {
  private static final String SYSTEM =
      "/bin:/dev:/etc:/lib:/lib32:/lib64:/nix:/opt:/proc:/sbin:/snap:/sys:/usr";

  private static final List<String> IN_HOME =
      List.of(".local/lib", ".pyenv", "R", ".Rprofile", ".Renviron");

  private static final List<String> LIBRARY_PATHS =
      List.of("LD_LIBRARY_PATH", "PYTHONPATH", "R_LIBS", "R_LIBS_SITE", "R_LIBS_USER");

  private static final Pattern SEPARATOR = Pattern.compile(File.pathSeparator);

  private Software() {}

  /** For a process that has these variables, and is started as this program. */
  public static List<Path> places(Map<String, String> environment, String program) {
    List<Path> places = new ArrayList<>();
    String java = System.getProperty("java.home");
    Stream.concat(
            Stream.of(SYSTEM, java, ClassPath.absolute()),
            LIBRARY_PATHS.stream().map(name -> environment.getOrDefault(name, "")))
        .flatMap(Software::listed)
        .forEach(places::add);
    listed(environment.getOrDefault("HOME", ""))
        .flatMap(home -> IN_HOME.stream().map(home::resolve))
        .forEach(places::add);
    listed(environment.getOrDefault("PATH", "")).map(Software::installation).forEach(places::add);
    // A virtual environment's interpreter is a link into another installation.
    for (Path start : listed(program).toList()) {
      Stream.of(start, real(start))
          .flatMap(file -> Stream.ofNullable(file.getParent()))
          .filter(folder -> folder.endsWith("bin"))
          .map(Software::installation)
          .forEach(places::add);
    }
    return places;
  }

  /** A folder of programs belongs with the one above it, if that has their libraries. */
  private static Path installation(Path programs) {
    Path above = programs.getParent();
    return above != null && above.getParent() != null && Files.isDirectory(above.resolve("lib"))
        ? above
        : programs;
  }

  private static Path real(Path file) {
    try {
      return file.toRealPath();
    } catch (IOException missing) {
      return file;
    }
  }

  private static Stream<Path> listed(String paths) {
    return SEPARATOR.splitAsStream(paths).map(Path::of).filter(Path::isAbsolute);
  }
}
