package org.deskfarm.engine.shipped;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** Turns the files that travel with a job into a task's working folder. */
public final class ShippedFiles {
  /** Files up to this size are copied for each task. Larger ones, and archives, are linked. */
  private static final long COPY_LIMIT = 16 << 20;

  private static final Pattern PLAIN_NAME = Pattern.compile("(?!\\.\\.?$)[^/\\\\:\\p{Cntrl}]+");
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  /** A "#!" line as Windows editors save it: after a byte order mark, or ending in CRLF. */
  private static final Pattern WINDOWS_SCRIPT = Pattern.compile(BYTE_ORDER_MARK + "#!|#!.*\r\n");

  private ShippedFiles() {}

  /** Moves {@code content} into the folder under the file's name, or unpacks it there. */
  public static void install(ShippedFile file, Path content, Path folder, TaskContext context)
      throws IOException {
    String name = file.getName();
    if (!PLAIN_NAME.matcher(name).matches()) {
      throw new TaskException(
          Blame.INPUT, "'" + name + "' is not a plain name for a shipped file.");
    }
    Path target = folder.resolve(name);
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new TaskException(Blame.INPUT, "Two shipped files are called " + name + ".");
    }
    if (file.getArchive()) {
      new Archive(name, Files.createDirectory(target), context).unpack(content);
      Files.delete(content);
    } else {
      mendWindowsScript(content);
      // Whatever its mode was: a file from Windows has no execute bit to bring.
      Files.move(content, target).toFile().setExecutable(true);
      if (Files.size(target) > COPY_LIMIT) {
        target.toFile().setReadOnly();
      }
    }
  }

  /** Makes the installed files appear in a task's own folder. */
  public static void provide(Path installed, Path workingFolder) throws IOException {
    try (Stream<Path> entries = Files.list(installed)) {
      for (Path entry : entries.toList()) {
        Path target = workingFolder.resolve(entry.getFileName());
        if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
          continue;
        }
        if (Files.isRegularFile(entry) && Files.size(entry) <= COPY_LIMIT) {
          Files.copy(entry, target, COPY_ATTRIBUTES);
        } else {
          link(entry, target);
        }
      }
    }
  }

  private static void link(Path entry, Path target) throws IOException {
    try {
      Files.createSymbolicLink(target, entry);
    } catch (FileSystemException windowsWantsAPrivilege) {
      try (Stream<Path> paths = Files.walk(entry)) {
        for (Path path : paths.toList()) {
          Files.copy(path, target.resolve(entry.relativize(path)), COPY_ATTRIBUTES);
        }
      }
    }
  }

  /** Neither the kernel nor a shell can run a script as Windows editors save it. */
  private static void mendWindowsScript(Path file) throws IOException {
    String start;
    try (InputStream in = Files.newInputStream(file)) {
      start = new String(in.readNBytes(256), ISO_8859_1);
    }
    if (WINDOWS_SCRIPT.matcher(start).lookingAt() && Files.size(file) <= COPY_LIMIT) {
      String script = Files.readString(file, ISO_8859_1);
      Files.writeString(
          file, script.substring(script.indexOf("#!")).replace("\r\n", "\n"), ISO_8859_1);
    }
  }
}
