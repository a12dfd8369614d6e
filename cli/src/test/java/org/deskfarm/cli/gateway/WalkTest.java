package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class WalkTest {
  /** Some sort before a slash and some after, and the last two differently in UTF-8 and UTF-16. */
  private static final List<String> NAMES = List.of("a", "a-b", "a.b", "a0", "b", "\uff21", "😀");

  private static final Comparator<String> BY_BYTES =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  @Test
  void givesWhatAFlatSortedListWouldWhereverItResumes() throws Exception {
    var random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      var files = new FakeFiles();
      var keys = new TreeSet<>(BY_BYTES);
      for (int file = 0; file < 20; file++) {
        keys.add(path(random, random.nextInt(3)) + "f" + name(random));
      }
      keys.forEach(key -> files.commit("/" + key));
      String whole = path(random, 2);
      String prefix = whole.substring(0, whole.offsetByCodePoints(0, random.nextInt(4)));
      String delimiter = List.of("", "/", "-").get(random.nextInt(3));

      var expected = new TreeSet<>(BY_BYTES);
      for (String key : keys.stream().filter(each -> each.startsWith(prefix)).toList()) {
        int cut = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
        expected.add(cut < 0 ? key : key.substring(0, cut + 1));
      }
      List<String> found = new ArrayList<>();
      var walk = new Walk(new View(files), new Walk.Query(prefix, delimiter, "", Long.MAX_VALUE));
      for (Walk.Item item = walk.peek(); item != null; item = walk.peek()) {
        found.add(item.key());
        walk.take(item);
        walk = random.nextBoolean() ? walk : new Walk(new View(files), walk.rest());
      }
      assertThat(found).as("%s, cut at %s", prefix, delimiter).containsExactlyElementsOf(expected);
    }
  }

  private static String path(Random random, int depth) {
    return depth == 0 ? "" : name(random) + "/" + path(random, depth - 1);
  }

  private static String name(Random random) {
    return NAMES.get(random.nextInt(NAMES.size()));
  }
}
