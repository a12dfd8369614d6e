package org.deskfarm.net;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.format.wire.Contact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
  private static final Identity ZOE = new Identity(Role.USER, "zoë.k@claims");
  private static final List<Contact> PEERS =
      List.of(
          Contact.newBuilder().setName("0").setHost("pc-7.office").setPort(7000).build(),
          Contact.newBuilder().setName("a@b").setHost("fe80::1").setPort(65535).build());

  private final Authority authority = Authority.create();
  @TempDir private Path folder;

  private Path profile() throws IOException {
    Path file = folder.resolve("profile");
    new Profile(authority.issue(ZOE), PEERS).write(file);
    return file;
  }

  @Test
  void aProfileSurvivesAWindowsEditor() throws IOException {
    Path file = profile();
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n"));
    Profile read = Profile.read(file);
    assertThat(read.peers()).isEqualTo(PEERS);
    assertThat(read.credentials().identity()).isEqualTo(ZOE);
  }

  @Test
  void aDamagedProfileNamesTheCause() throws IOException {
    Path file = profile();
    String good = Files.readString(file);
    Files.writeString(file, good.substring(0, good.length() - 100));
    assertThatThrownBy(() -> Profile.read(file))
        .hasMessageContaining("CERTIFICATE block is missing");
    Files.writeString(file, good.replace(":7000", ""));
    assertThatThrownBy(() -> Profile.read(file)).hasMessageContaining("NAME@HOST:PORT");
    Files.writeString(file, good.replace("version = 1", "version = 2"));
    assertThatThrownBy(() -> Profile.read(file)).hasMessageContaining("version must be 1");
    Files.writeString(file, good, UTF_16);
    assertThatThrownBy(() -> Profile.read(file)).hasMessageContaining("not UTF-8");
    Files.delete(file);
    assertThatThrownBy(() -> Profile.read(file)).hasMessageContaining("does not exist");
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void keysArePrivateToTheirOwner() throws IOException {
    authority.write(folder.resolve("authority"));
    authority.issue(ZOE).write(folder);
    for (Path file :
        List.of(profile(), folder.resolve("authority"), folder.resolve(Credentials.FILE))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aStoredAuthorityIssuesCertificatesThatSurviveAWrongClock() throws Exception {
    authority.write(folder.resolve("authority"));
    Credentials issued = Authority.read(folder.resolve("authority")).issue(ZOE);
    issued.certificate.verify(authority.issue(ZOE).authority.getPublicKey());
    for (var certificate : List.of(issued.certificate, issued.authority)) {
      assertThat(certificate.getNotBefore()).isBefore(Instant.now().minus(Duration.ofDays(300)));
      assertThat(certificate.getNotAfter()).isAfter(Instant.now().plus(Duration.ofDays(3000)));
    }
  }

  @Test
  void aNameCannotClaimARole() {
    assertThatThrownBy(() -> authority.issue(new Identity(Role.USER, "eve,OU=ADMIN")))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aPeersSettingsReadBackOrNameTheBadLine() throws IOException {
    Contact contact = PEERS.getFirst().toBuilder().setFloor("2nd floor").build();
    var config =
        new PeerConfig(contact, "0.0.0.0", "s", "OFFICE\\pc7", 3, true, 1, 2, 3, 4, PEERS, false);
    config.write(folder);
    assertThat(PeerConfig.read(folder)).isEqualTo(config);

    Path file = folder.resolve(PeerConfig.FILE);
    Files.writeString(file, Files.readString(file) + "confine_job = true\n");
    assertThatThrownBy(() -> PeerConfig.read(folder))
        .hasMessageContainingAll("there is no setting \"confine_job\"", "confine_jobs");

    config.write(folder);
    Files.writeString(file, Files.readString(file).replace("slots = 3", "slots = many"));
    assertThatThrownBy(() -> PeerConfig.read(folder))
        .hasMessageEndingWith("slots must be a whole number from 0 to 1024, not \"many\"");
  }
}
