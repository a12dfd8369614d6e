package org.deskfarm.client.salvage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.store.state.RecoveredFolders;
import org.deskfarm.core.store.state.Salvages;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.HeldObjects;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.ListUnnamed;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Salvage;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagPage;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;
import org.deskfarm.format.wire.UserGroup;

/**
 * An administrator's search of the present peers for files that the catalogue has lost. What it has
 * brought back is no longer unnamed, so it can be cut short and run again.
 */
public final class Salvager {
  private static final int REQUEST_BYTES = 500_000;

  /** Decrypts a tag. */
  public interface Opener {
    /**
     * Gives the serialised {@link Tag}.
     *
     * @throws Distrusted if this tag is damaged or forged, though others may be sound
     */
    ByteString open(CopyPiece tag) throws IOException;
  }

  /** A tag that is not to be used. The message says why. */
  public static final class Distrusted extends IOException {
    public Distrusted(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /**
   * What a search found.
   *
   * @param files can be brought back
   * @param uncertain the paths of those that were about to be committed, and may not have been
   * @param snapshots those of which some of the files are all that is left
   * @param waiting more files are whole, but in what is {@code incomplete}
   * @param incomplete the paths of files and folders that lack a chunk or a file
   * @param nameless how many more files lack their first chunk, which has the name
   * @param otherObjects are unnamed, and belong to no whole file
   * @param absent peers that could not be asked
   * @param doubts why some tags were passed over
   */
  public record Findings(
      long files,
      SortedSet<String> uncertain,
      SortedSet<String> snapshots,
      long waiting,
      SortedSet<String> incomplete,
      long nameless,
      long otherObjects,
      List<String> absent,
      SortedSet<String> doubts) {}

  private final Requests requests;
  private final Opener opener;
  private final Map<Long, List<Copy>> holders = new HashMap<>();
  private final List<String> searched = new ArrayList<>();
  private final FileReassembler jigsaw = new FileReassembler();
  private final SortedSet<String> doubts = new TreeSet<>();
  private final SortedSet<String> unreadable = new TreeSet<>();

  /** The objects of which a tag was passed over, and those of which one opened. */
  private final Set<Long> distrusted = new HashSet<>();

  private final Set<Long> opened = new HashSet<>();
  private final int requestBytes;
  private List<Commit> commits = List.of();
  private TaggedTree tree = new TaggedTree();

  /** They go with the first files. */
  private Collection<UserGroup> groups = List.of();

  public Salvager(Requests requests, Opener opener) {
    this(requests, opener, REQUEST_BYTES);
  }

  public Salvager(Requests requests, Opener opener, int requestBytes) {
    this.requestBytes = requestBytes;
    this.requests = requests;
    this.opener = opener;
  }

  /** Changes nothing. To be called once. */
  public Findings search() throws IOException, InterruptedException {
    List<String> absent = new ArrayList<>();
    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    for (PeerStatus peer : requests.ask(status).getStatus().getPeersList()) {
      if (!peer.getRemoved()) {
        boolean toldAll = peer.getPresence() == Presence.PRESENT && search(peer);
        (toldAll ? searched : absent).add(peer.getInfo().getContact().getName());
      }
    }
    FileReassembler.Solution solution = jigsaw.solve(holders::containsKey, awaited());
    commits = solution.commits();
    tree = solution.tree();
    groups = jigsaw.groups();
    return new Findings(
        commits(false).flatMap(Commit::files).count(),
        commits(false)
            .filter(commit -> !commit.isKnownToBeMade())
            .flatMap(Commit::files)
            .map(tree::pathOf)
            .collect(Collectors.toCollection(TreeSet::new)),
        commits.stream()
            .flatMap(Commit::files)
            .filter(TaggedFile::getOnlyInSnapshot)
            .map(
                file ->
                    tree.above(file).stream()
                        .findFirst()
                        .map(TaggedFolder::getName)
                        .orElse(file.getName()))
            .collect(Collectors.toCollection(TreeSet::new)),
        commits(true).flatMap(Commit::files).count(),
        solution.incomplete(),
        solution.nameless(),
        holders.keySet().stream().filter(id -> !ObjectIds.isObjectless(id)).count()
            - objectsOf(commits.stream().flatMap(Commit::files)).size(),
        absent,
        doubts);
  }

  /** Gives names to the puts and outputs that the search found whole. */
  public void bringBack() throws Unreachable, InterruptedException {
    bringBack(false);
  }

  /** Gives names to the whole files of all the others. */
  public void bringBackIncomplete() throws Unreachable, InterruptedException {
    bringBack(true);
  }

  /**
   * Once files have come back, gives each table those that it lacks and that are elsewhere. Returns
   * what the administrator should know of that, which may be nothing.
   */
  public String mendTables() throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setSalvage(Salvage.newBuilder().setMendTables(true)))
        .getNotice();
  }

  /** Gives up all that is still unnamed, on absent peers too, but no file that was found whole. */
  public void discardUnnamed() throws Unreachable, InterruptedException {
    bringBack();
    bringBackIncomplete();
    if (!unreadable.isEmpty()) {
      throw new Refused(
          Refusal.Reason.UNAVAILABLE,
          "nothing was discarded, since these could not read all their tags: %s. Run this again once their disks work, or switch them off to give up what they hold"
              .formatted(String.join(", ", unreadable)));
    }
    distrusted.removeAll(opened);
    distrusted.retainAll(holders.keySet());
    if (!distrusted.isEmpty()) {
      throw new Refused(
          Refusal.Reason.UNAVAILABLE,
          "nothing was discarded, since %d objects may belong to whole files, but all their tags were passed over. With --trust-revoked, what a revoked PC sealed comes back to be checked. To give them up, switch off: %s"
              .formatted(distrusted.size(), String.join(", ", holdersOf(distrusted))));
    }
    ask(StoreRequest.newBuilder().setDiscardUnnamed(true).addAllSearched(searched));
  }

  private List<String> holdersOf(Set<Long> objects) {
    return objects.stream()
        .flatMap(object -> holders.getOrDefault(object, List.of()).stream())
        .map(Copy::getPeer)
        .distinct()
        .sorted()
        .toList();
  }

  private Stream<Commit> commits(boolean incomplete) {
    return commits.stream().filter(commit -> commit.incomplete() == incomplete);
  }

  private void bringBack(boolean incomplete) throws Unreachable, InterruptedException {
    List<SalvagedFiles> batch = new ArrayList<>();
    long bytes = 0;
    for (Commit commit : commits(incomplete).toList()) {
      for (SalvagedFiles piece : commit.pieces(tree, requestBytes)) {
        boolean staged = piece.getResumes() != 0 || piece.getNext() != 0;
        if (staged || bytes >= requestBytes) {
          send(batch);
          batch.clear();
          bytes = 0;
        }
        batch.add(piece);
        bytes += staged ? requestBytes : piece.getSerializedSize();
      }
    }
    send(batch);
    commits = commits(!incomplete).toList();
  }

  /** Where earlier runs were cut short. */
  private Set<Long> awaited() throws Unreachable, InterruptedException {
    Set<Long> awaited = new HashSet<>();
    var request = StoreRequest.newBuilder().setList(ListFiles.newBuilder().setPath("/"));
    while (true) {
      StoreReply page = ask(request);
      for (Entry entry : page.getListing().getEntriesList()) {
        RecoveredFolders.awaitedBy(entry).ifPresent(awaited::add);
      }
      if (!page.hasMore()) {
        return awaited;
      }
      request.setNextPage(page.getMore());
    }
  }

  /** False if the peer went before it had told all. */
  private boolean search(PeerStatus peer) throws IOException, InterruptedException {
    String name = peer.getInfo().getContact().getName();
    Copy holder = Copy.newBuilder().setPeer(name).setDisk(peer.getInfo().getDisk()).build();
    var list = ListUnnamed.newBuilder().setPeer(name);
    while (true) {
      TagPage page;
      try {
        page = ask(StoreRequest.newBuilder().setUnnamed(list)).getUnnamed();
      } catch (Refused refused) {
        if (refused.reason() == Refusal.Reason.UNAVAILABLE) {
          return false;
        }
        throw refused;
      }
      if (page.getUnsure()) {
        unreadable.add(name);
        doubts.add("the disk of peer " + name + " would not read them");
      }
      if (page.getObjectsCount() == 0) {
        return true;
      }
      Set<Long> notHeld = Set.copyOf(page.getNotHeldList());
      for (long object : page.getObjectsList()) {
        if (!notHeld.contains(object)) {
          holders.computeIfAbsent(object, _ -> new ArrayList<>(4)).add(holder);
        }
      }
      for (TagBatch batch : page.getBatchesList()) {
        open(batch);
      }
      list.setAfter(page.getObjectsList().getLast());
    }
  }

  private void open(TagBatch batch) throws IOException {
    for (SealedTag tag : batch.getTagsList()) {
      var piece = CopyPiece.newBuilder().setLabel(batch.getLabel());
      piece.setContent(tag.getContent().toBuilder().setKey(batch.getKey()));
      try {
        jigsaw.add(batch.getLabel().getPosition(), Tag.parseFrom(opener.open(piece.build())));
        opened.add(tag.getObject());
      } catch (Distrusted doubt) {
        doubts.add(String.valueOf(doubt.getMessage()));
        distrusted.add(tag.getObject());
      }
    }
  }

  private void send(List<SalvagedFiles> found) throws Unreachable, InterruptedException {
    if (found.isEmpty()) {
      return;
    }
    Map<Copy, HeldObjects.Builder> copies = new LinkedHashMap<>();
    for (long object : objectsOf(found.stream().flatMap(some -> some.getFilesList().stream()))) {
      for (Copy holder : requireNonNull(holders.get(object))) {
        copies
            .computeIfAbsent(holder, _ -> HeldObjects.newBuilder().setHolder(holder))
            .addObjects(object);
      }
    }
    var salvage = Salvage.newBuilder().addAllFound(found).addAllGroups(groups);
    copies.values().forEach(salvage::addCopies);
    ask(StoreRequest.newBuilder().setSalvage(salvage));
    groups = List.of();
  }

  private static List<Long> objectsOf(Stream<TaggedFile> files) {
    return files.flatMap(Salvages::objectsOf).map(ObjectRef::getId).distinct().toList();
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
