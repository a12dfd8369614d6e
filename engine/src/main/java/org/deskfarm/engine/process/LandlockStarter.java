package org.deskfarm.engine.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A small JVM that confines itself and then becomes the wanted program, which keeps its process id,
 * pipes and environment. So no thread of the peer is ever confined. See journal/confining-jobs.md.
 */
public final class LandlockStarter {
  private static final String END_OF_FOLDERS = "--";

  private LandlockStarter() {}

  static List<String> command(
      Platform.Enclosure enclosure, boolean ownMemory, List<Path> hidden, List<String> wanted) {
    List<String> command = new ArrayList<>(HelperJvm.command(LandlockStarter.class));
    command.add(Boolean.toString(ownMemory));
    for (List<Path> folders :
        List.of(List.of(enclosure.closed()), enclosure.readable(), enclosure.writable(), hidden)) {
      folders.forEach(folder -> command.add(folder.toAbsolutePath().toString()));
      command.add(END_OF_FOLDERS);
    }
    command.addAll(wanted);
    return ownMemory ? OwnSharedMemory.inNamespaces(command) : command;
  }

  /**
   * Takes whether it is in namespaces of its own; the closed folder, the readable ones, the
   * writable ones and the hidden files, then a command.
   */
  public static void main(String[] arguments) throws IOException {
    Deque<String> words = new ArrayDeque<>(List.of(arguments));
    boolean inNamespaces = Boolean.parseBoolean(words.pop());
    var enclosure =
        new Platform.Enclosure(folders(words).getFirst(), folders(words), folders(words));
    List<Path> hidden = folders(words);
    for (Path folder : enclosure.writable()) {
      Files.createDirectories(folder);
    }
    // One that can't be made, as in a /dev/shm that is closed, will hold nothing to read.
    enclosure.readable().forEach(folder -> folder.toFile().mkdirs());
    if (inNamespaces) {
      ReadOnlyMounts.allBut(enclosure.writable());
    }
    // The next starter runs from these files before it is confined.
    List<Path> installation = HelperJvm.installation();
    Landlock.bindThisThread(
        enclosure,
        installation,
        hidden,
        inNamespaces && OwnSharedMemory.mount(enclosure, installation));
    Exec.become(List.copyOf(words));
  }

  private static List<Path> folders(Deque<String> words) {
    List<Path> folders = new ArrayList<>();
    for (String word = words.pop(); !word.equals(END_OF_FOLDERS); word = words.pop()) {
      folders.add(Path.of(word));
    }
    return folders;
  }
}
