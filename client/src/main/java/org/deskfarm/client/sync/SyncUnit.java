package org.deskfarm.client.sync;

import java.text.Normalizer;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;

/** Which files of a sync must change in one step, so that no job sees a part of them. */
public enum SyncUnit {
  /** Those whose paths have the same first date; and all that have none, which may be one day. */
  DAYS,
  /** The same days; and without a date, each folder or file at the top of the source. */
  FOLDERS,
  ALL,
  NONE;

  /** No name has a slash, and days sort after all else. */
  private static final String DAY = Character.MAX_VALUE + "/";

  static final String UNDATED = DAY + "undated";

  /** Equal for the names in a folder that go together. */
  String keyOf(String folder, String name) {
    return switch (this) {
      case ALL -> DAY;
      case NONE -> Normalizer.normalize(name, Normalizer.Form.NFC);
      case DAYS, FOLDERS -> {
        int day = Days.of(Paths.join(folder, name));
        if (day == Days.UNDATED) {
          yield this == DAYS ? UNDATED : NONE.keyOf(folder, name.split("/", 2)[0]);
        }
        yield DAY + day;
      }
    };
  }

  /** Whether the files of this key are of no use unless they are all there. */
  static boolean isDay(String key) {
    return key.startsWith(DAY);
  }

  /** Of such a key, as {@link Days} counts them. */
  static int dayOf(String key) {
    if (key.equals(DAY)) {
      return Days.ALL;
    }
    return key.equals(UNDATED) ? Days.UNDATED : Integer.parseInt(key.substring(DAY.length()));
  }
}
