package org.deskfarm.cli.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.Entry;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ViewsTest {
  private static final String[] PARTS = {"/a/out/0", "/a/out/1", "/a/out/x/0", "/a/out/y/0"};

  private final FakeFiles files = new FakeFiles();
  private final Views views = new Views(files, 10);
  private final View view = views.named("deskfarm");

  ViewsTest() {
    files.commit(PARTS);
  }

  @Test
  void aReplacedFolderIsReadOnlyUnderANewName() throws Exception {
    view.find("/a/out/x/0");
    files.replace("/a/out", PARTS);

    assertRefused(() -> view.list("/a/out/"));
    assertThat(read(views.named("deskfarm-2"), "/a/out/x/0")).isEqualTo(2);
    for (String part : PARTS) {
      assertRefused(() -> view.find(part));
    }
    assertThat(view.list("/a/")).hasSize(1);
  }

  @Test
  void anEmptyPartOfAReplacedFolderIsNotTakenForTheOldOne() throws Exception {
    files.empty("/a/out/0");
    assertThat(view.find("/a/out/0")).isNotNull();
    files.replace("/a/out", PARTS);
    files.empty("/a/out/0");

    assertRefused(() -> view.find("/a/out/0"));
  }

  @Test
  void aPartThatWentWithItsFolderIsNotJustMissing() throws Exception {
    view.list("/a/out/");
    assertThat(view.find("/a/out/2")).isNull();
    files.replace("/a/out");

    assertRefused(() -> view.find("/a/out/1"));
    assertRefused(() -> view.list("/a/out/x/"));
  }

  @Test
  void filesComeAndChangeInAFolderThatStays() throws Exception {
    view.requireOnlyVersion(requireNonNull(view.find("/a/out/0")));
    files.commit("/a/out/0", "/a/out/2");

    assertThat(read(view, "/a/out/2")).isEqualTo(2);
    assertThat(read(view, "/a/out/1")).isEqualTo(1);
    Entry again = requireNonNull(view.find("/a/out/0"));
    assertThat(again.getStart()).isEqualTo(2);
    assertRefused(() -> view.requireOnlyVersion(again));
  }

  @Test
  void aBucketRemembersAllOfTheLargestPut() {
    var roomy = new Views(files, Gateway.PATHS_REMEMBERED);
    View all = roomy.named("deskfarm");
    for (int file = 0; file < Paths.FILES_PER_PUT; file++) {
      all.show(Entry.newBuilder().setPath("/" + file).setFolder(true).build());
      all.show(Entry.newBuilder().setPath("/" + file + "/note").build());
    }
    assertThat(roomy.named("deskfarm").size()).isEqualTo(2 * Paths.FILES_PER_PUT);
  }

  @Test
  void aBucketThatWasForgottenStaysShut() throws Exception {
    for (String bucket : List.of("deskfarm", "deskfarm-2", "deskfarm-3")) {
      views.named(bucket).find("/a/out/x/0");
    }

    assertThat(read(views.named("deskfarm-2"), "/a/out/0")).isEqualTo(1);
    assertThatThrownBy(() -> views.named("deskfarm")).hasMessageContaining("new name");
  }

  @Test
  void noReplacementBetweenTwoLookUpsMixesVersions() throws Exception {
    var random = new Random(1);
    var restless =
        new FakeFiles() {
          @Override
          public @Nullable Entry find(String path) {
            if (random.nextInt(12) == 0) {
              replace("/a/out", PARTS);
            }
            return super.find(path);
          }
        };
    restless.commit(PARTS);
    int refused = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      var fresh = new View(restless);
      List<Long> read = new ArrayList<>();
      for (int request = 0; request < 4; request++) {
        try {
          read.add(read(fresh, PARTS[random.nextInt(PARTS.length)]));
        } catch (S3Exception e) {
          refused++;
        }
      }
      assertThat(read.stream().distinct()).hasSizeLessThan(2);
    }
    assertThat(refused).isBetween(1_000, 7_000);
  }

  @Test
  void aFolderThatAListingHasShownOrIsYetToEnterDoesNotJustVanish() throws Exception {
    var shallow = new Walk(view, new Walk.Query("a/", "/", "", Long.MAX_VALUE));
    shallow.take(requireNonNull(shallow.peek()));
    var deep =
        new Walk(
            views.named("deskfarm-2"), new Walk.Query("a/out/", "", "a/out/x", Long.MAX_VALUE));
    files.replace("/a/out/x");
    assertRefused(deep::peek);
    files.replace("/a/out");
    assertRefused(() -> view.list("/a/out/"));
  }

  @Test
  void aFileIsAsNewAsTheLastFolderThatWasNamedAboveIt() throws Exception {
    files.replace("/a/out/x", "/a/out/x/0");
    assertThat(requireNonNull(view.find("/a/out/x/0")).getNaming().getSerial()).isEqualTo(2);
    assertThat(view.list("/a/out/y/").getFirst().getNaming().getSerial()).isEqualTo(1);
  }

  private static long read(View view, String path) throws Exception {
    return requireNonNull(view.find(path)).getStart();
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("has changed").hasMessageContaining("deskfarm-");
  }
}
