package org.deskfarm.cli.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.peer.release.Installation;

/** Has the office's release carry out a command that this one was refused, if this PC has both. */
public final class ReleaseHandover {
  /** The office switched in the middle of a command, of which another can do the rest. */
  public static final class Unfinished extends IOException {
    private final String release;
    private final String[] rest;

    public Unfinished(String release, String message, List<String> rest) {
      super(message);
      this.release = release;
      this.rest = rest.toArray(String[]::new);
    }
  }

  private ReleaseHandover() {}

  /** Returns only if the failure is of another kind, or that release isn't installed. */
  public static void attempt(Exception failure, Root root, List<String> arguments)
      throws IOException, InterruptedException {
    if (failure instanceof Unfinished unfinished) {
      List<String> rest = new ArrayList<>(List.of(unfinished.rest));
      if (root.profile != null) {
        rest.add("--profile=" + root.profile);
      }
      if (root.timeout != null) {
        rest.add("--timeout=" + root.timeout.toMillis() + "ms");
      }
      attempt(unfinished.release, rest);
    } else if (failure instanceof Refused refused && !refused.toMessage().getMidway()) {
      attempt(refused.toMessage().getOfficeRelease(), arguments);
    }
  }

  private static void attempt(String release, List<String> arguments)
      throws IOException, InterruptedException {
    var installation = Installation.ofThisProcess();
    if (installation.has(release)) {
      installation.handOver(release, arguments);
    }
  }
}
