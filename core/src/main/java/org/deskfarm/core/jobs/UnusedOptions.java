package org.deskfarm.core.jobs;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * A job's reading options are for the files that have none. If every file has some, an option that
 * no file settles for itself would be ignored.
 */
final class UnusedOptions {
  private UnusedOptions() {}

  /** The name of one such option, if there is one. Those for dates apply to any file. */
  static @Nullable String find(TextOptions job, Iterator<Manifest> files) {
    Map<String, Predicate<TextOptions>> unused = new LinkedHashMap<>();
    if (!job.getEncoding().equals(TextOptionsCheck.BYTES)) {
      unused.put("--encoding", options -> !options.getEncoding().isEmpty());
    }
    unused.put("--skip-rows", options -> options.getSkipRows() > 0);
    unused.put("--delimiter", options -> !options.getDelimiter().isEmpty());
    unused.put("--quotes", options -> options.getQuoting() != Quoting.UNDECLARED);
    unused.put(
        job.getHasHeader() ? "--has-header" : "--columns",
        options -> options.getHasHeader() || options.getColumnsCount() > 0);
    unused.put("--short-rows", TextOptions::getShortRows);
    unused.put("--skip-prefix", options -> options.getSkipPrefixesCount() > 0);
    unused.put("--decimal-mark", options -> !options.getDecimalMark().isEmpty());
    unused.values().removeIf(isSet -> !isSet.test(job));
    if (!files.hasNext()) {
      return null;
    }
    while (!unused.isEmpty() && files.hasNext()) {
      Manifest file = files.next();
      unused.values().removeIf(isSet -> !file.hasReading() || isSet.test(file.getReading()));
    }
    return unused.isEmpty() ? null : unused.keySet().iterator().next();
  }
}
