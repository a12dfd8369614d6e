package org.deskfarm.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.deskfarm.client.get.Copied;
import org.deskfarm.client.get.Download;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.client.get.TableDownload;
import org.deskfarm.client.put.Comparison;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.client.put.Upload;
import org.deskfarm.client.sync.SyncOptions;
import org.deskfarm.client.sync.SyncRun;
import org.deskfarm.client.sync.SyncSource;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.transfer.CopyCheck;
import org.deskfarm.transfer.CopyCheck.DamagedCopy;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.Transfers;

/** Moves files' bytes in and out of the store. What it creates appears whole or not at all. */
public final class Store {
  private static final Pattern KEPT_FILE =
      Pattern.compile("(^|/)" + Paths.KEPT_FILES + "/(map|reduce)-\\d+/");
  private final Requests requests;
  private final Transfers transfers;
  private final Names names;

  Store(Requests requests, Transfers transfers) {
    this.requests = requests;
    this.transfers = transfers;
    this.names = new Names(requests);
  }

  public PutResult put(PutSource source, String remote, PutOptions asked, Progress progress)
      throws IOException, InterruptedException {
    OpenedFiles replaced;
    boolean readable = true;
    try {
      replaced = asked.replace() ? replacedBy(source, remote) : OpenedFiles.getDefaultInstance();
    } catch (Refused refused) {
      if (refused.reason() != Refusal.Reason.FORBIDDEN) {
        throw refused;
      }
      // A folder's owner may replace an output that she can't read. The rest keeps its options.
      replaced = source.isFolder() ? withoutContents(remote) : OpenedFiles.getDefaultInstance();
      readable = false;
    }
    PutOptions options =
        asked.code() ? asked : asked.readAs(asked.readings().settled(source, replaced));
    if (readable && !replaced.getBase().isEmpty()) {
      Optional<PutResult> unchanged = unchanged(source, replaced, options);
      if (unchanged.isPresent()) {
        return unchanged.get();
      }
    }
    return Upload.run(requests, transfers, source, remote, options, progress);
  }

  public SyncRun sync(SyncSource source, String remote, SyncOptions options)
      throws IOException, InterruptedException {
    return new SyncRun(requests, transfers, names, source, remote, options);
  }

  /** Empty unless something of the source's kind has the name, however its accents are written. */
  private OpenedFiles replacedBy(PutSource source, String remote)
      throws IOException, InterruptedException {
    try {
      OpenedFiles stored = names.openWithText(remote);
      // A pattern's base is shorter than the pattern.
      if (Paths.names(stored.getBase()).size() == Paths.names(remote).size()
          && stored.getFolder() == source.isFolder()
          && stored.getFilesList().stream()
              .noneMatch(
                  file ->
                      file.getManifest().getTable().hasHead()
                          && Paths.parent(file.getPath()).equals(stored.getBase()))) {
        return stored;
      }
    } catch (Refused refused) {
      // The put itself says what is wrong with a name.
      if (refused.reason() != Refusal.Reason.NOT_FOUND
          && refused.reason() != Refusal.Reason.INVALID) {
        throw refused;
      }
    }
    return OpenedFiles.getDefaultInstance();
  }

  private OpenedFiles withoutContents(String remote) throws IOException, InterruptedException {
    var listed = OpenedFiles.newBuilder().setBase(Paths.tidy(remote)).setFolder(true);
    for (StampedFile each : names.stamps(remote)) {
      var file = listed.addFilesBuilder().setPath(Paths.join(listed.getBase(), each.getName()));
      file.getManifestBuilder().setSize(each.getSize());
      if (each.hasReading()) {
        file.getManifestBuilder().setReading(each.getReading());
      }
    }
    return listed.build();
  }

  private Optional<PutResult> unchanged(PutSource source, OpenedFiles stored, PutOptions options)
      throws IOException, InterruptedException {
    try {
      Optional<PutResult> same = Comparison.unchanged(source, stored, options, transfers);
      // Only now: a file that lacks copies would never be safe, and is mended by this put.
      return same.isPresent()
              && Comparison.stillHolds(source, stored, names.openForPut(stored.getBase()))
          ? same
          : Optional.empty();
    } catch (Refused absent) {
      return Optional.empty();
    }
  }

  /** As `cp` reads a target that ends in a slash: a folder may become it, a file never does. */
  public Copied getInto(String remote, Path folder, Progress progress)
      throws IOException, InterruptedException {
    OpenedFiles opened = names.open(remote);
    List<String> base = Paths.names(opened.getBase());
    boolean becomes = base.isEmpty() || (opened.getFolder() && !Files.exists(folder));
    Path local = becomes ? folder : Download.below(folder, opened.getBase(), base.size() - 1);
    return get(opened, local, progress);
  }

  public Copied get(String remote, Path local, Progress progress)
      throws IOException, InterruptedException {
    return get(names.open(remote), local, progress);
  }

  /** Copies what {@link Names#open} gave. */
  public Copied get(OpenedFiles opened, Path local, Progress progress)
      throws IOException, InterruptedException {
    return new Download(transfers).toTree(opened, local, progress);
  }

  /** Writes the header and then a folder's files, in name order, to one local file. */
  public Copied merge(String remote, Path local, byte[] header, Progress progress)
      throws IOException, InterruptedException {
    List<NamedFile> files = names.open(remote).getFilesList();
    new Download(transfers).toFile(files, local, header, progress);
    return new Copied(files, false);
  }

  /**
   * Writes one CSV file with one header, from the files that a job would read there.
   *
   * @return the paths that were left out, litter aside
   */
  public List<String> table(OpenedFiles opened, Path local, TextOptions options, Progress progress)
      throws IOException, InterruptedException {
    var table = new TableDownload(new Download(transfers), opened, options);
    table.toFile(local, progress);
    return table.leftOut();
  }

  /** The same into a stream, which has a first part of the table if this throws. */
  public List<String> table(OpenedFiles opened, OutputStream out, TextOptions options)
      throws IOException, InterruptedException {
    var table = new TableDownload(new Download(transfers), opened, options);
    table.toStream(out);
    return table.leftOut();
  }

  /**
   * Has every present holder read and check its copies of a path's chunks, and then adds what they
   * found to the catalogue's own report. A holder sets a damaged copy aside, and repair replaces
   * it.
   */
  public FsckReport verify(String remote) throws IOException, InterruptedException {
    Map<Long, String> paths = new HashMap<>();
    for (NamedFile file : names.openForCheck(remote).getFilesList()) {
      Comparison.objectsOf(file).forEach(id -> paths.put(id, file.getPath()));
    }
    List<Contact> present = presentPeers(requests, remote);
    boolean wholeStore = Paths.names(remote).isEmpty();
    CopyCheck check =
        wholeStore ? transfers.checkPeers(present) : transfers.checkCopiesOrParity(paths.keySet());
    FsckReport.Builder report = names.fsck(remote, check.unreached()).toBuilder();
    Set<Long> damaged =
        check.damaged().stream().map(DamagedCopy::object).collect(toCollection(HashSet::new));
    Map<String, List<Long>> differing =
        check.differing().stream()
            .filter(paths::containsKey)
            .collect(groupingBy(id -> requireNonNull(paths.get(id)), TreeMap::new, toList()));
    for (Map.Entry<String, List<Long>> file : differing.entrySet()) {
      transfers.doubtCopies(file.getKey(), file.getValue());
      report.addProblems(
          file.getKey()
              + ": the copies of a chunk differ, and any that fails its seal is being set aside");
    }
    if (!paths.keySet().containsAll(check.differing())) {
      report.addProblems(
          "parity, trash or a job's data: the copies of a chunk differ. A wrong one is replaced"
              + " when a job reads it, or when its file is restored and checked");
    }
    damaged.addAll(check.differing());
    report.setCorrupt(Math.max(report.getCorrupt(), damaged.size()));
    for (DamagedCopy copy : check.damaged()) {
      report.addProblems(
          paths.getOrDefault(copy.object(), "parity, trash or a job's data")
              + ": PC "
              + copy.peer()
              + " had a damaged or unreadable copy of a chunk, and has set it aside");
    }
    if (!check.unreached().isEmpty()) {
      report.addProblems(
          "not checked, for want of an answer: the copies on "
              + String.join(", ", check.unreached()));
    }
    return report.build();
  }

  /**
   * A new leader gives its status at once, but holds a check back until the peers have found it.
   */
  static List<Contact> presentPeers(Requests requests, String remote)
      throws IOException, InterruptedException {
    new Names(requests).fsck(remote);
    return Cluster.status(requests).getPeersList().stream()
        .filter(peer -> peer.getPresence() == Presence.PRESENT)
        .map(peer -> peer.getInfo().getContact())
        .toList();
  }

  /** For parts of the files that {@link Names#open} gives. */
  public RangeReader rangeReader() {
    return rangeReader(Crew.transferBudget());
  }

  public RangeReader rangeReader(int cacheBytes) {
    return new RangeReader(transfers, cacheBytes);
  }

  /** The same files, of which any part of a table has its dead rows at hand. */
  public List<NamedFile> withVectors(List<NamedFile> files)
      throws IOException, InterruptedException {
    return new Download(transfers).withVectors(files);
  }

  /** Those of some objects' sections that can be had now, still sealed. */
  public Map<ObjectSlice, ByteBuffer> sections(Collection<ObjectSlice> wanted)
      throws IOException, InterruptedException {
    return transfers.fetchToMemory(wanted, Locations.getDefaultInstance(), _ -> {}).found();
  }

  /**
   * Writes nothing unless every name exists. All of them are read as of one moment. The files that
   * an output's tasks kept are no part of its lines, and are written only if they are asked for.
   */
  public Copied cat(List<String> remotes, OutputStream out)
      throws IOException, InterruptedException {
    boolean withKept = remotes.stream().anyMatch(remote -> remote.contains(Paths.KEPT_FILES));
    List<NamedFile> files =
        names.open(remotes).getFilesList().stream()
            .filter(file -> withKept || !KEPT_FILE.matcher(file.getPath()).find())
            .toList();
    new Download(transfers).toStream(files, out);
    return new Copied(files, false);
  }
}
