package org.deskfarm.peer.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a store's disk. Its version keeps out the releases that would damage the peer's folder. */
record DiskLabel(int version, long disk) {
  /** Releases before 0.4.0 refuse it. They would misapply the log. */
  static final int VERSION = 3;

  private static final Pattern FIRST_LINE = Pattern.compile("deskfarm objects (\\d{1,9})\n");
  private static final Pattern TEXT = Pattern.compile(FIRST_LINE + "disk ([0-9a-f]{16})\n");

  static DiskLabel fresh() {
    return new DiskLabel(VERSION, new SecureRandom().nextLong());
  }

  /**
   * Empty if it is gone or damaged. The disk then gets a new name, and its inventory has its copies
   * count again.
   */
  static Optional<DiskLabel> read(Path file) throws IOException {
    String text;
    try {
      text = Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    }
    Matcher first = FIRST_LINE.matcher(text);
    if (first.lookingAt() && Integer.parseInt(first.group(1)) > VERSION) {
      throw new IOException(
          file
              + " was written by a newer version of deskfarm. If none has run here, delete that"
              + " file");
    }
    return Optional.of(TEXT.matcher(text))
        .filter(Matcher::matches)
        .map(
            label ->
                new DiskLabel(
                    Integer.parseInt(label.group(1)),
                    HexFormat.fromHexDigitsToLong(label.group(2))));
  }

  DiskLabel raised() {
    return new DiskLabel(VERSION, disk);
  }

  String text() {
    return "deskfarm objects " + version + "\ndisk " + HexFormat.of().toHexDigits(disk) + "\n";
  }
}
