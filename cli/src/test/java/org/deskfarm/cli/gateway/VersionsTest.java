package org.deskfarm.cli.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.deskfarm.format.wire.Entry;
import org.junit.jupiter.api.Test;

class VersionsTest {
  private final FakeFiles files = new FakeFiles();
  private final Versions versions = new Versions(files, Duration.ofMillis(300));

  VersionsTest() {
    files.commit("/out/0", "/out/1");
  }

  @Test
  void aListedFolderIsNotReadOnInItsNextVersion() throws Exception {
    list();
    assertThat(get("/out/0", true)).isEqualTo(1);
    files.commit("/out/0", "/out/1");

    assertRefused("/out/1", true);
    assertRefused("/out/1", true);
    list();
    assertThat(get("/out/1", true)).isEqualTo(2);
  }

  @Test
  void norIsOneWhoseKeysTheReaderKnows() throws Exception {
    get("/out/0", true);
    files.commit("/out/0", "/out/1");

    assertRefused("/out/1", true);
    assertThat(get("/out/0", true)).isEqualTo(2);
    assertThat(get("/out/1", true)).isEqualTo(2);
  }

  @Test
  void norIsOneFileThatIsReadInRanges() throws Exception {
    get("/out/0", false);
    files.commit("/out/0", "/out/1");

    assertRefused("/out/0", false);
  }

  @Test
  void aListingThatLacksNewPartsIsNoGood() throws Exception {
    list();
    files.commit("/out/0", "/out/1", "/out/2");

    assertRefused("/out/0", true);
  }

  @Test
  void aFileThatIsReplacedByItselfStopsNobody() throws Exception {
    get("/out/0", true);
    files.commit("/out/0");

    assertThat(get("/out/1", true)).isEqualTo(1);
    assertThat(get("/out/0", true)).isEqualTo(2);
  }

  @Test
  void aSecondReaderWaitsUntilTheFirstHasBeenRefused() throws Exception {
    list();
    try (var _ = versions.admit(entry("/out/0"), true, true, System.nanoTime())) {
      files.commit("/out/0", "/out/1");
      assertThat(versions.listed(files.list("/out/"), System.nanoTime())).isFalse();
    }

    assertRefused("/out/1", true);
  }

  private void list() throws Exception {
    for (long start = System.nanoTime(); !versions.listed(files.list("/out/"), start); ) {}
  }

  private long get(String path, boolean whole) throws Exception {
    for (long start = System.nanoTime(); ; ) {
      try (var reading = versions.admit(entry(path), whole, true, start)) {
        if (reading != null) {
          return entry(path).getStart();
        }
      }
    }
  }

  private Entry entry(String path) {
    return requireNonNull(files.find(path));
  }

  private void assertRefused(String path, boolean whole) {
    assertThatThrownBy(() -> get(path, whole)).hasMessageContaining("was replaced");
  }
}
