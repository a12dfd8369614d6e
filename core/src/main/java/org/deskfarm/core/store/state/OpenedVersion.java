package org.deskfarm.core.store.state;

import org.deskfarm.core.env.Identity;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;

/** A hash of what opening a name gives, by which the leader knows whether a client's copy holds. */
public final class OpenedVersion {
  private OpenedVersion() {}

  /** That of a whole answer is the sum of its pages'. */
  public static long of(OpenedFiles opened) {
    long version = 0;
    for (NamedFile file :
        opened.getFilesList().subList(opened.getContinued() ? 1 : 0, opened.getFilesCount())) {
      long content = ObjectIds.hash(PackedManifest.startOf(file.getManifest()));
      version += ObjectIds.hash(content + file.getPath().hashCode());
    }
    for (String folder : opened.getEmptyFoldersList()) {
      version += ObjectIds.hash(folder.hashCode());
    }
    return version;
  }

  static long of(String typed, Namespace names, Identity user) {
    PagedAnswers.Answer pages =
        Reads.open(OpenFiles.newBuilder().setPath(typed).setOutlines(true).build(), names, user);
    long version = 0;
    do {
      version += of(pages.next().getOpened());
    } while (pages.hasNext());
    return version;
  }
}
