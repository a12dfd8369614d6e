package org.deskfarm.peer.owner;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Asks logind, which X11, Wayland and terminal sessions all report to, and the kernel. */
record LinuxDesk(Logind logind, Path powerSupplies) implements Desk {
  @Override
  public boolean unattended() throws IOException, InterruptedException {
    return logind.unattended();
  }

  @Override
  public boolean onMains() throws IOException {
    if (Files.notExists(powerSupplies)) {
      return true;
    }
    boolean hasBattery = false;
    try (var supplies = Files.newDirectoryStream(powerSupplies)) {
      for (Path supply : supplies) {
        if (read(supply, "scope").equals("Device")) {
          continue; // A wireless mouse, say.
        }
        if (read(supply, "type").equals("Battery")) {
          hasBattery = true;
        } else if (read(supply, "online").matches("[12]")) {
          return true;
        }
      }
    }
    return !hasBattery;
  }

  @Override
  public Closeable keepAwake() throws IOException {
    return logind.inhibitSleep();
  }

  private static String read(Path supply, String attribute) throws IOException {
    Path file = supply.resolve(attribute);
    return Files.exists(file) ? Files.readString(file).strip() : "";
  }
}
