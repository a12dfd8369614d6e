package org.deskfarm.engine.shipped;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** Unpacks the files that travel with a job into a folder that its tasks share. */
public final class ShippedFiles {
  /** Files and folders up to this size are copied for each task. Larger ones are linked. */
  static final long COPY_LIMIT = 16 << 20;

  private static final Pattern PLAIN_NAME = Pattern.compile("(?!\\.\\.?$)[^/\\\\:\\p{Cntrl}]+");
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  /** A "#!" line as Windows editors save it: after a byte order mark, or ending in CRLF. */
  private static final Pattern WINDOWS_SCRIPT = Pattern.compile(BYTE_ORDER_MARK + "#!|#!.*\r\n");

  private ShippedFiles() {}

  /** Copies files whose {@code path} is on this PC into the folder, as a peer would unpack them. */
  public static void installLocal(List<ShippedFile> files, Path folder) throws IOException {
    for (ShippedFile file : files) {
      Path content = Files.createTempFile(folder, ".content-", "");
      Files.copy(Path.of(file.getPath()), content, REPLACE_EXISTING);
      install(file, content, folder, new TaskContext(0));
    }
  }

  /** Moves {@code content} into the folder under the file's name, or unpacks it there. */
  public static void install(ShippedFile file, Path content, Path folder, TaskContext context)
      throws IOException {
    var inventory = new Inventory(folder);
    inventory.addAsItIs(content);
    install(file, content, inventory, context);
  }

  /**
   * The same for content that the folder's inventory lists. It then lists what was made of that.
   */
  public static void install(
      ShippedFile file, Path content, Inventory inventory, TaskContext context) throws IOException {
    String name = file.getName();
    if (!PLAIN_NAME.matcher(name).matches()) {
      throw new TaskException(
          Blame.INPUT, "'" + name + "' is not a plain name for a shipped file.");
    }
    Path target = inventory.folder().resolve(name);
    if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new TaskException(Blame.INPUT, "Two shipped files are called " + name + ".");
    }
    if (file.getArchive()) {
      unpack(name, content, Files.createDirectory(target), inventory, context);
    } else {
      mendWindowsScript(name, content, inventory);
      inventory.move(content, target);
      // Whatever its mode was: a file from Windows has no execute bit to bring.
      Files.move(content, target).toFile().setExecutable(true);
      if (Files.size(target) > COPY_LIMIT) {
        target.toFile().setReadOnly();
      }
    }
  }

  /** The failure of a task whose shipped file is no longer what was shipped. */
  public static TaskException changed(Object name) {
    return new TaskException(
        Blame.HOST,
        "The shipped file %s was changed or removed on this PC, by another program or by a task."
            .formatted(name));
  }

  /** The failure of a task beside which something was written in a shared folder. */
  public static TaskException writtenTo(Path folder) {
    return new TaskException(
        Blame.PROGRAM,
        "Something was written in %s, which tasks share and which is read-only. Keep scratch files"
                .formatted(
                    folder.toString().isEmpty()
                        ? "the folder of the shipped files"
                        : "the shipped folder " + folder)
            + " in the working folder or in $TMPDIR.");
  }

  private static void unpack(
      String name, Path archive, Path folder, Inventory inventory, TaskContext context)
      throws IOException {
    try {
      new Archive(name, folder, inventory, context).unpack(archive);
      inventory.closeFolders(folder);
    } catch (TaskException refusal) {
      throw inventory.remove(archive) ? refusal : changed(name);
    }
    if (!inventory.remove(archive)) {
      throw changed(name);
    }
    Files.delete(archive);
  }

  /**
   * Neither the kernel nor a shell can run a script as Windows editors save it. Returns the file.
   */
  static Path mendWindowsScript(String name, Path file, Inventory inventory) throws IOException {
    String start;
    try (InputStream in = Files.newInputStream(file)) {
      start = new String(in.readNBytes(256), ISO_8859_1);
    }
    if (WINDOWS_SCRIPT.matcher(start).lookingAt() && Files.size(file) <= COPY_LIMIT) {
      String script = Files.readString(file, ISO_8859_1);
      if (!inventory.remove(file)) {
        throw changed(name);
      }
      byte[] mended =
          script.substring(script.indexOf("#!")).replace("\r\n", "\n").getBytes(ISO_8859_1);
      var checksum = new CRC32C();
      checksum.update(mended);
      inventory.addFile(Files.write(file, mended), mended.length, checksum.getValue());
    }
    return file;
  }
}
