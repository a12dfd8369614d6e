package org.deskfarm.client.put;

import java.io.IOException;
import org.deskfarm.engine.input.infer.Ending;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/**
 * Makes a put one that merges its files into a folder. A bad file then doesn't end it. Any thread
 * may report one.
 */
public interface Merging {
  /** Equal for a merge and one that is to resume it, whatever files each has. */
  String identity();

  UploadBuffers buffers();

  void failed(SourceFile file, IOException why);

  /** Adds the headers of the files that the folder has already. */
  void showStored(DeclaredColumns columns) throws IOException, InterruptedException;

  /** What the file's judge saw of its end. */
  void ended(SourceFile file, Ending ending);

  /**
   * Called once all has been sent. Gives the commit's {@code removed}, {@code kept} and {@code
   * days}.
   */
  CommitPut.Builder settle() throws IOException, InterruptedException;

  /** After that: the stamp and place of a file, or null if it is not to be committed. */
  @Nullable StampedFile stampOf(SourceFile file);
}
