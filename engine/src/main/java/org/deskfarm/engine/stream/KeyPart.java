package org.deskfarm.engine.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A part of a key, as sort(1) and Hadoop write it: {@code -k2,3}, {@code -k1.1,1.4}, {@code
 * -k2,2nr}. Fields and characters count from 1; a last field or character of 0 is "to the end".
 *
 * @param limit a part whose end is also this one's, if it comes first
 */
record KeyPart(
    int firstField,
    int firstCharacter,
    int lastField,
    int lastCharacter,
    boolean numeric,
    boolean reversed,
    @Nullable KeyPart limit) {
  static final KeyPart WHOLE_KEY = new KeyPart(1, 1, 0, 0, false, false, null);

  private static final String NUMBER = "([1-9]\\d{0,5})";
  private static final Pattern OPTION =
      Pattern.compile(
          "\\s*(?:-([nr]+)|-k\\s*%1$s(?:\\.%1$s)?([nr]*)(?:,%1$s(?:\\.(\\d{1,6}))?([nr]*))?)(?:\\s+|$)"
              .formatted(NUMBER));

  /** The parts that some options name. Options with only -n or -r name the whole key. */
  static List<KeyPart> parse(String setting, String options) {
    List<Matcher> keys = new ArrayList<>();
    StringBuilder commonFlags = new StringBuilder();
    for (int position = 0; position < options.length(); ) {
      Matcher option = OPTION.matcher(options).region(position, options.length());
      if (!option.lookingAt()) {
        throw new IllegalArgumentException(
            "%s should look like -k1,1 or '-k1,1 -k2,2nr', not '%s'.".formatted(setting, options));
      }
      if (option.group(1) != null) {
        commonFlags.append(option.group(1));
      } else {
        keys.add(option);
      }
      position = option.end();
    }
    String common = commonFlags.toString();
    if (keys.isEmpty() && !common.isEmpty()) {
      return List.of(new KeyPart(1, 1, 0, 0, common.contains("n"), common.contains("r"), null));
    }
    return keys.stream().map(key -> of(key, common)).toList();
  }

  private static KeyPart of(Matcher key, String commonFlags) {
    String ownFlags = key.group(4) + (key.group(7) == null ? "" : key.group(7));
    String flags = ownFlags.isEmpty() ? commonFlags : ownFlags;
    return new KeyPart(
        number(key, 2, 1),
        number(key, 3, 1),
        number(key, 5, 0),
        number(key, 6, 0),
        flags.contains("n"),
        flags.contains("r"),
        null);
  }

  private static int number(Matcher key, int group, int otherwise) {
    return key.group(group) == null ? otherwise : Integer.parseInt(key.group(group));
  }

  KeyPart noFurtherThan(KeyPart other) {
    return new KeyPart(
        firstField, firstCharacter, lastField, lastCharacter, numeric, reversed, other);
  }

  /** Whether its limit leaves out a separator, which has a say in the order of whole keys. */
  boolean stopsAtSeparator() {
    return limit != null && limit.lastCharacter == 0;
  }

  /** Where this part of a key starts; the key's end if it has no such part. */
  int start(LineFields fields, byte[] key, int keyStart, int keyEnd) {
    return Math.min(
        fieldStart(firstField, fields, key, keyStart, keyEnd) + firstCharacter - 1, keyEnd);
  }

  /** Where it ends, which may be before it starts. */
  int end(LineFields fields, byte[] key, int keyStart, int keyEnd) {
    int end = ownEnd(fields, key, keyStart, keyEnd);
    return limit == null ? end : Math.min(end, limit.end(fields, key, keyStart, keyEnd));
  }

  private int ownEnd(LineFields fields, byte[] key, int keyStart, int keyEnd) {
    if (lastField == 0) {
      return keyEnd;
    }
    return lastCharacter == 0
        ? fields.endOf(lastField, key, keyStart, keyEnd)
        : Math.min(fieldStart(lastField, fields, key, keyStart, keyEnd) + lastCharacter, keyEnd);
  }

  private static int fieldStart(
      int field, LineFields fields, byte[] key, int keyStart, int keyEnd) {
    return field == 1
        ? keyStart
        : fields.after(fields.endOf(field - 1, key, keyStart, keyEnd), keyEnd);
  }
}
