package org.deskfarm.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.Policy;

/** The office's policy as this PC last heard it. */
public final class PolicyFile {
  public static final String FILE = "policy";

  private static final String VERSION = "deskfarm-policy-1 ";

  private PolicyFile() {}

  /** A file that is missing or damaged is no error: the next session brings the policy. */
  public static OfficePolicy read(Path folder) {
    try {
      String[] lines = Files.readString(folder.resolve(FILE)).split("\n", 2);
      Policy policy = Policy.parseFrom(Base64.getDecoder().decode(lines[lines.length - 1]));
      return lines[0].equals(head(policy)) ? new OfficePolicy(policy) : OfficePolicy.NONE;
    } catch (IOException | IllegalArgumentException _) {
      return OfficePolicy.NONE;
    }
  }

  public static void write(Path folder, Policy policy) throws IOException {
    PrivateFiles.write(
        folder.resolve(FILE),
        head(policy) + "\n" + Base64.getEncoder().encodeToString(policy.toByteArray()));
  }

  private static String head(Policy policy) {
    var checksum = new CRC32C();
    checksum.update(policy.toByteArray());
    return VERSION + Long.toHexString(checksum.getValue());
  }
}
