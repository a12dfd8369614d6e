package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.StoreReply;
import org.junit.jupiter.api.Test;

final class LongAnswersTest {
  private static final Identity ANN = TypedStore.user("ann");

  /** Each asks for its next page in turn, and begins again when it has lost its place. */
  @Test
  void moreListingsThanFitAllEnd() {
    var answers = new PagedAnswers(new FakeLoop(1));
    List<StoreReply> open = new ArrayList<>();
    IntStream.range(0, 100).forEach(_ -> open.add(answers.first(threePages(), ANN).getStore()));
    for (int round = 0; round < 20; round++) {
      open.replaceAll(
          page -> {
            try {
              return answers.next(page.getMore(), ANN).getStore();
            } catch (Refused _) {
              return answers.first(threePages(), ANN).getStore();
            }
          });
      open.removeIf(page -> !page.hasMore());
    }
    assertThat(open.size()).isZero();
  }

  @Test
  void aCheckOfAllFilesListsOneWhoseSnapshotsNameMakesItsPathTooLong() {
    var store = new TypedStore();
    String longest = "/l" + ("/" + "d".repeat(250)).repeat(16) + "/" + "f".repeat(77);
    store.run("ann put " + longest, "ann snapshot /l", "ann purge /l");
    assertThat(TreeWalk.all(store.catalogue.selection(ANN).readableParts("/")).count()).isOne();
  }

  private static PagedAnswers.Answer threePages() {
    return new PagedAnswers.Answer() {
      private int left = 3;

      @Override
      public boolean hasNext() {
        return left > 0;
      }

      @Override
      public StoreReply.Builder next() {
        left--;
        return StoreReply.newBuilder();
      }

      @Override
      public int references() {
        return 30_000;
      }
    };
  }
}
