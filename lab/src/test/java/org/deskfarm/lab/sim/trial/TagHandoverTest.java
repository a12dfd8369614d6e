package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.put;

import java.util.List;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Request;
import org.junit.jupiter.api.Test;

class TagHandoverTest {
  private static final long POLL_MILLIS = 500;

  @EverySeed
  void aDrainWaitsUntilThreeOtherHoldersHaveTheTag(long seed) {
    drainsOnceOneMoreCanWrite(seed, true);
  }

  @EverySeed
  void anotherPcStandsInForHoldersThatCannotTakeIt(long seed) {
    drainsOnceOneMoreCanWrite(seed, false);
  }

  private static void drainsOnceOneMoreCanWrite(long seed, boolean holder) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    office.runFor(CALM_MILLIS);
    List<Pc> tagged = leaveTagsOn(office, chunk, 3);
    var admin = new Rescuer(office);

    assertThat(mayGo(office, admin, tagged.getFirst())).isFalse();

    Pc mended =
        office.pcs.stream()
            .filter(pc -> !tagged.contains(pc) && pc.disk.holdsIntact(chunk) == holder)
            .findFirst()
            .orElseThrow();
    mended.disk.failsTags = false;
    assertThat(mayGo(office, admin, tagged.getFirst())).isTrue();
    assertThat(Receipts.tagged(mended, chunk)).isTrue();
  }

  @Test
  void aTrimWaitsUntilThreeOtherHoldersHaveTheTag() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    office.runFor(CALM_MILLIS);
    List<Pc> tagged = leaveTagsOn(office, chunk, 3);

    tagged.getFirst().disk.full = true;
    office.runFor(4 * CALM_MILLIS);

    assertThat(office.contents.holders(chunk))
        .filteredOn(pc -> Receipts.tagged(pc, chunk))
        .as("holders that have the tag")
        .hasSize(3);
  }

  @Test
  void aRevocationWaitsUntilAnotherHolderHasTheTag() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    office.runFor(CALM_MILLIS);
    String tagged = leaveTagsOn(office, chunk, 1).getFirst().name();
    var question = AccessRequest.newBuilder().setRelianceOn(tagged).addToRevoke(tagged);

    assertThat(mayGo(office, new Rescuer(office), question))
        .as("the only holder of the tag may be revoked")
        .isFalse();
  }

  /** Returns the holders that keep the chunk's tag. No other disk can write one. */
  private static List<Pc> leaveTagsOn(Office office, long chunk, int holders) {
    List<Pc> tagged = office.contents.holders(chunk).subList(0, holders);
    assertThat(tagged).allMatch(pc -> Receipts.tagged(pc, chunk));
    for (Pc pc : office.pcs) {
      if (!tagged.contains(pc)) {
        pc.disk.failsTags = true;
        pc.disk.tags.remove(chunk);
      }
    }
    return tagged;
  }

  private static boolean mayGo(Office office, Rescuer admin, Pc pc) {
    return mayGo(office, admin, AccessRequest.newBuilder().setRelianceOn(pc.name()));
  }

  private static boolean mayGo(Office office, Rescuer admin, AccessRequest.Builder question) {
    for (long end = office.now() + 2 * CALM_MILLIS; office.now() < end; ) {
      var answer = admin.ask(Request.newBuilder().setAccess(question)).getAccess();
      if (answer.getReliance().getShortOfCopies() + answer.getReliance().getUnread() == 0) {
        return true;
      }
      office.runFor(POLL_MILLIS);
    }
    return false;
  }
}
