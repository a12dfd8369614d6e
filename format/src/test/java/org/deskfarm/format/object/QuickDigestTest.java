package org.deskfarm.format.object;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuickDigestTest {
  private final Random random = new Random(1);

  @Test
  void everyByteCountsAndNoneBeyondTheLength() throws Exception {
    for (int length : new int[] {1, 65_535, 65_536, 65_537, 200_000}) {
      byte[] bytes = new byte[length + 1];
      random.nextBytes(bytes);
      String original = digest(bytes, length);
      bytes[length]++;
      assertThat(digest(bytes, length)).isEqualTo(original);

      Set<String> seen = new HashSet<>(Set.of(original));
      for (int change = 0; change < 100; change++) {
        bytes[change == 0 ? 0 : change == 1 ? length - 1 : random.nextInt(length)]++;
        assertThat(seen.add(digest(bytes, length))).isTrue();
      }
    }
  }

  private static String digest(byte[] bytes, int length) throws Exception {
    var sha256 = MessageDigest.getInstance("SHA-256");
    QuickDigest.update(sha256, bytes, length);
    return HexFormat.of().formatHex(sha256.digest());
  }
}
