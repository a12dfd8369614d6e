package org.deskfarm.cli.windows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Adds and removes the service and its firewall rules. Either may be repeated. */
public final class ServiceSetup {
  /** Runs one of Windows's own tools, and fails unless it exits with 0 or a harmless status. */
  interface Tools {
    void run(Set<Integer> harmless, List<String> command) throws IOException, InterruptedException;
  }

  // sc.exe exits with Windows's error, and netsh.exe with 1 if no rule has the name.
  private static final int ALREADY_RUNNING = 1056;
  private static final int NO_SUCH_SERVICE = 1060;
  private static final int NOT_RUNNING = 1062;
  private static final int EXISTS = 1073;
  private static final int NO_SUCH_RULE = 1;

  private final Tools tools;

  public ServiceSetup() {
    this(ServiceSetup::runTool);
  }

  ServiceSetup(Tools tools) {
    this.tools = tools;
  }

  /** Also starts it. Returns its log. */
  public Path install(Path folder, int port) throws IOException, InterruptedException {
    // Without -Xrs, the JVM would end itself when Windows shuts down or someone logs off.
    String program =
        "\"%s\" \"@%s\" -Xrs -Xmx16m -XX:TieredStopAtLevel=1 \"-D%s=%s\" -cp \"%s\" %s"
            .formatted(
                ServiceHost.java(),
                ServiceHost.lib("jvm.options"),
                ServiceHost.FOLDER_PROPERTY,
                folder,
                ServiceHost.lib("deskfarm.jar"),
                ServiceHost.class.getName());
    String account = "NT SERVICE\\" + ServiceHost.NAME;
    service(Set.of(EXISTS), "create", "binPath=", program, "obj=", account);
    service(Set.of(), "sidtype", "unrestricted");
    // Any service may otherwise impersonate, which is a way for a job to become the system.
    service(Set.of(), "privs", "SeChangeNotifyPrivilege");
    service(Set.of(), "description", "Stores data and runs tasks while this PC is idle.");
    service(Set.of(), "failure", "reset=", "86400", "actions=", "restart/10000");
    firewall(Set.of(NO_SUCH_RULE), "delete");
    for (String protocol : List.of("TCP", "UDP")) {
      firewall(
          Set.of(),
          "add",
          "dir=in",
          "action=allow",
          "profile=domain,private",
          "protocol=" + protocol,
          "localport=" + port);
    }
    // Last, so that a service that is half set up doesn't start by itself.
    service(Set.of(), "config", "binPath=", program, "obj=", account, "start=", "auto");
    service(Set.of(ALREADY_RUNNING), "start");
    return folder.resolve(ServiceHost.LOG);
  }

  /** The account goes with the service. */
  public void uninstall() throws IOException, InterruptedException {
    service(Set.of(NO_SUCH_SERVICE, NOT_RUNNING), "stop");
    service(Set.of(NO_SUCH_SERVICE), "delete");
    firewall(Set.of(NO_SUCH_RULE), "delete");
  }

  private void service(Set<Integer> harmless, String verb, String... words)
      throws IOException, InterruptedException {
    var start = Stream.of("sc.exe", verb, ServiceHost.NAME);
    tools.run(harmless, Stream.concat(start, Stream.of(words)).toList());
  }

  private void firewall(Set<Integer> harmless, String verb, String... words)
      throws IOException, InterruptedException {
    var start =
        Stream.of("netsh.exe", "advfirewall", "firewall", verb, "rule", "name=" + ServiceHost.NAME);
    tools.run(harmless, Stream.concat(start, Stream.of(words)).toList());
  }

  private static void runTool(Set<Integer> harmless, List<String> command)
      throws IOException, InterruptedException {
    // Or Java leaves the quotes inside an argument unescaped.
    System.setProperty("jdk.lang.Process.allowAmbiguousCommands", "false");
    // By its whole path, since Windows would look in the current folder first.
    Path tool = Path.of(System.getenv("SystemRoot"), "System32", command.getFirst());
    var words = Stream.concat(Stream.of(tool.toString()), command.stream().skip(1)).toList();
    Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
    String said = String.join(" ", process.inputReader().lines().toList()).strip();
    int status = process.waitFor();
    if (status != 0 && !harmless.contains(status)) {
      throw new IOException(
          "`%s` ended with %d: %s".formatted(String.join(" ", command), status, said));
    }
  }
}
