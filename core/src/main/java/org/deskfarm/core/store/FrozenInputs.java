package org.deskfarm.core.store;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.InputFact;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.StoreFact;

/**
 * The files that each running job reads. A file's objects are pinned once, while any job reads it,
 * so they outlive the file's name.
 */
final class FrozenInputs {
  /** So that one fact fits in a part of a snapshot, even if every file was renamed. */
  private static final int FILES_PER_FACT = 3_000;

  /** Where a file starts, which no other file does. */
  private record Start(long object, int bodyStart) {
    Start(Chunk first) {
      this(first.getObject().getId(), first.getBodyStart());
    }
  }

  private final Holdings holdings;
  private final NavigableMap<Long, FileList> byJob = new TreeMap<>();

  FrozenInputs(Holdings holdings) {
    this.holdings = holdings;
  }

  FileList of(long job) {
    return requireNonNull(byJob.get(job));
  }

  void freeze(long job, FileList files) {
    for (int file = 0; file < files.count(); file++) {
      if (files.node(file).readers++ == 0) {
        files.manifest(file).forEachObject(holdings::pin);
      }
    }
    byJob.put(job, files);
  }

  void release(long job) {
    FileList files = requireNonNull(byJob.remove(job));
    for (int file = 0; file < files.count(); file++) {
      if (--files.node(file).readers == 0) {
        files.manifest(file).forEachObject(holdings::unpin);
      }
    }
  }

  /**
   * Takes over from a snapshot of version 1, in which each job has a copy of every manifest and a
   * pin of its own on every object.
   *
   * @param stored the files in the tree and the trash
   */
  void adopt(Map<Long, List<NamedFile>> copies, List<Node> stored) {
    Map<Start, Node> nodes = new HashMap<>();
    stored.stream()
        .filter(node -> node.packed().chunkCount() > 0)
        .forEach(node -> nodes.put(new Start(node.packed().chunk(0)), node));
    copies.forEach(
        (job, named) -> {
          var files = new FileList.Builder();
          for (NamedFile file : named) {
            if (file.getManifest().getChunksCount() > 0) {
              Node node =
                  nodes.computeIfAbsent(
                      new Start(file.getManifest().getChunks(0)),
                      _ -> Node.file(Node.SHARED, 0, file.getManifest()));
              files.add(Paths.parent(file.getPath()), Paths.name(file.getPath()), node);
            }
          }
          freeze(job, files.build());
          named.stream()
              .flatMap(file -> file.getManifest().getChunksList().stream())
              .forEach(chunk -> holdings.unpin(chunk.getObject().getId()));
        });
  }

  /** Follows the tree and the trash, and names their files by number. */
  void save(Snapshot.Writer out) {
    byJob.forEach(
        (job, files) -> {
          for (int file = 0; file < files.count(); file++) {
            if (!out.has(files.node(file))) {
              files.node(file).saveNameless(files.name(file), out);
            }
          }
          out.add(StoreFact.newBuilder().setInputOfJob(job));
          for (int run = 0; run < files.runs(); run++) {
            for (int from = files.start(run); from < files.start(run + 1); from += FILES_PER_FACT) {
              int to = Math.min(files.start(run + 1), from + FILES_PER_FACT);
              InputFact.Builder fact = fact(files, from, to, out).setFolder(files.folder(run));
              out.add(StoreFact.newBuilder().setInput(fact));
            }
          }
        });
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.NAMELESS) || in.at(StoreFact.KindCase.INPUT_OF_JOB)) {
      while (in.at(StoreFact.KindCase.NAMELESS)) {
        Node.load(in.next().getNameless(), in);
      }
      long job = in.next().getInputOfJob();
      var files = new FileList.Builder();
      while (in.at(StoreFact.KindCase.INPUT)) {
        InputFact fact = in.next().getInput();
        int number = 0;
        for (int i = 0; i < fact.getFilesCount(); i++) {
          number += fact.getFiles(i);
          Node node = in.file(number);
          node.readers++;
          files.add(fact.getFolder(), fact.getNamesOrDefault(i, in.name(number)), node);
        }
      }
      byJob.put(job, files.build());
    }
  }

  private static InputFact.Builder fact(FileList files, int from, int to, Snapshot.Writer out) {
    var fact = InputFact.newBuilder();
    int last = 0;
    for (int file = from; file < to; file++) {
      int number = files.node(file).numberInSnapshot;
      fact.addFiles(number - last);
      last = number;
      if (!files.name(file).equals(out.name(number))) {
        fact.putNames(file - from, files.name(file));
      }
    }
    return fact;
  }
}
