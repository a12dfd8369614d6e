package org.deskfarm.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.client.get.Download;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.Source;
import org.deskfarm.client.put.Upload;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.store.Paths;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.transfer.CopyCheck;
import org.deskfarm.transfer.CopyCheck.DamagedCopy;
import org.deskfarm.transfer.Transfers;

/** Moves files' bytes in and out of the store. What it creates appears whole or not at all. */
public final class Store {
  private final Requests requests;
  private final Transfers transfers;
  private final Names names;

  Store(Requests requests, Transfers transfers) {
    this.requests = requests;
    this.transfers = transfers;
    this.names = new Names(requests);
  }

  public PutResult put(Source source, String remote, PutOptions options, Progress progress)
      throws IOException, InterruptedException {
    return Upload.run(requests, transfers, source, remote, options, progress);
  }

  public void get(String remote, Path local, Progress progress)
      throws IOException, InterruptedException {
    new Download(transfers).toTree(names.open(remote), remote, local, progress);
  }

  /** Writes the header and then a folder's files, in name order, to one local file. */
  public void merge(String remote, Path local, byte[] header, Progress progress)
      throws IOException, InterruptedException {
    new Download(transfers).toFile(names.open(remote).getFilesList(), local, header, progress);
  }

  /**
   * Has every present holder read and check its copies of a path's chunks, and then adds what they
   * found to the catalogue's own report. A holder drops a damaged copy, and repair replaces it.
   */
  public FsckReport verify(String remote) throws IOException, InterruptedException {
    Map<Long, String> paths = new HashMap<>();
    for (NamedFile file : names.open(remote).getFilesList()) {
      for (Chunk chunk : file.getManifest().getChunksList()) {
        paths.put(chunk.getObject().getId(), file.getPath());
      }
    }
    boolean wholeStore = Paths.names(remote).isEmpty();
    CopyCheck check =
        wholeStore ? transfers.checkPeers(presentPeers()) : transfers.checkCopies(paths.keySet());
    FsckReport.Builder report = names.fsck(remote).toBuilder();
    long damaged = check.damaged().stream().map(DamagedCopy::object).distinct().count();
    report.setCorrupt(Math.max(report.getCorrupt(), damaged));
    for (DamagedCopy copy : check.damaged()) {
      report.addProblems(
          paths.getOrDefault(copy.object(), "parity, trash or a job's data")
              + ": PC "
              + copy.peer()
              + " had a damaged copy of a chunk, and has dropped it");
    }
    if (!check.unreached().isEmpty()) {
      report.addProblems(
          "not checked, for want of an answer: the copies on "
              + String.join(", ", check.unreached()));
    }
    return report.build();
  }

  private List<Contact> presentPeers() throws IOException, InterruptedException {
    return Cluster.status(requests).getPeersList().stream()
        .filter(peer -> peer.getPresence() == Presence.PRESENT)
        .map(peer -> peer.getInfo().getContact())
        .toList();
  }

  /** Writes nothing unless every name exists. */
  public void cat(List<String> remotes, OutputStream out) throws IOException, InterruptedException {
    List<NamedFile> files = new ArrayList<>();
    for (String remote : names.expand(remotes)) {
      files.addAll(names.open(remote).getFilesList());
    }
    new Download(transfers).toStream(files, out);
  }
}
