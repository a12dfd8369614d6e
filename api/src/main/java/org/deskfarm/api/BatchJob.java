package org.deskfarm.api;

/**
 * A {@link CsvJob} that maps many rows at once, a column at a time. That is quicker where a map
 * mostly passes numbers and dates on.
 *
 * <pre>{@code
 * public void map(Batch rows, Emitter out) {
 *   out.records(rows.size())
 *       .set(year, rows.getYears(DATE))
 *       .set(cents, rows.getScaled(AMOUNT, 2))
 *       .emit();
 * }
 * }</pre>
 */
public abstract class BatchJob extends CsvJob {
  protected BatchJob() {}

  /**
   * Called for consecutive rows of one file. Where batches end is the engine's choice.
   *
   * <p>If it throws, the task fails. The rows are first mapped again one by one, so that the
   * message can name the line of the first that is at fault.
   */
  public abstract void map(Batch rows, Emitter out) throws Exception;

  /** Maps a batch of one row. */
  @Override
  public final void map(Row row, Emitter out) throws Exception {
    map(Batch.of(row), out);
  }
}
