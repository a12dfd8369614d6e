package org.deskfarm.peer.tasks;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.deskfarm.net.BusyFiles.retrying;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.engine.process.Alias;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.DamagedObjectException;

/**
 * An attempt's two folders, and the peer's only way into the one that the job can change. It goes
 * there one held folder at a time, and opens no file until it has moved it out.
 *
 * @param own for what is fetched and what is to be stored. Jobs can only read it
 * @param lent directly in the job's part of the scratch space, with a folder for each step
 */
record AttemptFolders(Path own, Path lent) {
  static final String WORK = "work";
  static final String FOLD = "fold";

  /** Returns the folder for a step's worker, whose own trouble it is if that is swapped. */
  Path prepare(String step) throws IOException {
    for (Path folder : List.of(own, lent)) {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
      }
    }
    try (Alias held = Folders.hold(lent)) {
      if (!Files.isDirectory(held.path().resolve(step))) {
        Files.createDirectory(held.path().resolve(step));
      }
    }
    return lent.resolve(step);
  }

  /** Moves an object that a step wrote out of the job's reach, unless that has been done. */
  Path takeOut(String step, long object) throws IOException, InterruptedException {
    String name = ObjectIds.name(object);
    Path taken = own.resolve(name);
    if (!Files.exists(taken, NOFOLLOW_LINKS)) {
      try (Alias outer = Folders.hold(lent);
          Alias inner = Folders.hold(outer.path().resolve(step))) {
        retrying(() -> Files.move(inner.path().resolve(name), taken, ATOMIC_MOVE));
      }
    }
    if (!Files.isRegularFile(taken, NOFOLLOW_LINKS)) {
      throw new DamagedObjectException(object, "it is not a plain file");
    }
    return taken;
  }

  /** Makes them fit for another attempt. */
  void empty() throws IOException {
    Folders.empty(own);
    Folders.emptyExcept(lent, WORK);
  }

  void delete() {
    Folders.delete(own);
    Folders.delete(lent);
  }
}
