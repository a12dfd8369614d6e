package org.deskfarm.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Profile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests one office between them: three desktops, a laptop and two analysts. */
abstract class InOneOffice {
  static final String ANN = "--profile=ann.profile";
  static final String BOB = "--profile=bob.profile";

  @TempDir static Path folder;
  static Rollout office;
  static List<Contact> peers;

  @BeforeAll
  static void rollOut() throws Exception {
    office = new Rollout(Deskfarm.LAUNCHER, folder);
    office.found("first");
    String token = office.invite("--seats", "--uses", 3);
    office.add("second", token, "--desktop");
    office.add("third", token, "--desktop");
    office.add("laptop", token, "--laptop");
    office.awaitPresent(4);
    office.ok("user", "add", "ann");
    office.ok("user", "add", "bob");
    peers = Profile.read(folder.resolve("ann.profile")).peers();
    Files.writeString(folder.resolve("notes"), "private\n");
    office.ok(ANN, "put", "notes", "/ann/notes");
  }

  @AfterAll
  static void stop() throws Exception {
    office.close();
  }
}
