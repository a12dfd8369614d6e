package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RestoreBegin;
import org.deskfarm.format.wire.RestoreStep;
import org.deskfarm.format.wire.RestoredObjects;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.lab.pc.ModelWrite;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One office's backup goes into another, whose leader dies at every step. */
@Tag("slow")
class RestorationTest {
  private static final Identity ADMIN = new Identity(Identity.Role.ADMIN, User.NAME);

  @EverySeed
  void aRestoreOutlastsItsLeadersAndLeavesNoGarbage(long seed) {
    Restored restored = restore(seed);
    new Convergence(restored.office).require();
  }

  @Test
  void itCanBeRunAgainAfterARecoveryFromACopyOfItsMiddle() {
    Restored restored = restore(1);
    Rescuer admin = recoverFromMiddle(restored);
    restored.steps.forEach(step -> step(restored.office, admin.user, step));
    restored.office.runFor(Salvaging.CALM_MILLIS);
    assertThat(restored.names.all())
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(Salvaging.chunks(admin, name))
                    .isEqualTo(restored.names.chunks(name))
                    .allMatch(restored.office.contents::safe));
  }

  @Test
  void filesWhoseObjectsThatCopyHasComeBackFromTheirTags() {
    Rescuer admin = recoverFromMiddle(restore(1));
    var list = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/"));
    assertThat(User.chunksIn(ask(admin.user, list))).as("what has come back").isNotEmpty();
  }

  private record Restored(
      Office office,
      NamespaceModel names,
      Map<Pc, VirtualSeatDisk> middle,
      List<RestoreStep.Builder> steps) {}

  private static Rescuer recoverFromMiddle(Restored restored) {
    Office office = restored.office;
    office.ledger.names.all().stream()
        .toList()
        .forEach(name -> office.ledger.names.remove(name, true));
    Salvaging.putBack(office, restored.middle, List.of());
    var admin = new Rescuer(office);
    office.runFor(Salvaging.CALM_MILLIS);
    var _ = admin.recover();
    office.runFor(Salvaging.CALM_MILLIS);
    admin.salvage(false);
    office.runFor(Salvaging.CALM_MILLIS);
    return admin;
  }

  private static Restored restore(long seed) {
    var old = new Scene(seed, 6);
    long job = old.submit(old.job(Code.Kind.STEADY, 100, 2));
    old.awaitCommit(job);
    StoreReply backup = ask(old.user, StoreRequest.newBuilder().setBackup(true)).getStore();
    assertThat(backup.hasMore()).isFalse();
    List<Long> objects = old.office.ledger.promised().distinct().toList();

    var office = new Office(seed, new Office.Plan(8, 2, 1, 0), null);
    var admin = new User(office, ADMIN);
    var begin =
        RestoreBegin.newBuilder()
            .setLastJob(job)
            .setLastLease(ObjectIds.lease(Collections.max(objects)));
    step(office, admin, RestoreStep.newBuilder().setBegin(begin));
    var arrived = RestoredObjects.newBuilder();
    // The job's code is among them, and belongs to no file.
    for (long id : objects) {
      ObjectRef object = office.contents.create(id, 0, Purpose.FILE, old.office.contents.rows(id));
      var write = new ModelWrite(admin.station, object, Place.getDefaultInstance());
      arrived.addObjects(
          admin.<StoredObject>await("it is stored", done -> store(admin, write, done)));
    }
    office.pcs.forEach(Pc::crash);
    office.pcs.forEach(Pc::start);
    office.runFor(30_000);
    assertThat(objects)
        .as("what has yet to be logged is no garbage")
        .allMatch(office.contents::safe);
    step(office, admin, RestoreStep.newBuilder().setObjects(arrived));
    Map<Pc, VirtualSeatDisk> middle = Salvaging.backUp(office);
    var part = RestoreStep.newBuilder().setPart(backup.getBackup().getPart());
    var finish = RestoreStep.newBuilder().setFinish(false);
    step(office, admin, part);
    step(office, admin, finish);

    NamespaceModel names = old.office.ledger.names;
    names.all().forEach(name -> office.ledger.names.create(name, names.chunks(name)));
    office.await(
        "all is tagged", 120_000, () -> names.kept().allMatch(id -> office.contents.tags(id) >= 3));
    return new Restored(
        office, names, middle, List.of(RestoreStep.newBuilder().setBegin(begin), part, finish));
  }

  private static void store(User user, ModelWrite write, Consumer<StoredObject> done) {
    write.store(done, () -> user.station.loop.after(500, () -> store(user, write, done)));
  }

  private static void step(Office office, User admin, RestoreStep.Builder step) {
    ask(admin, StoreRequest.newBuilder().setListSnapshots("/"));
    Pc leader = office.leader();
    List<Reply> replies = new ArrayList<>();
    admin.station.loop.execute(
        () -> admin.change(StoreRequest.newBuilder().setRestoreStep(step.setRun(1)), replies::add));
    office.runFor(admin.station.loop.random().nextLong(30));
    leader.crash();
    leader.start();
    office.await("the step is answered", 120_000, () -> !replies.isEmpty());
    assertThat(replies.getFirst().getRefusal().getMessage()).isEmpty();
  }

  private static Reply ask(User user, StoreRequest.Builder request) {
    return user.await("it is answered", done -> user.ask(request, done));
  }
}
