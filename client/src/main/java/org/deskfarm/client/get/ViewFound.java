package org.deskfarm.client.get;

import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.TableDefinition;
import org.jspecify.annotations.Nullable;

/** A reader has met a view, which only a statement can expand. */
public final class ViewFound extends NotATable {
  private static final long serialVersionUID = 1;

  /** Null unless it was named outright. */
  public final transient @Nullable TableDefinition definition;

  /** Its {@code OpenedVersion}. */
  public final long version;

  ViewFound(String path, @Nullable TableDefinition definition, long version) {
    super(TableNames.whyUnread(path));
    this.definition = definition;
    this.version = version;
  }
}
