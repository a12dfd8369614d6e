package org.deskfarm.api;

/** A job whose input is lines of text. */
public abstract non-sealed class LineJob extends Job {
  protected LineJob() {
    schema.readsLines = true;
  }

  /** Called for each line. Throw {@link BadRecordException} if it is malformed. */
  public abstract void map(Line line, Emitter out) throws Exception;
}
