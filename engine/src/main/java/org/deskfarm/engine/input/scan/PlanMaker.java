package org.deskfarm.engine.input.scan;

import java.io.IOException;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;

/** Says how a file's rows are to be read. The readers themselves guess nothing. */
public interface PlanMaker {
  /** For files that have no header, and whose options give their columns and delimiter. */
  PlanMaker DECLARED =
      (_, _, options, _) -> {
        byte delimiter = (byte) options.getDelimiter().charAt(0);
        return ReadingPlan.declared(
            options.getColumnsList(), new Dialect(delimiter, Quoting.DOUBLED));
      };

  /**
   * Throws {@link TaskException} if the head is malformed.
   *
   * @param head the file's first rows, in UTF-8
   * @param options those in force
   * @param withheld the job's options that the file doesn't take
   */
  ReadingPlan plan(Source source, byte[] head, TextOptions options, TextOptions withheld)
      throws IOException;
}
