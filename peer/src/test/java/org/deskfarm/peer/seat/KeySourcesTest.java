package org.deskfarm.peer.seat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.deskfarm.engine.process.CommandResult;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.Platform;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class KeySourcesTest {
  private static final String KEY = "5a".repeat(32);

  @TempDir Path site;
  @TempDir Path peer;
  private Launcher launcher;

  @BeforeEach
  void enclose() {
    var confining =
        Platform.CURRENT.confining(
            new Platform.Enclosure(peer, List.of(), List.of(peer.resolve("scratch"))));
    assumeTrue(confining.isPresent(), "this kernel has Landlock");
    launcher = confining.orElseThrow();
  }

  @Test
  void aJobGetsNeitherTheKeyNorTheTokenThatFetchesIt() throws Exception {
    Path token = Files.writeString(site.resolve("token"), "5z".repeat(32));
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("r--------"));
    String command = script("tr z a <" + token);

    assertThat(printedBy(launcher, command)).isEqualTo(KEY);
    assertThat(printedBy(guarded(command), command + "; cat " + token + "; echo tried"))
        .isEqualTo("tried");
  }

  @Test
  void aScriptThatHoldsTheKeyIsHidden() throws Exception {
    assertThat(printedBy(guarded(script("echo " + KEY)), "cat " + site + "/*; echo tried"))
        .isEqualTo("tried");
  }

  @Test
  void aSecretThatCantBeFoundMustLieInThePeersFolder() throws Exception {
    Files.writeString(site.resolve("key"), KEY);
    Files.writeString(peer.resolve("key"), KEY);

    assertThatThrownBy(() -> guarded(script("cd " + site + "; cat key")))
        .hasMessageContaining("confined process too");
    String command = script("cd " + peer + "; cat key");
    assertThat(printedBy(guarded(command), command + "; echo tried")).isEqualTo("tried");
  }

  private String script(String text) throws IOException {
    return "sh " + Files.writeString(site.resolve("fetch"), "#!/bin/sh\n" + text + "\n");
  }

  private Launcher guarded(String command) throws Exception {
    return KeySources.hiddenBy(launcher, command, SeatKeys.ask(command));
  }

  private static String printedBy(Launcher job, String script) throws Exception {
    var builder =
        new ProcessBuilder("sh", "-c", script).redirectError(ProcessBuilder.Redirect.DISCARD);
    return CommandResult.run(job, builder, 120_000).output();
  }
}
