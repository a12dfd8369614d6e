package org.deskfarm.cli.command;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.env.Refused;
import org.deskfarm.peer.release.Installation;
import picocli.CommandLine.ParseResult;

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

  /** A command that was given a pipe can't begin again, so it is handed over before it begins. */
  public static void attemptFirst(ParseResult parsed) throws IOException, InterruptedException {
    if (!namesPipe(parsed) || !Installation.ofThisProcess().hasSeveral()) {
      return;
    }
    Root root = parsed.commandSpec().commandLine().getCommand();
    Path profile = root.profile != null ? root.profile : Path.of(Root.defaultProfile());
    try (var cluster = Cluster.connect(profile, requireNonNullElse(root.timeout, Root.PATIENCE))) {
      cluster.greet();
    } catch (Refused refused) {
      attempt(refused.toMessage().getOfficeRelease(), parsed.originalArgs());
    } catch (IOException _) {
      // The command says what is wrong, if it needs the office at all.
    }
  }

  /** Or anything else that can be read only once. */
  private static boolean namesPipe(ParseResult parsed) {
    return parsed.matchedArgs().stream()
            .flatMap(argument -> argument.stringValues().stream())
            .anyMatch(value -> value.equals("-") || isPipe(new File(value)))
        || (parsed.hasSubcommand() && namesPipe(parsed.subcommand()));
  }

  private static boolean isPipe(File file) {
    return file.exists() && !file.isFile() && !file.isDirectory();
  }

  /**
   * For a command that the office has heard from, but that has as yet changed and printed nothing.
   */
  public static Refused repeatable(Refused refused) {
    return refused.toMessage().getMidway()
        ? new Refused(refused.toMessage().toBuilder().clearMidway().build())
        : refused;
  }

  /** Returns only if the failure is of another kind, or that release isn't installed. */
  public static void attempt(Exception failure, ParseResult parsed)
      throws IOException, InterruptedException {
    Root root = parsed.commandSpec().commandLine().getCommand();
    if (failure instanceof Unfinished unfinished) {
      List<String> rest = new ArrayList<>(List.of(unfinished.rest));
      if (root.profile != null) {
        rest.add("--profile=" + root.profile);
      }
      if (root.timeout != null) {
        rest.add("--timeout=" + root.timeout.toMillis() + "ms");
      }
      attempt(unfinished.release, rest);
    } else if (failure instanceof Refused refused
        && !refused.toMessage().getMidway()
        && !namesPipe(parsed)) {
      attempt(refused.toMessage().getOfficeRelease(), parsed.originalArgs());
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
