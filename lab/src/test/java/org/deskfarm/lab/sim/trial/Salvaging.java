package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/** The steps of stories in which the catalogue is lost. */
final class Salvaging {
  static final int PCS = 12;
  static final long CALM_MILLIS = 15_000;
  static final Office.Plan BEFORE_TAGS = new Office.Plan(PCS, 1, 1, 0, false);

  private Salvaging() {}

  static Map<Pc, VirtualSeatDisk> backUp(Office office) {
    Map<Pc, VirtualSeatDisk> backups = new HashMap<>();
    office.pcs.forEach(pc -> backups.put(pc, pc.seatDisk.image()));
    return backups;
  }

  static void putBack(Office office, Map<Pc, VirtualSeatDisk> backups, List<Pc> late) {
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.seatDisk = requireNonNull(backups.get(pc)));
    office.pcs.stream().filter(pc -> !late.contains(pc)).forEach(Pc::start);
  }

  static void upgrade(Office office, List<Pc> pcs) {
    office.keepsTags = true;
    for (Pc pc : pcs) {
      pc.crash();
      pc.start();
      office.runFor(5_000);
    }
  }

  static List<Long> putFolder(Scene scene, String name) {
    return putFolder(scene, name, List.of("a", "b", "c", "d", "e", "f", "g/h", "g/i"));
  }

  static List<Long> putFolder(Scene scene, String name, List<String> files) {
    scene.office.history.letFork();
    List<Long> objects = new ArrayList<>();
    scene.user.<Reply>await("it is put", done -> scene.user.putFolder(name, files, objects, done));
    scene.office.runFor(CALM_MILLIS);
    return objects;
  }

  static List<Long> output(Scene scene, String name) {
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 8)));
    scene.office.runFor(CALM_MILLIS);
    List<Long> chunks = scene.office.ledger.names.chunks(name);
    scene.office.history.letFork();
    return chunks;
  }

  static void move(User user, String from, String to) {
    change(user, StoreRequest.newBuilder().setMove(Move.newBuilder().setFrom(from).setTo(to)));
  }

  static List<Long> put(Scene scene, String name, int chunks) {
    List<Long> objects = new ArrayList<>();
    scene.user.<Reply>await("it is put", done -> scene.user.put(name, chunks, objects, done));
    return objects;
  }

  static Rescuer loseCatalogue(Office office, List<Pc> late) {
    wipeSeats(office);
    return recover(office, late);
  }

  static void wipeSeats(Office office) {
    office.history.letFork();
    for (Pc pc : office.pcs) {
      pc.cutPower();
      pc.seatDisk = new VirtualSeatDisk(office.timeline, false);
    }
  }

  static Rescuer recover(Office office, List<Pc> late) {
    office.pcs.stream().filter(pc -> !late.contains(pc)).forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();
    office.runFor(CALM_MILLIS);
    admin.salvage(false);
    return admin;
  }

  static void remove(User user, String name, boolean purge) {
    change(
        user,
        StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath(name).setPurge(purge)));
  }

  static void change(User user, StoreRequest.Builder request) {
    assertThat(user.<Reply>await("it is done", done -> user.ask(request, done)).hasRefusal())
        .isFalse();
  }

  static List<Long> chunks(Rescuer admin, String name) {
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(name));
    return User.chunksIn(admin.user.await("it is opened", done -> admin.user.ask(open, done)));
  }

  static long unnamed(Rescuer admin) {
    var fsck = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/"));
    return admin.ask(Request.newBuilder().setStore(fsck)).getStore().getFsck().getUnnamed();
  }
}
