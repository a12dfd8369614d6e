package org.deskfarm.net;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.format.wire.Contact;

/**
 * All that a client needs, in one file: some peers to ask, then its credentials as PEM blocks.
 *
 * @param peers without their floors, which the file doesn't keep
 */
public record Profile(Credentials credentials, List<Contact> peers) {
  public static Profile read(Path file) throws IOException {
    Settings settings = Settings.read(file);
    return new Profile(Credentials.parse(settings.text(), file), settings.contacts("peers"));
  }

  public void write(Path file) throws IOException {
    PrivateFiles.write(
        file, new Settings.Writer().addContacts("peers", peers) + "\n" + credentials.toPem());
  }
}
