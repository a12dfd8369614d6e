package org.deskfarm.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.client.get.Download;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.Source;
import org.deskfarm.client.put.Upload;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.NamedFile;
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

  /** Writes nothing unless every name exists. */
  public void cat(List<String> remotes, OutputStream out) throws IOException, InterruptedException {
    List<NamedFile> files = new ArrayList<>();
    for (String remote : remotes) {
      files.addAll(names.open(remote).getFilesList());
    }
    new Download(transfers).toStream(files, out);
  }
}
