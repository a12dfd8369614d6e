package org.deskfarm.engine.output;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * Hive keeps a column in folders' names, as in {@code year=2024}. Without it, rows would look
 * alike.
 */
public final class HiveFolders {
  private static final Pattern PARTITION = Pattern.compile("(?<=/)([^/=]+)=[^/]*(?=/)");

  private final Map<String, String> partitions = new HashMap<>();

  /** Throws {@link TaskException} if only its folder tells a file's rows from an earlier one's. */
  public void add(String path, Predicate<String> hasColumn) {
    Matcher folder = PARTITION.matcher(path);
    while (folder.find()) {
      String first = partitions.putIfAbsent(folder.group(1), folder.group());
      if (first != null && !first.equals(folder.group()) && !hasColumn.test(folder.group(1))) {
        throw new TaskException(
            Blame.INPUT,
            "the column %s is only in the names of folders, such as %s and %s, and the table would lack it; get one folder at a time"
                .formatted(BadRecordException.quote(folder.group(1)), first, folder.group()));
      }
    }
  }
}
