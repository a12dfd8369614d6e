package org.deskfarm.peer.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a store's disk. Its version keeps out the releases that would damage the peer's folder. */
record DiskLabel(int version, long disk) {
  /** Releases before 0.4.0 refuse it. They would misapply the log. */
  static final int VERSION = 3;

  private static final Pattern TEXT =
      Pattern.compile("deskfarm objects ([1-3])\ndisk ([0-9a-f]{16})\n");

  static DiskLabel fresh() {
    return new DiskLabel(VERSION, new SecureRandom().nextLong());
  }

  static DiskLabel read(Path file) throws IOException {
    Matcher label = TEXT.matcher(Files.readString(file, ISO_8859_1));
    if (!label.matches()) {
      throw new IOException(file + " is damaged, or was written by a newer version of deskfarm");
    }
    return new DiskLabel(
        Integer.parseInt(label.group(1)), HexFormat.fromHexDigitsToLong(label.group(2)));
  }

  DiskLabel raised() {
    return new DiskLabel(VERSION, disk);
  }

  String text() {
    return "deskfarm objects " + version + "\ndisk " + HexFormat.of().toHexDigits(disk) + "\n";
  }
}
