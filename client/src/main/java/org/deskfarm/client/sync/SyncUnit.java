package org.deskfarm.client.sync;

import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.core.store.state.Paths;

/** Which files of a sync must change in one step, so that no job sees a part of them. */
public enum SyncUnit {
  /** Those whose paths have the same first date; and all that have none, which may be one day. */
  DAYS,
  /** The same days; and without a date, each folder or file at the top of the source. */
  FOLDERS,
  ALL,
  NONE;

  private static final Pattern DATE =
      Pattern.compile(
          """
          (?<!\\d) ((?:19|20)\\d\\d)
          (?: [-_./]? (0[1-9]|1[0-2]) [-_./]? (0[1-9]|[12]\\d|3[01])
            | /month= 0? (\\d\\d?) /day= 0? (\\d\\d?) )
          (?!\\d)
          """,
          Pattern.COMMENTS);

  /** No name has a slash, and days sort after all else. */
  private static final String DAY = Character.MAX_VALUE + "/";

  static final String UNDATED = DAY + "undated";

  /** Equal for the names in a folder that go together. */
  String keyOf(String folder, String name) {
    return switch (this) {
      case ALL -> DAY;
      case NONE -> Normalizer.normalize(name, Normalizer.Form.NFC);
      case DAYS, FOLDERS -> {
        Matcher date = DATE.matcher(Paths.join(folder, name));
        if (!date.find()) {
          yield this == DAYS ? UNDATED : NONE.keyOf(folder, name.split("/", 2)[0]);
        }
        int month = date.group(2) != null ? 2 : 4;
        yield DAY
            + (10_000 * number(date, 1) + 100 * number(date, month) + number(date, month + 1));
      }
    };
  }

  /** Whether the files of this key are of no use unless they are all there. */
  static boolean isDay(String key) {
    return key.startsWith(DAY);
  }

  private static int number(Matcher date, int group) {
    return Integer.parseInt(date.group(group));
  }
}
