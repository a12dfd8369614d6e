package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.lab.sim.trial.Salvaging.BEFORE_TAGS;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.change;
import static org.deskfarm.lab.sim.trial.Salvaging.chunks;
import static org.deskfarm.lab.sim.trial.Salvaging.loseCatalogue;
import static org.deskfarm.lab.sim.trial.Salvaging.move;
import static org.deskfarm.lab.sim.trial.Salvaging.output;
import static org.deskfarm.lab.sim.trial.Salvaging.put;
import static org.deskfarm.lab.sim.trial.Salvaging.putFolder;
import static org.deskfarm.lab.sim.trial.Salvaging.recover;
import static org.deskfarm.lab.sim.trial.Salvaging.remove;
import static org.deskfarm.lab.sim.trial.Salvaging.upgrade;
import static org.deskfarm.lab.sim.trial.Salvaging.wipeSeats;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.lab.pc.ObjectDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A put or an output comes back from its tags whole, or waits. */
@Tag("slow")
class RecoveredFoldersTest {
  @EverySeed
  void anOutputWaitsWholeForHoldersThatReturnLater(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 3)));
    List<Long> output = office.ledger.names.chunks("/output0");
    office.runFor(CALM_MILLIS);
    List<Pc> late = office.contents.holders(output.getLast());

    Rescuer admin = loseCatalogue(office, late);

    assertThat(chunks(admin, "/recovered/output0")).isEmpty();
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/output0")).isEqualTo(output);
  }

  @Test
  void partsOfTwoJobsComeBackFromOneFolder() {
    var scene = new Scene(1, PCS);
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    scene.office.history.letFork();
    move(scene.user, "/output0/part-00000", "/week/monday");
    move(scene.user, "/output1/part-00000", "/week/tuesday");
    move(scene.user, "/output1/_SUCCESS", "/week/_SUCCESS");
    scene.office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(chunks(admin, "/recovered/week/monday")).as("the gathered parts").isNotEmpty();
  }

  @Test
  void anAlteredOutputComesBackWholeOrNotAtAll() {
    var scene = new Scene(1, PCS);
    List<Long> output = output(scene, "/output0");
    put(scene, "/output0/_NOTE", 1);
    scene.office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(scene.office, scene.office.contents.holders(output.getLast()));

    List<Long> back = chunks(admin, "/recovered/output0");
    assertThat(back.isEmpty() || back.containsAll(output)).as("all of it or none").isTrue();
  }

  @Test
  void aFolderComesBackToItsOwner() {
    var scene = new Scene(1, PCS);
    var ann = new User(scene.office, new Identity(Identity.Role.USER, "ann"));
    ann.<Reply>await("it is put", done -> ann.put("/claims/may", 1, done));
    put(scene, "/june", 1);
    move(scene.user, "/june", "/claims/june");
    scene.office.runFor(CALM_MILLIS);

    loseCatalogue(scene.office, List.of());

    var again = new User(scene.office, new Identity(Identity.Role.USER, "ann"));
    Reply reply = again.await("it is put", done -> again.put("/recovered/claims/july", 1, done));
    assertThat(reply.getRefusal().getMessage()).as("a put by the folder's owner").isEmpty();
  }

  @EverySeed
  void theLatePartsOfAnAlteredOutputComeBackWithTheRest(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> all = new ArrayList<>(output(scene, "/output0"));
    List<String> seats =
        office.history.seating().getSeatsList().stream().map(Contact::getName).toList();
    // The put that follows needs most of the seats.
    List<Pc> late =
        all.reversed().stream()
            .map(office.contents::holders)
            .filter(
                holders ->
                    2 * holders.stream().map(Pc::name).filter(seats::contains).count()
                        < seats.size())
            .findFirst()
            .orElseThrow();
    late.forEach(Pc::crash);
    office.runFor(2_000);
    all.addAll(put(scene, "/output0/_NOTE", 1));
    office.runFor(CALM_MILLIS);
    Rescuer admin = loseCatalogue(office, late);

    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);

    assertThat(chunks(admin, "/recovered/output0")).containsExactlyInAnyOrderElementsOf(all);
  }

  @EverySeed
  void aFolderThatWasPutWaitsWholeForHoldersThatReturnLater(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    List<Pc> late = office.contents.holders(put.get(3));

    Rescuer admin = loseCatalogue(office, late);

    assertThat(chunks(admin, "/recovered/tree")).isEmpty();
    assertThat(admin.salvage(false).incomplete()).contains("/tree");
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(put);
  }

  @Test
  void discardingKeepsTheWholeFilesOfAFolderThatLostOne() {
    var scene = new Scene(1, PCS);
    List<Long> put = putFolder(scene, "/tree");
    scene.office.contents.destroyEverywhere(put.remove(3));
    Rescuer admin = loseCatalogue(scene.office, List.of());

    admin.salvage(true);
    scene.office.runFor(CALM_MILLIS);

    assertThat(chunks(admin, "/recovered/tree")).isEmpty();
    assertThat(chunks(admin, "/recovered-incomplete/tree")).isEqualTo(put);
    assertThat(put).allMatch(id -> scene.office.contents.copies(id) >= 3);
  }

  @Test
  void aFolderComesBackInOnePlaceThoughSomeTagsMissedItsMoveAndAPurge() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    long stale = put.get(6);
    Map<Pc, TagBatch> old = new HashMap<>();
    office.contents.holders(stale).forEach(pc -> old.put(pc, pc.disk.tags.get(stale)));
    move(scene.user, "/tree", "/moved/tree");
    remove(scene.user, "/moved/tree/b", true);
    put.remove(1);
    office.runFor(CALM_MILLIS);
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.disk.tags.remove(stale));
    old.forEach((pc, tag) -> pc.disk.tags.put(stale, tag));

    Rescuer admin = recover(office, List.of());

    assertThat(chunks(admin, "/recovered/moved/tree")).isEqualTo(put);
  }

  @Test
  void aFolderIsNotMixedWithTheOneThatItReplaced() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> old = putFolder(scene, "/tree");
    Map<Pc, ObjectDisk> before = new HashMap<>();
    office.pcs.forEach(pc -> before.put(pc, pc.disk.image()));
    var remove = Remove.newBuilder().setPath("/tree").setRecursive(true);
    change(scene.user, StoreRequest.newBuilder().setRemove(remove));
    List<Long> latest = put(scene, "/tree/new", 1);
    wipeSeats(office);
    before.forEach((pc, disk) -> pc.disk.tags.putAll(disk.tags));

    Rescuer admin = recover(office, List.of());

    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(latest);
    assertThat(chunks(admin, "/recovered-2/tree")).isEqualTo(old);
  }

  @Test
  void aRunThatIsCutShortShowsNoPartOfAFolderAndTheNextGoesOn() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    wipeSeats(office);
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();
    office.runFor(CALM_MILLIS);

    int runs = 0;
    for (; chunks(admin, "/recovered/tree").isEmpty() && runs < put.size(); runs++) {
      assertThatThrownBy(() -> admin.salvage(false, cutShort(admin))).hasMessage("killed");
    }

    assertThat(runs).isGreaterThan(1);
    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(put);
    assertThat(chunks(admin, "/")).isEqualTo(put);
  }

  @Test
  void aGapIsNamedAtTheTopOfItsPutAndInEveryFolderThatWaitsForIt() {
    var scene = new Scene(1, PCS);
    List<Long> data = putFolder(scene, "/all/first", List.of("2025/x", "2026/y"));
    putFolder(scene, "/all/inbox", List.of("a", "b"));
    move(scene.user, "/all/first", "/all/data");
    move(scene.user, "/all/inbox/a", "/all/data/a");
    put(scene, "/all/data/note", 1);
    put(scene, "/all/inbox/note", 1);
    List<Long> other = put(scene, "/all/other", 1);
    scene.office.runFor(CALM_MILLIS);
    scene.office.contents.destroyEverywhere(data.getLast());

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(chunks(admin, "/recovered/all")).isEqualTo(other);
    assertThat(admin.salvage(false).incomplete()).containsExactly("/all/data", "/all/inbox");
  }

  @Test
  void aGapInAPutFromBeforeAnUpgradeHoldsBackNoOtherPut() {
    var scene = new Scene(1, BEFORE_TAGS, 1);
    List<Long> first = putFolder(scene, "/claims/jan", List.of("a", "b"));
    upgrade(scene.office, scene.office.pcs);
    List<Long> later = putFolder(scene, "/claims/feb", List.of("a", "b"));
    scene.office.contents.destroyEverywhere(first.getLast());

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(chunks(admin, "/recovered/claims/feb")).as("the later put").isEqualTo(later);
    assertThat(chunks(admin, "/recovered/claims/jan")).isEmpty();
    assertThat(admin.salvage(false).incomplete()).containsExactly("/claims/jan");
  }

  @Test
  void aSecondLossWhileAFolderComesBackShowsNoPartAsWholeAndLosesNoFile() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    wipeSeats(office);
    office.pcs.forEach(Pc::start);
    var first = new Rescuer(office);
    assertThat(first.recover()).isPresent();
    office.runFor(CALM_MILLIS);
    assertThatThrownBy(() -> first.salvage(false, cutShort(first))).hasMessage("killed");
    assertThat(chunks(first, "/")).as("the staged part").isNotEmpty().hasSizeLessThan(put.size());
    office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(office, List.of());

    assertThat(chunks(admin, "/recovered")).doesNotContainAnyElementsOf(put);
    assertThat(admin.salvage(true).incomplete()).contains("/tree");
    assertThat(chunks(admin, "/recovered-incomplete")).containsExactlyInAnyOrderElementsOf(put);
  }

  /** The administrator's command dies once its first files have been taken. */
  private static Requests cutShort(Rescuer admin) {
    return request -> {
      Reply reply = admin.ask(request);
      if (request.getStore().hasSalvage()) {
        throw new IllegalStateException("killed");
      }
      return reply;
    };
  }
}
