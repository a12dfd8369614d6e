package org.deskfarm.core.jobs.state;

import java.util.Iterator;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.OutputTree;
import org.deskfarm.format.wire.NamedFile;
import org.jspecify.annotations.Nullable;

/**
 * A finished job's output, on its way from the winners into a tree. Each seat takes a step for each
 * of the log's {@code draft} records, and any that are left at the commit. It follows from the
 * winners alone, so no snapshot has it. See journal/large-outputs.md.
 */
final class OutputDraft {
  static final int FILES_PER_STEP = 5_000;

  private final OutputTree tree;
  private final Iterator<NamedFile> files;
  private long added;
  private @Nullable String flaw;

  OutputDraft(OutputTree tree, Iterator<NamedFile> files) {
    this.tree = tree;
    this.files = files;
  }

  long added() {
    return added;
  }

  boolean isOver() {
    return flaw != null || !files.hasNext();
  }

  void step() {
    try {
      for (int i = 0; i < FILES_PER_STEP && !isOver(); i++, added++) {
        tree.add(files.next());
      }
    } catch (Refused refused) {
      flaw = "a file of its output can't be called " + refused.toMessage().getMessage();
    }
  }

  /** Why it can't be published, or null. */
  @Nullable String flaw() {
    finish();
    return flaw;
  }

  OutputTree tree() {
    finish();
    return tree;
  }

  private void finish() {
    while (!isOver()) {
      step();
    }
  }
}
