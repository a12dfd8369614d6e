package org.deskfarm.client.get;

import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TableHead;
import org.jspecify.annotations.Nullable;

/** A reader has met a view, which only a statement can expand. */
public final class ViewFound extends NotATable {
  private static final long serialVersionUID = 1;

  /** Null unless it was named outright. */
  public final transient @Nullable TableDefinition definition;

  /** Its {@code OpenedVersion}. */
  public final long version;

  /** When it was defined, or 0 if that is unknown. */
  public final long madeMillis;

  ViewFound(String path, @Nullable TableHead head, long version) {
    super(TableNames.whyUnread(path));
    definition = head == null ? null : head.getDefinition();
    // A CREATE VIEW IF NOT EXISTS that spends a token stores the old definition under a new date.
    madeMillis =
        head != null && head.getTokenFiles().getCommitsCount() == 0
            ? head.getLineage().getCreatedMillis()
            : 0;
    this.version = version;
  }
}
