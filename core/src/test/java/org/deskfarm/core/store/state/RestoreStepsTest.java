package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.RestoreBegin;
import org.deskfarm.format.wire.RestoreStep;
import org.deskfarm.format.wire.RestoredObjects;
import org.deskfarm.format.wire.StoredObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestoreStepsTest {
  private static final Identity ADMIN = new Identity(Identity.Role.ADMIN, "admin");

  private final FakeOffice office = new FakeOffice(4, 1);
  private long lastJob;

  @BeforeEach
  void countJobs() {
    office.catalogue.restoration.include(new Numbers());
  }

  @Test
  void anyMomentMayFollowAnInterruptedOneWhileNobodyHasUsedTheCluster() {
    begin(2, 5);
    begin(7, 9);
    begin(1, 3);
    begin(8, 12);
    assertThat(lastJob).isEqualTo(8);
    assertThat(office.catalogue.openLease()).isEqualTo(13);
  }

  @Test
  void aLaterMomentNeverClaimsTheNumberOfAJobThatRanHere() {
    begin(2, 5);
    lastJob++;
    assertThatThrownBy(() -> begin(3, 5)).hasMessageContaining("--restore-point");
    begin(1, 5);
    begin(2, 5);
    assertThatThrownBy(() -> begin(3, 5)).hasMessageContaining("empty cluster");
  }

  /** Release 0.5.0 accepts versions up to 2, and would count a table's deleted rows. */
  @Test
  void aBackupIsOfAVersionThatReleasesWithoutTablesRefuse() {
    assertThat(office.catalogue.restoration.backUp().next().getBackup().getHead().getVersion())
        .isGreaterThan(2);
  }

  @Test
  void nothingGetsANameWhileAChunkLacksItsThirdCopy() {
    var old = new FakeOffice(4, 2);
    old.catalogue.restoration.include(new Numbers());
    long chunk = old.put("/claims", 1).getFirst();
    begin(0, ObjectIds.lease(chunk));
    step(
        RestoreStep.newBuilder()
            .setPart(old.catalogue.restoration.backUp().next().getBackup().getPart()));

    arrive(chunk, 2);
    assertThatThrownBy(() -> step(RestoreStep.newBuilder().setFinish(false)))
        .hasMessageContaining("run it again");
    assertThat(office.catalogue.names.find("/claims")).isNull();

    arrive(chunk, 3);
    step(RestoreStep.newBuilder().setFinish(false));
    assertThat(office.catalogue.names.find("/claims")).isNotNull();
  }

  private void arrive(long chunk, int copies) {
    StoredObject stored = office.write(chunk, office.peers.subList(0, copies));
    step(RestoreStep.newBuilder().setObjects(RestoredObjects.newBuilder().addObjects(stored)));
  }

  private void begin(long job, int lease) {
    step(
        RestoreStep.newBuilder()
            .setBegin(RestoreBegin.newBuilder().setLastJob(job).setLastLease(lease)));
  }

  private void step(RestoreStep.Builder step) {
    office.catalogue.restoration.apply(step.setRun(1).build(), ADMIN);
  }

  private final class Numbers implements EndedJobs {
    @Override
    public List<ByteString> images() {
      return List.of();
    }

    @Override
    public long lastJob() {
      return lastJob;
    }

    @Override
    public void goOnFrom(long last) {
      lastJob = Math.max(lastJob, last);
    }

    @Override
    public void enter(List<ByteString> images) {}
  }
}
