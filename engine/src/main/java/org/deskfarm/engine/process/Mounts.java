package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Linux's table of mounts, by which one file can have several paths with no link in them. */
final class Mounts {
  private static final Path TABLE = Path.of("/proc/self/mountinfo");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** The folder {@code root} of a device, as seen at {@code point}. */
  private record Mount(String device, Path root, Path point, String rest) {}

  private static final class AtStart {
    static final Mounts MOUNTS = new Mounts(KernelFiles.read(TABLE));
  }

  private final List<Mount> mounts;

  /** Takes the text of /proc/self/mountinfo. */
  Mounts(String table) {
    mounts =
        table
            .lines()
            .map(line -> line.split(" ", 6))
            .map(fields -> new Mount(fields[2], path(fields[3]), path(fields[4]), fields[5]))
            .toList();
  }

  static Mounts ofThisProcess() throws IOException {
    return new Mounts(new String(Files.readAllBytes(TABLE), UTF_8));
  }

  /**
   * Where this process has something mounted, but for an automounter that only waits there. They
   * are text, since this locale may have no path for some.
   */
  static Set<String> points() {
    return new String(KernelFiles.read(TABLE).getBytes(ISO_8859_1), UTF_8)
        .lines()
        .filter(line -> !line.contains(" - autofs "))
        .map(line -> unescaped(line.split(" ", 6)[4]))
        .collect(Collectors.toSet());
  }

  /** This process's, as they were when it first asked. */
  static Mounts atStart() {
    return AtStart.MOUNTS;
  }

  /** Takes "major:minor". */
  boolean isInMemory(String device) {
    return mounts.stream()
        .anyMatch(any -> any.device.equals(device) && any.rest.contains(" - tmpfs "));
  }

  boolean hasTmpfsCalled(String source) {
    return mounts.stream().anyMatch(any -> any.rest.contains(" - tmpfs " + source + " "));
  }

  /** A real path, and every other place that shows it or anything under it. */
  Set<Path> namesOf(Path real) {
    Set<Path> names = new HashSet<>(List.of(real));
    // One that another covers counts too: the peer's folder may once have been what it hides.
    for (Mount mount : mounts) {
      if (mount.point.startsWith(real)) {
        addNames(mount.device, mount.root, names);
      } else if (real.startsWith(mount.point)) {
        addNames(mount.device, mount.root.resolve(mount.point.relativize(real)), names);
      }
    }
    return names;
  }

  private void addNames(String device, Path onDevice, Set<Path> names) {
    for (Mount mount : mounts) {
      if (mount.device.equals(device) && onDevice.startsWith(mount.root)) {
        names.add(mount.point.resolve(mount.root.relativize(onDevice)));
      } else if (mount.device.equals(device) && mount.root.startsWith(onDevice)) {
        names.add(mount.point);
      }
    }
  }

  private static Path path(String field) {
    return Path.of(unescaped(field));
  }

  private static String unescaped(String field) {
    return ESCAPE
        .matcher(field)
        .replaceAll(
            octal ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal.group(1), 8))));
  }
}
