package org.deskfarm.client.sync;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.deskfarm.client.put.FolderWalk;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.put.SourceFile;

/** A folder of this PC, or a share that it has mounted. */
public record LocalFolder(Path root, Links links) implements SyncSource {
  /** Linux lists each process's open files here, as links that are writable if the file is. */
  private static final File PROCESSES = new File("/proc");

  @Override
  public List<SourceFile.Rereadable> list(BiConsumer<String, IOException> faults)
      throws IOException {
    if (!Files.readAttributes(root, BasicFileAttributes.class).isDirectory()) {
      throw new NotDirectoryException(root.toString());
    }
    return new FolderWalk(
            root,
            links,
            (name, fault) -> {
              if (name.isEmpty()) {
                throw fault;
              }
              faults.accept(name, fault);
            })
        .files;
  }

  /** It sees this user's programs on this PC, or everyone's if the user is root. */
  @Override
  public List<SourceFile.Rereadable> beingWritten(List<SourceFile.Rereadable> files) {
    Map<Path, List<SourceFile.Rereadable>> byName =
        files.stream().collect(Collectors.groupingBy(file -> Path.of(file.origin()).getFileName()));
    List<SourceFile.Rereadable> open = new ArrayList<>();
    for (File process : entriesOf(PROCESSES)) {
      for (File descriptor : entriesOf(new File(process, "fd"))) {
        try {
          Path link = descriptor.toPath();
          for (var file :
              byName.getOrDefault(Files.readSymbolicLink(link).getFileName(), List.of())) {
            if (isWritable(link) && Files.isSameFile(link, Path.of(file.origin()))) {
              open.add(file);
            }
          }
        } catch (IOException _) {
          // It has just been closed.
        }
      }
    }
    return open;
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private static boolean isWritable(Path link) throws IOException {
    return Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE);
  }

  private static File[] entriesOf(File folder) {
    return Objects.requireNonNullElse(folder.listFiles(), new File[0]);
  }
}
