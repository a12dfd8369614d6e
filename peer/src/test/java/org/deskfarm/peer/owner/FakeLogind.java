package org.deskfarm.peer.owner;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs {@code tools/fake-logind}, which at first says that the PC is idle. */
final class FakeLogind implements AutoCloseable {
  final String address;
  private final Path folder;
  private final Process process;

  FakeLogind(Path folder) throws IOException {
    this.folder = folder;
    process =
        new ProcessBuilder("../tools/fake-logind", folder.toString())
            .redirectError(Redirect.INHERIT)
            .start();
    address = process.inputReader().readLine();
    if (address == null) {
      throw new IOException("the tests need dbus-daemon, python3-dbus and python3-gi");
    }
  }

  void say(String answer) throws IOException {
    Files.writeString(folder.resolve("answer"), answer);
  }

  /** Takes "CLASS idle|busy STATE" for each. */
  void list(String... sessions) throws IOException {
    Files.write(folder.resolve("sessions"), List.of(sessions));
  }

  /** Empty if none is held. */
  String inhibitor() throws IOException {
    return Files.readString(folder.resolve("inhibitor"));
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }
}
