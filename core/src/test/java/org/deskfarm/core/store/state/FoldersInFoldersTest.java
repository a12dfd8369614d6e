package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.ListedDay;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Preparation;
import org.junit.jupiter.api.Test;

/** A table is no part of the folder that it lies in, and a partition is part of its output. */
final class FoldersInFoldersTest {
  private final TableHistory office = new TableHistory();
  private final TypedStore store = office.store;

  @Test
  void aTableIsNoneOfASyncedFoldersFiles() {
    office.insert("/book/open");
    for (int day : List.of(Days.UNDATED, Days.ALL)) {
      List<ListedDay> none = List.of(ListedDay.newBuilder().setDay(day).build());
      assertThatCode(() -> Days.requireAsListed(none, "/book", office.catalogue().names, Set.of()))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aPartitionedOutputIsReplacedUnlessSomethingElseLiesInIt() {
    for (int night = 0; night < 2; night++) {
      store.run("ann start /lake");
      List<NamedFile> files =
          Stream.of("year=2024/line=a/part-0", "year=2025/line=a/part-0")
              .map(path -> NamedFile.newBuilder().setPath(path).build())
              .toList();
      office.catalogue().publish("/lake", "ann", files, Preparation.getDefaultInstance());
    }
    store.run("ann job /lake/year=2024/line=b");
    assertThat(store.refusal("ann start /lake")).contains("/lake/year=2024 isn't part of one");
    store.run("ann rm /lake/year=2024/line=b");
    office.insert("/lake/year=2026");
    assertThat(store.refusal("ann start /lake")).contains("/lake/year=2026 isn't part of one");
  }
}
