package org.deskfarm.client.put;

/**
 * The rows of nothing but empty fields that readers of some stored tables will leave out.
 *
 * @param example one of the files that have any
 */
public record EmptyRows(long rows, long files, String example) {
  public static final EmptyRows NONE = new EmptyRows(0, 0, "");

  public EmptyRows plus(EmptyRows more) {
    return files == 0 ? more : new EmptyRows(rows + more.rows, files + more.files, example);
  }
}
