package org.deskfarm.core.store.state;

/** What an object is for, which decides how it is protected. Snapshots hold the ordinals. */
public enum ObjectPurpose {
  /** A chunk of a put or of a job's output that isn't committed yet. */
  UNCOMMITTED,
  /** A chunk of a committed put. */
  PUT,
  /** A chunk of a job's committed output. */
  OUTPUT,
  MAP_OUTPUT,
  CODE,
  PARITY;

  private static final ObjectPurpose[] ALL = values();

  static ObjectPurpose of(int code) {
    return ALL[code];
  }

  @SuppressWarnings("EnumOrdinal")
  byte code() {
    return (byte) ordinal();
  }

  /** Whether its holders keep tags, unless it is kept state or its file is gone. */
  public boolean isTagged() {
    return this == PUT || this == OUTPUT;
  }
}
