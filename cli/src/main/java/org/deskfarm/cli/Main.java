package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.cli.command.EarlyConnection;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.ReleaseHandover;
import org.deskfarm.cli.command.Root;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.dashboard.DashboardCommand;
import org.deskfarm.cli.dashboard.MetricsCommand;
import org.deskfarm.cli.files.CatCommand;
import org.deskfarm.cli.files.FsckCommand;
import org.deskfarm.cli.files.GetCommand;
import org.deskfarm.cli.files.ListCommand;
import org.deskfarm.cli.files.MoveCommand;
import org.deskfarm.cli.files.PutCommand;
import org.deskfarm.cli.files.RemoveCommand;
import org.deskfarm.cli.files.SnapshotCommand;
import org.deskfarm.cli.files.SyncCommand;
import org.deskfarm.cli.files.TrashCommand;
import org.deskfarm.cli.gateway.GatewayCommand;
import org.deskfarm.cli.jobs.JobCommand;
import org.deskfarm.cli.jobs.RunCommand;
import org.deskfarm.cli.jobs.StreamCommand;
import org.deskfarm.cli.lab.AuditCommand;
import org.deskfarm.cli.lab.DemoCommand;
import org.deskfarm.cli.lab.GenerateCommand;
import org.deskfarm.cli.lab.LocalCommand;
import org.deskfarm.cli.lab.SimCommand;
import org.deskfarm.cli.office.AdminCommand;
import org.deskfarm.cli.office.ClusterCommand;
import org.deskfarm.cli.office.DiskFreeCommand;
import org.deskfarm.cli.office.PeerCommand;
import org.deskfarm.cli.office.StatusCommand;
import org.deskfarm.cli.office.UserCommand;
import org.deskfarm.cli.rights.ChownCommand;
import org.deskfarm.cli.rights.GroupCommand;
import org.deskfarm.cli.rights.ShareCommand;
import org.deskfarm.cli.rights.UnshareCommand;
import org.deskfarm.cli.sql.DeclaredTableCommand;
import org.deskfarm.cli.sql.SqlCommand;
import org.deskfarm.cli.tables.DescribeCommand;
import org.deskfarm.cli.tables.HeadCommand;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.cli.windows.TypedArguments;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.IoThreads;
import org.deskfarm.peer.owner.Caretaker;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses a command line, runs it, and turns what went wrong into a message and an exit status. */
public final class Main {

  /** The commands that nearly always need the cluster. */
  private static final Set<String> USE_CLUSTER =
      Set.of(
          "ls", "put", "sync", "get", "cat", "mv", "rm", "trash", "fsck", "sql", "run", "stream",
          "job", "status");

  /** How the services start a peer. */
  private static final List<String> SERVICE = List.of("peer", "run", "--folder");

  private Main() {}

  public static void main(String[] given) throws Exception {
    String[] arguments = Platform.WINDOWS ? TypedArguments.after(Main.class, given) : given;
    Optional<String> garbled = Platform.WINDOWS ? Optional.empty() : GarbledArguments.first(given);
    if (garbled.isPresent()) {
      Terminal.standard()
          .message(
              "deskfarm: " + garbled.get() + " is not valid UTF-8, or the locale is not UTF-8");
      System.exit(ExitStatus.USAGE);
    }
    NativeLibraries.chooseFolder();
    if (arguments.length == 4 && List.of(arguments).subList(0, 3).equals(SERVICE)) {
      System.exit(runService(Path.of(arguments[3])));
    }
    int status = run(Terminal.standard(), arguments);
    IoThreads.stop();
    System.exit(status);
  }

  /** Does without the parser, whose classes would stay in memory all day. */
  private static int runService(Path folder) throws Exception {
    try {
      return Caretaker.run(folder);
    } catch (IOException e) {
      return explainFailure(Terminal.standard(), e);
    }
  }

  static int run(Terminal terminal, String... arguments) {
    String name = commandName(arguments);
    try (var connection = new EarlyConnection()) {
      if (USE_CLUSTER.contains(name) && !List.of(arguments).contains("--local")) {
        connection.start(List.of(arguments));
      }
      var parser = new CommandLine(new Root(terminal, connection));
      parser
          .getCommandSpec()
          .versionProvider(() -> new String[] {"deskfarm " + Releases.own().getVersion()});
      commandsFor(name).forEach(parser::addSubcommand);
      return execute(parser, terminal, arguments);
    }
  }

  private static int execute(CommandLine parser, Terminal terminal, String[] arguments) {
    return Subcommand.withUnits(parser)
        .setExpandAtFiles(false)
        .setOut(new PrintWriter(terminal.bytes(), true, UTF_8))
        .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((error, _) -> explainUsage(terminal, error))
        .setExecutionStrategy(Main::carryOut)
        .setExecutionExceptionHandler(
            (error, _, parsed) -> {
              ReleaseHandover.attempt(error, parsed);
              return explainFailure(terminal, error);
            })
        .execute(arguments);
  }

  private static int carryOut(ParseResult parsed) {
    try {
      ReleaseHandover.attemptFirst(parsed);
    } catch (IOException | InterruptedException e) {
      throw new CommandLine.ExecutionException(parsed.commandSpec().commandLine(), e.toString(), e);
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  private static String commandName(String[] arguments) {
    int first = 0;
    while (first < arguments.length
        && Root.VALUE_OPTIONS.contains(arguments[first].split("=", 2)[0])) {
      first += arguments[first].contains("=") ? 1 : 2;
    }
    return first < arguments.length ? arguments[first] : "";
  }

  /** Reflecting on every command's options is slow, so only the one that is named is loaded. */
  private static List<Class<?>> commandsFor(String name) {
    List<Class<?>> all = commands();
    for (Class<?> command : all) {
      if (command.getAnnotation(Command.class).name().equals(name)) {
        return List.of(command);
      }
    }
    return all;
  }

  /** Not a constant, which a peer would load too. */
  private static List<Class<?>> commands() {
    return List.of(
        ListCommand.class,
        PutCommand.class,
        SyncCommand.class,
        GetCommand.class,
        CatCommand.class,
        DescribeCommand.class,
        HeadCommand.class,
        MoveCommand.class,
        RemoveCommand.class,
        TrashCommand.class,
        SnapshotCommand.class,
        FsckCommand.class,
        SqlCommand.class,
        DeclaredTableCommand.class,
        ShareCommand.class,
        UnshareCommand.class,
        ChownCommand.class,
        RunCommand.class,
        StreamCommand.class,
        JobCommand.class,
        StatusCommand.class,
        GatewayCommand.class,
        DashboardCommand.class,
        MetricsCommand.class,
        DiskFreeCommand.class,
        ClusterCommand.class,
        PeerCommand.class,
        UserCommand.class,
        GroupCommand.class,
        AdminCommand.class,
        GenerateCommand.class,
        LocalCommand.class,
        SimCommand.class,
        AuditCommand.class,
        DemoCommand.class);
  }

  private static int explainUsage(Terminal terminal, ParameterException error) {
    terminal.message("deskfarm: " + error.getMessage());
    CommandLine command = error.getCommandLine();
    if (error instanceof UnmatchedArgumentException unmatched) {
      var suggestions = new StringWriter();
      unmatched.printSuggestions(new PrintWriter(suggestions));
      terminal.message(suggestions.toString());
    } else if (!command.getSubcommands().isEmpty()) {
      terminal.message(command.getHelp().commandList());
    }
    terminal.message("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return ExitStatus.USAGE;
  }

  /** Anything but a refusal or a failure of input or output is a bug, and keeps its stack trace. */
  private static int explainFailure(Terminal terminal, Exception error) throws Exception {
    String cause =
        switch (error) {
          case Refused _, InvalidJobException _ -> error.getMessage();
          case IOException failure -> Causes.of(failure);
          case UncheckedIOException failure ->
              Causes.of(Objects.requireNonNull(failure.getCause()));
          case InterruptedException _ -> "interrupted";
          default -> throw error;
        };
    terminal.message("deskfarm: " + cause);
    return error instanceof Unreachable ? ExitStatus.UNREACHABLE : ExitStatus.FAILED;
  }
}
