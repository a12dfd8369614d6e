package org.deskfarm.peer.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.deskfarm.engine.process.CommandResult;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.peer.owner.Lookout.Duty;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Linux PC whose logind and power supplies are stand-ins. */
class LookoutTest {
  private static final Duration LATER = Duration.ofHours(1);

  @TempDir private Path folder;
  private FakeLogind logind;

  /** On a busy machine, an answer may take longer than a real look waits. */
  private long limitMillis = 60_000;

  @BeforeEach
  void startLogind() throws Exception {
    logind = new FakeLogind(folder);
  }

  @AfterEach
  void stopLogind() {
    logind.close();
  }

  @Test
  void workWaitsForAnUnbrokenIdleMinuteAndEndsAtTheFirstLook() throws Exception {
    Lookout lookout = lookout("");
    logind.say("idle");
    assertThat(lookout.look(Duration.ofSeconds(59)).duty()).isEqualTo(Duty.NONE);
    assertThat(lookout.look(Duration.ofSeconds(60)).duty()).isEqualTo(Duty.WORK);
    logind.say("busy");
    assertThat(lookout.look(Duration.ofSeconds(61)).duty()).isEqualTo(Duty.NONE);
    logind.say("idle");
    assertThat(lookout.look(Duration.ofMinutes(2)).duty()).isEqualTo(Duty.NONE);
    assertThat(lookout.look(Duration.ofSeconds(121)).duty()).isEqualTo(Duty.WORK);
  }

  @ParameterizedTest
  @CsvSource({"error, errno", "words, errno", "nothing, no answer"})
  void unknownCountsAsBusy(String answer, String reason) throws Exception {
    logind.say(answer);
    if (answer.equals("nothing")) {
      limitMillis = CommandResult.LIMIT_MILLIS;
    }
    var verdict = lookout("").look(LATER);
    assertThat(verdict.duty()).isEqualTo(Duty.NONE);
    assertThat(verdict.reason()).contains("can't tell", reason);
  }

  @ParameterizedTest
  @CsvSource({
    "greeter busy active, WORK",
    "manager-early busy active; greeter busy active; background busy online, WORK",
    "user busy closing; user idle online; greeter busy active, WORK",
    "ending busy closing; greeter busy active, WORK",
    "greeter busy online; user busy active, NONE",
    "greeter busy active; unheard-of busy online, NONE",
    "greeter busy active; garbled, NONE",
    // Some program has told logind that the PC isn't idle, as one does during a presentation.
    "user idle active, NONE"
  })
  void aLoginScreenIsNobody(String sessions, Duty duty) throws Exception {
    logind.say("busy");
    logind.list(sessions.split("; ", -1));
    assertThat(lookout("").look(LATER).duty()).isEqualTo(duty);
  }

  @Test
  void theBusIsFoundAgainAfterARestart() throws Exception {
    Lookout lookout = lookout("owner_idle_seconds = 0");
    assertThat(lookout.look(LATER).duty()).isEqualTo(Duty.WORK);
    logind.close();
    assertThat(lookout.look(LATER).reason()).contains("can't tell");
    assertThat(lookout.look(LATER).reason()).contains("can't tell", logind.address);
    logind = new FakeLogind(folder);
    assertThat(lookout.look(LATER).duty()).isEqualTo(Duty.WORK);
  }

  @Test
  void aBusyPcMayServeButNeverOnItsOwnBattery() throws Exception {
    Lookout lookout = lookout("serve_while_busy = true");
    logind.say("busy");
    supply("mouse", "type", "Battery");
    supply("mouse", "scope", "Device");
    assertThat(lookout.look(LATER).duty()).isEqualTo(Duty.SERVE);
    supply("BAT0", "type", "Battery");
    supply("AC", "online", "0");
    assertThat(lookout.look(LATER).duty()).isEqualTo(Duty.NONE);
    supply("AC", "online", "1");
    assertThat(lookout.look(LATER).duty()).isEqualTo(Duty.SERVE);
  }

  @ParameterizedTest
  @CsvSource({
    "true, WORK",
    "false, NONE",
    "false || true, NONE",
    "test \"$HOME *\" = \"$HOME *\", WORK",
    "test -d $HOME, NONE",
    "/no/such/program, NONE"
  })
  void aSitesCommandIsWordsAndReplacesLogind(String command, Duty duty) throws Exception {
    logind.say(duty == Duty.WORK ? "busy" : "idle");
    assertThat(lookout("owner_command = " + command).look(LATER).duty()).isEqualTo(duty);
  }

  @ParameterizedTest
  @CsvSource({
    "owner = nobody, owner must be",
    "owner_command =, owner_command",
    "owner_idle_seconds = 5m, owner_idle_seconds",
    "serve_while_busy = yes, true or false"
  })
  void aMistakeInTheSettingsIsNamed(String line, String objection) {
    assertThatThrownBy(() -> lookout(line))
        .hasMessageContainingAll(PeerConfig.FILE, objection)
        .isInstanceOf(IOException.class);
  }

  private Lookout lookout(String settings) throws IOException {
    Files.writeString(folder.resolve(PeerConfig.FILE), "version = 1\n" + settings);
    var desk = new LinuxDesk(new Logind(logind.address, limitMillis), folder.resolve("power"));
    return new Lookout(OwnerPolicy.read(folder), desk, Duration.ZERO);
  }

  private void supply(String name, String attribute, String value) throws IOException {
    Path supply = Files.createDirectories(folder.resolve("power").resolve(name));
    Files.writeString(supply.resolve(attribute), value + "\n");
  }
}
