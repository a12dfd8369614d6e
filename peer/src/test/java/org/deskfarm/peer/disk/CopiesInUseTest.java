package org.deskfarm.peer.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.deskfarm.format.wire.DeleteObjects;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.LocalStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task reads its PC's own copies in place, and the store may give them up at any time. */
class CopiesInUseTest extends OfficeTest {
  private Sample input;

  @BeforeEach
  void put() throws Exception {
    open("aaa");
    input = Sample.of(1000);
    office.put(input);
  }

  @Test
  void aTasksInputOutlastsTheCopyThatItWasFoundIn() throws Exception {
    Fetched<Extent> fetched = fetch();
    LocalStore.Use first = requireNonNull(keep(fetched));
    LocalStore.Use second = requireNonNull(keep(fetched));

    deleteAndWait();
    assertThat(peer(0).inventory()).isEmpty();
    input.assertInFiles(fetched, 0);
    first.close();
    deleteAndWait();
    input.assertInFiles(fetched, 0);

    second.close();
    eventually(() -> Files.notExists(peer(0).fileOf(input.id())));
  }

  @Test
  void aCopyThatWentBeforeTheTaskBeganIsFetchedAgain() throws Exception {
    Fetched<Extent> stale = fetch();
    deleteAndWait();
    assertThat(keep(stale)).isNull();

    Fetched<Extent> fresh = fetch();
    assertThat(keep(fresh)).isNotNull();
    input.assertInFiles(fresh, 0);
  }

  private Fetched<Extent> fetch() throws Exception {
    return office.fetch(peer(0), List.of(input.piece(0)));
  }

  private LocalStore.@Nullable Use keep(Fetched<Extent> fetched) {
    return peer(0).storage.keepFilesOf(fetched.found().values().stream());
  }

  /** One order's files go in turn, so the input has had its turn once a second one has gone. */
  private void deleteAndWait() throws Exception {
    Sample other = Sample.of(10);
    office.put(other);
    var both = DeleteObjects.newBuilder().addObjects(input.id()).addObjects(other.id());
    peer(0).storage.execute(StoreOrder.newBuilder().setDelete(both).build());
    eventually(() -> Files.notExists(peer(0).fileOf(other.id())));
  }
}
