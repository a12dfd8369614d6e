package org.deskfarm.cli.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.core.quorum.recovery.Survey.Source;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Holdings;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class SourceChoiceTest {
  private final Map<String, Holdings.Builder> peers = new TreeMap<>();
  private final Seating.Builder seating = Seating.newBuilder();

  @Test
  void aCopyThatDoesNotOpenGivesWayOnlyToOneThatHasItsChanges() throws Exception {
    laptop("a").setCopy(head(1, 20));
    laptop("b").setCopy(head(1, 20));
    laptop("stale").setCopy(head(1, 10));
    var choice = new SourceChoice(null, 0, false);
    Source first = choice.among(survey());

    Source second = choice.insteadOf(first, survey());

    assertThat(second.head()).isEqualTo(first.head());
    assertThat(second).isNotEqualTo(first);
    assertThatThrownBy(() -> choice.insteadOf(second, survey()))
        .hasMessageContainingAll("acknowledged", "--from stale:copy");
    assertThat(choose("stale:copy", 0).head()).isEqualTo(head(1, 10));
  }

  @Test
  void anEmptyCatalogueTakesThePlaceOfSuchACopyOnlyIfThatIsAskedFor() throws Exception {
    desktop("a").setCopy(head(1, 20));
    Source only = choose(null, 0);

    assertThatThrownBy(() -> new SourceChoice(null, 0, false).insteadOf(only, survey()))
        .hasMessageContaining("--from-tags");
    assertThat(new SourceChoice(null, 0, true).insteadOf(only, survey()).isBlank()).isTrue();
  }

  @Test
  void leavingOutAnEntryIsAdvisedAndDoneUnaskedOnlyIfNobodyHasSeenItApplied() throws Exception {
    seat("a", 1, 20).setFatalEntry(15);
    Holdings.Builder other = seat("b", 1, 20).setSeen(at(1, 14));

    assertThatThrownBy(() -> choose(null, 0)).hasMessageContainingAll("Restart", "--before 15");
    assertThat(choose(null, 15).sealed()).isFalse();

    other.setSeen(at(1, 15));

    assertThatThrownBy(() -> choose(null, 0))
        .hasMessageContaining("Restart")
        .hasMessageNotContaining("--before");
    assertThatThrownBy(() -> choose(null, 15)).hasMessageContainingAll("acknowledged", "--from");
    assertThat(choose("a", 15).peer().getName()).isEqualTo("a");
  }

  @Test
  void anEntryOfASupersededEpochStopsNoRecovery() throws Exception {
    seat("a", 1, 20).setFatalEntry(15);
    seat("b", 2, 20);

    assertThat(choose(null, 0).peer().getName()).isEqualTo("b");
  }

  @Test
  void anEntryIsLeftOutOnlyOfALogThatCanDoWithoutIt() throws Exception {
    seat("compacted", 1, 20).setSnapshotIndex(15);
    assertThatThrownBy(() -> choose(null, 15)).hasMessageContaining("can't be left out");
    assertThatThrownBy(() -> choose("compacted", 15)).hasMessageContaining("can't be left out");

    seat("whole", 1, 20);
    assertThat(choose(null, 15).peer().getName()).isEqualTo("whole");
  }

  @Test
  void aLogThatWasPutBackIsChosenOverItsPeersLaterCopy() throws Exception {
    seat("a", 1, 20).setCopy(head(2, 5)).setLogPutBack(true);

    assertThat(choose("a", 0).sealed()).isFalse();
    assertThat(choose("a:copy", 0).sealed()).isTrue();
    assertThat(choose(null, 0).sealed()).isTrue();
  }

  @Test
  void otherwiseOneOfAPeersTwoHistoriesMustBeNamed() throws Exception {
    Holdings.Builder peer = seat("a", 2, 5).setCopy(head(1, 20));

    assertThatThrownBy(() -> choose("a", 0)).hasMessageContainingAll("a:log", "a:copy");
    assertThat(choose("a:log", 0).sealed()).isFalse();
    assertThat(choose("a:copy", 0).sealed()).isTrue();

    peer.setCopy(head(2, 3));
    assertThat(choose("a", 0).sealed()).isFalse();
  }

  @Test
  void aDesktopOfAnOlderReleaseFoundsNothing() throws Exception {
    desktop("a").clearRelease();
    laptop("keeper").setCopy(head(1, 20));
    assertThatThrownBy(this::founder).hasMessageContaining("run another release: a");

    desktop("b");
    assertThat(founder()).isEqualTo("b");
  }

  @Test
  void changesThatASilentSeatMayHaveAreGivenUpOnlyIfThatIsAskedFor() throws Exception {
    seat("a", 1, 20);
    seating.setSeen(at(1, 20)).addSeatsBuilder().setName("dark");
    assertThat(choose(null, 0).peer().getName()).isEqualTo("a");

    seating.setSeen(at(1, 21));

    assertThatThrownBy(() -> choose(null, 0))
        .hasMessageContainingAll("acknowledged", "dark", "--from a:log");
    assertThat(choose("a:log", 0).peer().getName()).isEqualTo("a");
  }

  @Test
  void aSwitchIsCalledOffOnlyIfNoHolderCanHaveGoneOnWithIt() throws Exception {
    seat("a", 1, 20);
    seating.getLastSwitchBuilder().setRelease("99.0.0");
    seating.addSeatsBuilder().setName("b");
    assertThatThrownBy(() -> choose(null, 0)).hasMessageContainingAll("99.0.0", "--from a:log");

    Holdings.Builder other = seat("b", 1, 20);
    assertThat(choose(null, 0).sealed()).isFalse();
    assertThat(survey().rightfulRelease()).isEmpty();

    other.setRelease("99.0.0");
    assertThat(survey().rightfulRelease()).contains("99.0.0");
  }

  @Test
  void noRecoveryIsHandedToAReleaseThatTheOfficeHasLeft() {
    seat("a", 1, 20).setRelease("0.4.0");
    assertThat(survey().rightfulRelease()).contains("0.4.0");

    seating.getLastSwitchBuilder().setRelease(Releases.own().getVersion());

    assertThat(survey().rightfulRelease()).isEmpty();
  }

  @Test
  void norToAnEarlierOneThatWouldUndoChanges() {
    seat("a", 1, 20).setRelease("0.4.0");
    seating.setSeen(at(1, 21)).addSeatsBuilder().setName("dark");

    assertThatThrownBy(() -> new SourceChoice(null, 0, false).requireThisRelease(survey()))
        .hasMessageContaining("acknowledged");
    assertThatThrownBy(() -> new SourceChoice("a", 0, false).requireThisRelease(survey()))
        .hasMessageContaining("runs deskfarm 0.4.0");
  }

  private String founder() throws Exception {
    return SourceChoice.founder(survey(), choose(null, 0)).getName();
  }

  private Source choose(@Nullable String from, long before) throws Exception {
    return new SourceChoice(from, before, false).among(survey());
  }

  private Holdings.Builder laptop(String name) {
    return peers.computeIfAbsent(
        name, _ -> Holdings.newBuilder().setRelease(Releases.own().getVersion()));
  }

  private Holdings.Builder desktop(String name) {
    return laptop(name).setMayHoldSeat(true);
  }

  private Holdings.Builder seat(String name, long epoch, long end) {
    return desktop(name)
        .setLog(head(epoch, end).toBuilder().setCommitted(at(epoch, 1)))
        .setSnapshotIndex(1);
  }

  private Survey survey() {
    Map<String, Holdings> answers = new TreeMap<>();
    Map<String, Contact> contacts = new TreeMap<>();
    peers.forEach(
        (name, held) -> {
          answers.put(name, held.build());
          contacts.put(name, Contact.newBuilder().setName(name).build());
        });
    return Survey.of(answers, contacts, seating.build());
  }

  private static CopyHead head(long epoch, long end) {
    return CopyHead.newBuilder().setPosition(at(epoch, end)).build();
  }

  private static Position at(long epoch, long index) {
    return Position.newBuilder().setEpoch(epoch).setTerm(1).setIndex(index).build();
  }
}
