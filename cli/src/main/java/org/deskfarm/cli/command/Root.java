package org.deskfarm.cli.command;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.cli.text.Terminal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that every command takes, before or after its name. */
@Command(
    name = "deskfarm",
    description = "MapReduce and a replicated file store on an office's idle desktops.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "",
      "Start with `deskfarm demo`. Each command has its own --help.",
      "Exit status: 0 done; 1 failed, refused or not found; 2 wrong usage;",
      "3 cluster not reachable in time."
    })
public final class Root {
  /** The options that take a value and may stand before the command's name. */
  public static final List<String> VALUE_OPTIONS = List.of("--profile", "--timeout");

  static final Duration PATIENCE = Duration.ofSeconds(30);

  final Terminal terminal;
  final EarlyConnection connection;

  @Option(
      names = "--profile",
      paramLabel = "PATH",
      scope = ScopeType.INHERIT,
      description = "Names the cluster and your credentials. Default: $DESKFARM_PROFILE.")
  @Nullable Path profile;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      scope = ScopeType.INHERIT,
      description = "How long to try a cluster that doesn't answer. Default: 30s.")
  @Nullable Duration timeout;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  public Root(Terminal terminal, EarlyConnection connection) {
    this.terminal = terminal;
    this.connection = connection;
  }

  /** Empty if there is none. */
  static String defaultProfile() {
    return System.getenv().getOrDefault("DESKFARM_PROFILE", "");
  }
}
