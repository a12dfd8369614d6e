package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.DeleteObjects;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class CopiesInUseTest extends OfficeTest {
  @Test
  @KnownBug(
      slug = "trim_takes_input_from_running_map",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A copy that the store gives up is deleted under the task that is reading it, and the"
              + " attempt fails with its input called damaged.",
      failsWith = "to exist")
  void aTasksInputOutlastsTheCopyThatItWasFoundIn() throws Exception {
    open("aaa");
    Sample input = Sample.of(1000);
    office.put(input);
    Extent extent = office.fetch(peer(0), List.of(input.piece(0))).found().get(input.piece(0));

    peer(0)
        .storage
        .execute(
            StoreOrder.newBuilder()
                .setDelete(DeleteObjects.newBuilder().addObjects(input.id()))
                .build());
    // A delete that is put off is right too.
    Thread.sleep(2_000);

    assertThat(Path.of(extent.getFile())).exists();
  }
}
