package org.deskfarm.api;

/**
 * The input is malformed. The job fails as soon as a second PC has found the same.
 *
 * <p>The message gives the cause alone: the engine adds the file and line of the record that was
 * being mapped. A job may throw this for its own checks, or catch it to skip a bad value.
 */
public final class BadRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int SHOWN_CHARACTERS = 60;

  public BadRecordException(String cause) {
    super(cause);
  }

  /** A value as a message shows it: in quotes, short, and with control characters spelled out. */
  public static String quote(String value) {
    var shown = new StringBuilder("\"");
    value
        .codePoints()
        .limit(SHOWN_CHARACTERS)
        .forEach(
            c ->
                shown.append(
                    Character.isISOControl(c) ? "\\x%02x".formatted(c) : Character.toString(c)));
    boolean cut = value.codePointCount(0, value.length()) > SHOWN_CHARACTERS;
    return shown.append(cut ? "...\"" : "\"").toString();
  }
}
