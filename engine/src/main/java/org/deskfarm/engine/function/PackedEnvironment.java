package org.deskfarm.engine.function;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code env=} has shipped: a whole environment with its Python, or only packages. */
final class PackedEnvironment {
  private static final List<String> PYTHONS =
      List.of("bin/python3", "bin/python", "python.exe", "Scripts/python.exe");

  /**
   * conda builds its own folder's name into its programs, and the tasks' copy can't be rewritten.
   * These variables lead to the same files.
   */
  private static final Map<String, String> CONDA_PLACES =
      Map.of(
          "CONDA_PREFIX", "",
          "PYTHONTZPATH", "share/zoneinfo",
          "TZDIR", "share/zoneinfo",
          "SSL_CERT_FILE", "ssl/cacert.pem",
          "PROJ_DATA", "share/proj",
          "GDAL_DATA", "share/gdal");

  private PackedEnvironment() {}

  /**
   * Sets the variables that lead into it, and returns its Python if it has one. Archives have any
   * number of folders around their content, and a venv's Python is a link that may lead nowhere.
   */
  static @Nullable Path enter(Path unpacked, Map<String, String> variables) throws IOException {
    Queue<Path> folders = new ArrayDeque<>(List.of(unpacked));
    for (Path folder; (folder = folders.poll()) != null; ) {
      Optional<Path> python =
          PYTHONS.stream().map(folder::resolve).filter(Files::isRegularFile).findFirst();
      if (python.isPresent()) {
        enterWhole(folder, python.get(), variables);
        return python.get();
      }
      List<Path> entries = entriesOf(folder);
      if (folder.endsWith("site-packages")
          || entries.stream().anyMatch(PackedEnvironment::isPips)) {
        prepend(variables, "PYTHONPATH", folder);
        if (folder.equals(unpacked)) {
          return null;
        }
        break;
      }
      entries.stream().filter(PackedEnvironment::mayHoldPackages).forEach(folders::add);
    }
    prepend(variables, "PYTHONPATH", unpacked);
    return null;
  }

  private static void enterWhole(Path root, Path python, Map<String, String> variables) {
    prepend(variables, "PATH", python.resolveSibling(""));
    variables.keySet().removeAll(List.of("PYTHONPATH", "PYTHONHOME"));
    variables.put("PYTHONNOUSERSITE", "1");
    if (Files.isDirectory(root.resolve("conda-meta"))) {
      CONDA_PLACES.forEach(
          (name, place) -> {
            // An office may have its own authorities.
            boolean isPcs = name.equals("SSL_CERT_FILE") && variables.containsKey(name);
            if (!isPcs && Files.exists(root.resolve(place))) {
              variables.put(name, root.resolve(place).toString());
            }
          });
    }
  }

  /** Without what macOS adds to an archive. */
  private static List<Path> entriesOf(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .filter(entry -> !entry.endsWith("__MACOSX") && !name(entry).startsWith("._"))
          .sorted()
          .toList();
    }
  }

  private static boolean isPips(Path entry) {
    return name(entry).endsWith(".dist-info") || name(entry).endsWith(".egg-info");
  }

  private static boolean mayHoldPackages(Path entry) {
    return Files.isDirectory(entry, NOFOLLOW_LINKS) && !Files.exists(entry.resolve("__init__.py"));
  }

  private static String name(Path entry) {
    return String.valueOf(entry.getFileName());
  }

  private static void prepend(Map<String, String> variables, String name, Path folder) {
    variables.merge(name, folder.toString(), (rest, first) -> first + File.pathSeparator + rest);
  }
}
