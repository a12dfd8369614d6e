package org.deskfarm.core.store.state;

import org.deskfarm.format.wire.StoreReply;
import org.jspecify.annotations.Nullable;

/** An answer that goes through the chunks of some files, a bounded number on each page. */
public abstract class FilePages implements PagedAnswers.Answer {
  /** A file counts as a chunk too. */
  static final int CHUNKS_PER_PAGE = 10_000;

  /** So does each this much of its path and of how it is to be read. */
  static final int BYTES_PER_CHUNK = 1_600;

  private final FileList files;
  private int file;
  private int chunk;

  /** The file that a page ended in, as it was then. A kept state may lose runs meanwhile. */
  private @Nullable PackedManifest begun;

  public FilePages(FileList files) {
    this.files = files;
  }

  /** Takes a run of one file's chunks, which is empty if the file is. */
  protected abstract void add(String path, PackedManifest manifest, int from, int to);

  /** How many of a file's chunks, the first, the answer goes through. */
  protected int listed(PackedManifest manifest) {
    return manifest.chunkCount();
  }

  /** Ends a page. */
  protected abstract StoreReply.Builder page();

  @Override
  public final int references() {
    return files.count();
  }

  @Override
  public boolean hasNext() {
    return file < files.count();
  }

  @Override
  public final StoreReply.Builder next() {
    for (int room = CHUNKS_PER_PAGE; room > 0 && file < files.count(); room--) {
      PackedManifest manifest = begun == null ? files.manifest(file) : begun;
      int end = Math.min(listed(manifest), chunk + room);
      String path = files.path(file);
      add(path, manifest, chunk, end);
      room -= end - chunk + (path.length() + manifest.headBytes()) / BYTES_PER_CHUNK;
      chunk = end;
      begun = manifest;
      if (end == listed(manifest)) {
        file++;
        chunk = 0;
        begun = null;
      }
    }
    return page();
  }
}
