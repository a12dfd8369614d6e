package org.deskfarm.api;

/** A job whose input is CSV files, each with a header row. */
public abstract non-sealed class CsvJob extends Job {
  protected CsvJob() {}

  /** Called for each row after the header. Throw {@link BadRecordException} if it is malformed. */
  public abstract void map(Row row, Emitter out) throws Exception;
}
