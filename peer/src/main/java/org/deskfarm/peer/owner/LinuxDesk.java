package org.deskfarm.peer.owner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Asks logind, which X11, Wayland and terminal sessions all report to, and the kernel. */
record LinuxDesk(List<String> loginctl, Path powerSupplies) implements Desk {
  /** With no session named, the hint covers them all, and is "yes" if there is none. */
  private static final List<String> ASK = List.of("show-session", "--property=IdleHint", "--value");

  @Override
  public boolean unattended() throws IOException, InterruptedException {
    Probe probe = Probe.run(Stream.concat(loginctl.stream(), ASK.stream()).toList());
    return switch (probe.status() == 0 ? probe.output() : "") {
      case "yes" -> true;
      case "no" -> false;
      default -> throw new IOException("loginctl said: " + probe.output());
    };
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

  private static String read(Path supply, String attribute) throws IOException {
    Path file = supply.resolve(attribute);
    return Files.exists(file) ? Files.readString(file).strip() : "";
  }
}
