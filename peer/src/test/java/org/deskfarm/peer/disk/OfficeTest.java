package org.deskfarm.peer.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an office, and closes it. */
@Timeout(60)
abstract class OfficeTest {
  @TempDir Path folder;
  Office office;

  void open(String floors) throws IOException, InterruptedException {
    office = new Office(folder, floors);
  }

  TestPeer peer(int number) {
    return office.peer(number);
  }

  /** Waits for background work; the test's time limit fails it if that never happens. */
  static void eventually(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(5);
    }
  }

  static boolean isEmpty(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    }
  }

  @AfterEach
  void close() throws IOException {
    office.close();
  }
}
