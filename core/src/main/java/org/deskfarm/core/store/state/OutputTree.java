package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.List;
import java.util.function.UnaryOperator;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;

/**
 * The folder that a job is to publish. It can be built a few files at a time, so that no step stops
 * a seat for long, and is no part of the catalogue until then.
 */
public final class OutputTree {
  /** It has yet to be {@linkplain Inode#draftedAs given an owner and a date}. */
  final Inode top = Inode.folder(Inode.SHARED, 0);

  private final String path;
  private final UnaryOperator<Manifest> asStored;

  OutputTree(String path, UnaryOperator<Manifest> asStored) {
    this.path = path;
    this.asStored = asStored;
  }

  /** Refuses a name that is bad or taken, since names are only the word of tasks. */
  public void add(NamedFile file) {
    String whole = Paths.join(path, file.getPath());
    if (!Paths.tidy(whole).equals(whole) || !top.vacant(Paths.names(file.getPath()))) {
      throw new Refused(INVALID, whole + ": that is no name, or another file or a folder has it");
    }
    attach(file);
  }

  /** For names that the coordinator has made. */
  OutputTree with(List<NamedFile> files) {
    files.forEach(this::attach);
    return this;
  }

  private void attach(NamedFile file) {
    Inode node = Inode.file(Inode.SHARED, 0, asStored.apply(file.getManifest()));
    top.attach(Paths.names(file.getPath()), node, Inode.SHARED, 0);
  }
}
