package org.deskfarm.client.sync;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The files that this PC's programs have open for writing: this user's, or everyone's if the user
 * is root. Some may be on a share that hangs, so their file systems are asked only about those that
 * may be the wanted one.
 */
final class OpenFiles {
  /** Linux lists each process's open files here, as links that are writable if the file is. */
  static final Path PROCESSES = Path.of("/proc");

  private static final String INODE = "ino:";

  /**
   * @param inode its number, which shows a file that was opened by another name; or empty
   */
  private record Descriptor(Path link, Path target, String inode) {}

  private final List<Descriptor> descriptors = new ArrayList<>();
  private final Set<String> inodes = new HashSet<>();
  private final Set<Path> targets = new HashSet<>();

  OpenFiles(Path processes) {
    for (File process : entriesOf(processes.toFile())) {
      for (File descriptor : entriesOf(new File(process, "fd"))) {
        try {
          add(descriptor.toPath(), process.toPath().resolve("fdinfo", descriptor.getName()));
        } catch (IOException _) {
          // It has just been closed.
        }
      }
    }
  }

  boolean has(Path file) {
    if (descriptors.isEmpty()) {
      return false;
    }
    try {
      Path real = file.toRealPath();
      String inode = Long.toUnsignedString((Long) Files.getAttribute(real, "unix:ino"));
      return (targets.contains(real) || inodes.contains(inode))
          && descriptors.stream()
              .filter(each -> each.target.equals(real) || each.inode.equals(inode))
              .anyMatch(each -> leadsTo(each.link, real));
    } catch (IOException gone) {
      return false;
    }
  }

  private void add(Path link, Path details) throws IOException {
    if (!Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE)) {
      return;
    }
    Path target = Files.readSymbolicLink(link);
    // The rest are pipes, sockets and the like.
    if (target.isAbsolute()) {
      String inode =
          Files.readAllLines(details).stream()
              .filter(line -> line.startsWith(INODE))
              .map(line -> line.substring(INODE.length()).strip())
              .findFirst()
              .orElse("");
      descriptors.add(new Descriptor(link, target, inode));
      inodes.add(inode);
      targets.add(target);
    }
  }

  private static boolean leadsTo(Path link, Path file) {
    try {
      return Files.isSameFile(link, file);
    } catch (IOException closed) {
      return false;
    }
  }

  private static File[] entriesOf(File folder) {
    return Objects.requireNonNullElse(folder.listFiles(), new File[0]);
  }
}
