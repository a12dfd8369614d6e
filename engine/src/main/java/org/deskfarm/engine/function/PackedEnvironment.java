package org.deskfarm.engine.function;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code env=} has shipped: a whole environment with its Python, or only packages. */
final class PackedEnvironment {
  private static final List<String> PYTHONS =
      List.of("bin/python3", "bin/python", "python.exe", "Scripts/python.exe");

  private PackedEnvironment() {}

  /** Sets the variables that lead into it, and returns its Python if it has one. */
  static @Nullable Path enter(Path unpacked, Map<String, String> variables) throws IOException {
    // A packer puts the environment's content at the top, and tar its folder.
    List<Path> top;
    try (Stream<Path> entries = Files.list(unpacked)) {
      top = entries.toList();
    }
    Path python =
        Stream.concat(Stream.of(unpacked), top.size() == 1 ? top.stream() : Stream.empty())
            .flatMap(root -> PYTHONS.stream().map(root::resolve))
            .filter(Files::isRegularFile)
            .findFirst()
            .orElse(null);
    if (python == null) {
      prepend(variables, "PYTHONPATH", unpacked);
    } else {
      prepend(variables, "PATH", python.resolveSibling(""));
      variables.keySet().removeAll(List.of("PYTHONPATH", "PYTHONHOME"));
      variables.put("PYTHONNOUSERSITE", "1");
    }
    return python;
  }

  private static void prepend(Map<String, String> variables, String name, Path folder) {
    variables.merge(name, folder.toString(), (rest, first) -> first + File.pathSeparator + rest);
  }
}
