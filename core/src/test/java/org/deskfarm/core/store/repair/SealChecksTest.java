package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.DoubtCopies;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;

class SealChecksTest {
  private final FakeOffice office = new FakeOffice(3, 1);
  private final List<Long> own = office.put("/own", 2);

  @Test
  void everyHolderGetsTheKeyOfTheOneObject() {
    long id = own.getLast();
    var key = ByteString.copyFrom(new byte[32]);

    List<FakeOffice.Given> checks = doubt("/own", id);

    assertThat(checks).map(FakeOffice.Given::to).hasSameElementsAs(office.holders(id));
    assertThat(checks)
        .map(given -> given.order().getCheckSeal())
        .containsOnly(Seals.checkOf(office.catalogue.objects.ref(id), key))
        .noneMatch(check -> check.getKey().equals(key));
  }

  @Test
  void noObjectIsTriedWithAnotherFilesKey() {
    office.put("/other", 1);
    for (String path : List.of("/other", "/", "/gone")) {
      assertThat(doubt(path, own.getFirst())).isEmpty();
    }
  }

  private List<FakeOffice.Given> doubt(String path, long id) {
    office.ask(
        StoreRequest.newBuilder().setDoubt(DoubtCopies.newBuilder().setPath(path).addObjects(id)));
    office.run(1_000);
    return office.orders.stream().filter(given -> given.order().hasCheckSeal()).toList();
  }
}
