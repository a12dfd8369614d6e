package org.deskfarm.client.sync;

import java.time.Duration;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.format.Digests;

/**
 * How to sync.
 *
 * @param mounted folders of the source, with "" for its top, that are known to be no {@link
 *     BareFolders}
 * @param markers files of the source that are there only while their shares are mounted
 * @param verify files are compared byte for byte, whatever their stamps say
 * @param unended text that may be cut short is taken to be whole
 * @param settle for so long a file must have stayed as it is
 */
public record SyncOptions(
    PutOptions put,
    Missing missing,
    Set<String> mounted,
    Set<String> markers,
    boolean verify,
    boolean unended,
    SyncUnit together,
    Part part,
    Duration settle) {
  /** What becomes of a stored file that the source lacks. */
  public enum Missing {
    /** It stays, but then its day takes no new or changed file, which may have the same rows. */
    KEEP,
    /** It stays, beside whatever its day gains. */
    KEEP_BOTH,
    /**
     * It is a fault if the source has another of its day, which may be the same under a new name.
     */
    KEEP_WHOLE_DAYS,
    DELETE
  }

  /** One PC's share of the load, counted from 1. */
  public record Part(int number, int of) {
    public static final Part ALL = new Part(1, 1);
    private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,5})/([1-9]\\d{0,5})");
    private static final Pattern LAST_DIGIT = Pattern.compile("\\d(?=\\D*+$)");

    public static Part parse(String text) {
      Matcher form = FORM.matcher(text);
      if (!form.matches() || Integer.parseInt(form.group(1)) > Integer.parseInt(form.group(2))) {
        throw new IllegalArgumentException("--part takes K/N, such as 3/16, with K from 1 to N");
      }
      return new Part(Integer.parseInt(form.group(1)), Integer.parseInt(form.group(2)));
    }

    /**
     * It goes by the key alone, since the PCs list the source at different times. Keys that count
     * upwards are dealt in turn, which is more even than chance. PCs must agree on this rule.
     */
    boolean has(String key) {
      if (of == 1) {
        return true;
      }
      Matcher digit = LAST_DIGIT.matcher(key);
      int turn = digit.find() ? Integer.parseInt(digit.group()) : 0;
      return Math.floorMod(Digests.of(digit.replaceFirst("")) + turn, of) == number - 1;
    }
  }
}
