package org.deskfarm.client.get;

import java.io.IOException;

/** The files can't be read as one table, however often that is tried. */
public sealed class NotATable extends IOException permits ViewFound {
  private static final long serialVersionUID = 1;

  public NotATable(String why) {
    super(why);
  }

  public NotATable(String why, Exception cause) {
    super(why, cause);
  }
}
