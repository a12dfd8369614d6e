package org.deskfarm.peer.owner;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.engine.process.CommandResult;

/** What the operating system knows of a PC's use. Where it can't tell, it throws. */
interface Desk {
  static Desk ofThisPc() {
    return System.getProperty("os.name").startsWith("Windows")
        ? new WindowsDesk()
        : new LinuxDesk(
            new Logind(SystemBus.addressOnThisPc(), CommandResult.LIMIT_MILLIS),
            Path.of("/sys/class/power_supply"));
  }

  /** Whether everyone is logged off or idle. */
  boolean unattended() throws IOException, InterruptedException;

  boolean onMains() throws IOException;

  /** Keeps the PC from sleeping until the result is closed, or this process ends. */
  Closeable keepAwake() throws IOException;
}
