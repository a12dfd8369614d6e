package org.deskfarm.api;

/** A record of an input file. */
public interface InputRecord {
  /** The path of the file that the record is in. */
  String file();

  /** The number of the line on which the record starts, from 1. */
  long lineNumber();
}
