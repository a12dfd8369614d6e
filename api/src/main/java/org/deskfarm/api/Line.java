package org.deskfarm.api;

/** A line of a text file. It ends at LF, CRLF or a lone CR. */
public interface Line extends InputRecord {
  /** The line, without its ending. */
  Text text();
}
