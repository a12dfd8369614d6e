package org.deskfarm.client.salvage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.store.Salvages;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.HeldObjects;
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
   * @param incomplete the paths of files and outputs that lack a chunk or a part
   * @param nameless how many more files lack their first chunk, which has the name
   * @param otherObjects are unnamed, and belong to none of {@code files}
   * @param absent peers that could not be asked
   * @param doubts why some tags were passed over
   */
  public record Findings(
      long files,
      SortedSet<String> incomplete,
      long nameless,
      long otherObjects,
      List<String> absent,
      SortedSet<String> doubts) {}

  private final Requests requests;
  private final Opener opener;
  private final Map<Long, List<Copy>> holders = new HashMap<>();
  private final Jigsaw jigsaw = new Jigsaw();
  private final SortedSet<String> doubts = new TreeSet<>();
  private List<List<SalvagedFiles>> whole = List.of();

  public Salvager(Requests requests, Opener opener) {
    this.requests = requests;
    this.opener = opener;
  }

  /** Changes nothing. To be called once. */
  public Findings search() throws IOException, InterruptedException {
    List<String> absent = new ArrayList<>();
    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    for (PeerStatus peer : requests.ask(status).getStatus().getPeersList()) {
      if (!peer.getRemoved() && !(peer.getPresence() == Presence.PRESENT && search(peer))) {
        absent.add(peer.getInfo().getContact().getName());
      }
    }
    Jigsaw.Solution solution = jigsaw.solve(holders::containsKey);
    whole = solution.whole();
    List<SalvagedFiles> found = whole.stream().flatMap(List::stream).toList();
    return new Findings(
        found.stream().mapToLong(SalvagedFiles::getFilesCount).sum(),
        solution.incomplete(),
        solution.nameless(),
        holders.size() - objectsOf(found).size(),
        absent,
        doubts);
  }

  /** Gives names to the files that the search found whole. */
  public void bringBack() throws Unreachable, InterruptedException {
    List<SalvagedFiles> batch = new ArrayList<>();
    long bytes = 0;
    for (List<SalvagedFiles> sharers : whole) {
      batch.addAll(sharers);
      bytes += sharers.stream().mapToLong(SalvagedFiles::getSerializedSize).sum();
      if (bytes >= REQUEST_BYTES) {
        send(batch);
        batch.clear();
        bytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      send(batch);
    }
  }

  /** Gives up all that is still unnamed, on absent peers too. */
  public void discardUnnamed() throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setDiscardUnnamed(true));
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
      if (page.getObjectsCount() == 0) {
        return true;
      }
      for (long object : page.getObjectsList()) {
        holders.computeIfAbsent(object, _ -> new ArrayList<>(4)).add(holder);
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
      } catch (Distrusted distrusted) {
        doubts.add(String.valueOf(distrusted.getMessage()));
      }
    }
  }

  private void send(List<SalvagedFiles> found) throws Unreachable, InterruptedException {
    Map<Copy, HeldObjects.Builder> copies = new LinkedHashMap<>();
    for (long object : objectsOf(found)) {
      for (Copy holder : requireNonNull(holders.get(object))) {
        copies
            .computeIfAbsent(holder, _ -> HeldObjects.newBuilder().setHolder(holder))
            .addObjects(object);
      }
    }
    var salvage = Salvage.newBuilder().addAllFound(found);
    copies.values().forEach(salvage::addCopies);
    ask(StoreRequest.newBuilder().setSalvage(salvage));
  }

  private static List<Long> objectsOf(List<SalvagedFiles> found) {
    return found.stream()
        .flatMap(some -> some.getFilesList().stream())
        .flatMap(Salvages::objectsOf)
        .map(ObjectRef::getId)
        .distinct()
        .toList();
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
