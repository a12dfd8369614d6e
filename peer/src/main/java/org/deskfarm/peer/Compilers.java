package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;

/**
 * Which peers have the JVM's optimising compiler. It halves a leader's work, but only costs other
 * peers, and a running JVM can't be given it. So a few start with it, and the seats move to those
 * (journal/leaders-compiler.md). The choice is written into a new peer's settings, where the
 * launcher of a peer with no caretaker finds it.
 */
public final class Compilers {
  public static final String SETTING = "compilers";

  public static final String BOTH = "both";
  private static final int ONE_IN = 16;

  private Compilers() {}

  /** For the JVM of the peer in this folder. */
  public static List<String> options(Path folder) throws IOException {
    return both(folder)
        ? List.of("-XX:TieredStopAtLevel=4", "-XX:InlineSmallCode=500", "-XX:FreqInlineSize=150")
        : List.of("-XX:TieredStopAtLevel=1");
  }

  static boolean optimising() {
    return !System.getProperty("java.vm.info").contains("emulated-client");
  }

  /** Whether a PC that may hold a seat is one of the few. */
  public static boolean draws(String name) {
    return new SplittableRandom(name.hashCode()).nextInt(ONE_IN) == 0;
  }

  /** A PC that joined under an earlier release has no such setting. */
  public static boolean both(Path folder) throws IOException {
    Settings settings = Settings.read(folder.resolve(PeerConfig.FILE));
    return settings.has(SETTING)
        ? settings.string(SETTING).equals(BOTH)
        : settings.flag("may_hold_seat") && draws(settings.string("name"));
  }
}
