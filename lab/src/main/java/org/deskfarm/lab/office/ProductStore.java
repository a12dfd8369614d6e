package org.deskfarm.lab.office;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;

/** Writes the history, each day's claims and each night's output, where the store places them. */
final class ProductStore implements ModelledStore {
  private static final int NARROW_GROUP = 12;

  private static final int OUTPUTS_OF_A_FIRST_NIGHT = 3;
  private static final String OUTPUT = "/risk";

  private final StorageOffice office;
  private final Catalogue catalogue;
  private final Scenario scenario;

  private final List<ObjectRef> claims = new ArrayList<>();

  /** Those that were left uncommitted, to keep them without parity. */
  private final List<ObjectRef> bareOutput = new ArrayList<>();

  private List<ObjectRef> output = List.of();
  private int published;

  ProductStore(StorageOffice office, Scenario scenario) {
    this.office = office;
    this.scenario = scenario;
    catalogue = office.coordinator.catalogue;
  }

  @Override
  public List<ObjectRef> claims() {
    return claims;
  }

  @Override
  public void put(String path, long storedBytes) {
    if (scenario.policy() == Scenario.Policy.COPIES) {
      claims.addAll(writeBare(storedBytes, false));
      return;
    }
    var begin = BeginPut.newBuilder().setPath(path).setKey(ByteString.copyFrom(new byte[32]));
    int lease = ask(StoreRequest.newBuilder().setBeginPut(begin)).getPutBegun().getLease();
    List<StoredObject> written = write(lease, storedBytes, false);
    var add = AddChunks.newBuilder().setLease(lease);
    for (StoredObject stored : written) {
      Chunk chunk = chunk(stored.getObject(), add.getChunksCount());
      add.addChunksBuilder().setChunk(chunk).addAllCopies(stored.getCopiesList());
    }
    ask(StoreRequest.newBuilder().setAddChunks(add));
    var file = PutFile.newBuilder().setSize(written.size());
    ask(
        StoreRequest.newBuilder()
            .setCommitPut(CommitPut.newBuilder().setLease(lease).addFiles(file)));
    written.forEach(stored -> claims.add(stored.getObject()));
  }

  /** The first nights leave several outputs each, so that a short run counts all that is kept. */
  @Override
  public void publish(long storedBytes, boolean byBand) {
    do {
      publishOne(storedBytes, byBand);
    } while (published < scenario.earlierOutputs() && published % OUTPUTS_OF_A_FIRST_NIGHT != 0);
  }

  private void publishOne(long storedBytes, boolean byBand) {
    List<ObjectRef> chunks = writeBare(storedBytes, byBand);
    output = chunks;
    if (scenario.policy() == Scenario.Policy.DESKFARM) {
      commit(OUTPUT + published++ % scenario.outputsKept(), chunks);
    } else {
      bareOutput.forEach(object -> catalogue.release(object.getId()));
      bareOutput.clear();
      bareOutput.addAll(chunks);
    }
  }

  @Override
  public double readableOutput() {
    return readable(output);
  }

  @Override
  public double readableClaims() {
    return readable(claims);
  }

  /** Stores kept runs, which are protected as a job's output is. */
  List<ObjectRef> keep(String path, long storedBytes) {
    List<ObjectRef> runs = writeBare(storedBytes, true);
    commit(path, runs);
    return runs;
  }

  void purge(String path) {
    var _ =
        ask(
            StoreRequest.newBuilder()
                .setRemove(Remove.newBuilder().setPath(path).setRecursive(true).setPurge(true)));
  }

  double readable(List<ObjectRef> chunks) {
    return chunks.stream()
        .mapToInt(chunk -> office.coordinator.store.forJobs().readable(chunk.getId()) ? 1 : 0)
        .average()
        .orElse(1);
  }

  @Override
  public void reading(List<ObjectRef> chunks, boolean begun) {
    chunks.stream().map(ObjectRef::getId).forEach(begun ? catalogue::pin : catalogue::unpin);
    office.coordinator.store.forJobs().shuffling(begun);
  }

  @Override
  public List<StoragePc> presentHolders(ObjectRef chunk) {
    return office.coordinator.store.forJobs().presentHolders(chunk.getId()).stream()
        .map(holder -> office.holder(holder.name(), chunk.getId()))
        .toList();
  }

  @Override
  public boolean rebuildsOn(int zone, ObjectRef chunk) {
    // The scheduler reads a wide group only with slots that would idle, which is not modelled.
    Locations found =
        office
            .coordinator
            .store
            .forJobs()
            .recipesOn(List.of(chunk.getId()), premises().zonePath(zone));
    return found.getLocationsCount() > 0
        && found.getLocations(0).getRecipe().getTermsCount() <= NARROW_GROUP;
  }

  @Override
  public List<StoragePc> rebuild(ObjectRef chunk, StoragePc reader) {
    ObjectLocations leader = office.coordinator.store.forJobs();
    if (!leader.readable(chunk.getId())) {
      return List.of();
    }
    List<Long> wanted = List.of(chunk.getId());
    Locations found =
        rebuildsOn(reader.zone, chunk)
            ? leader.recipesOn(wanted, premises().zonePath(reader.zone))
            : leader.locate(wanted, premises().floorPath(reader.floor));
    reader.keep(chunk);
    return office.sources(found.getLocations(0).getRecipe());
  }

  @Override
  public long usedBytes(StoragePc desk) {
    return desk.usedBytes();
  }

  @Override
  public long dataBytes() {
    return catalogue.dataBytes();
  }

  @Override
  public long lost() {
    return claims.stream()
        .map(ObjectRef::getId)
        .filter(id -> !office.copies.containsKey((long) id))
        .filter(id -> !office.coordinator.store.forJobs().readable(id))
        .count();
  }

  /** The store gives uncommitted chunks three copies and repair, but no parity. */
  private List<ObjectRef> writeBare(long storedBytes, boolean byBand) {
    int lease = catalogue.openLease();
    try {
      List<StoredObject> written = write(lease, storedBytes, byBand);
      written.forEach(stored -> catalogue.add(stored, Purpose.FILE));
      return written.stream().map(StoredObject::getObject).toList();
    } finally {
      catalogue.closeLease(lease);
    }
  }

  private List<StoredObject> write(int lease, long storedBytes, boolean byBand) {
    var written = new ArrayList<StoredObject>();
    for (int i = 0; i < scenario.chunksIn(storedBytes); i++) {
      var place = Place.newBuilder();
      if (byBand) {
        place.setFloor(premises().floorPath(i % premises().floors()));
      }
      var object = ObjectRef.newBuilder().setId(ObjectIds.first(lease) + i);
      written.add(write(object.setSize(scenario.chunkBytesIn(storedBytes)).build(), place));
    }
    return written;
  }

  private StoredObject write(ObjectRef object, Place.Builder place) {
    place.setCount(1).setSize(object.getSize());
    // Every site has claims of its own to put.
    int site = Math.floorMod(object.getId(), premises().sites());
    String host = Integer.toString(site * premises().floorsPerSite());
    var placements =
        office.coordinator.ask(StoreRequest.newBuilder().setPlace(place), host).getPlacements();
    var stored = StoredObject.newBuilder().setObject(object);
    for (Contact target : placements.getPlacements(0).getTargetsList()) {
      StoragePc desk = office.desk(target.getName());
      if (desk.present() && desk.store(object)) {
        desk.beat();
        stored.addCopies(desk.copy());
      }
    }
    return stored.build();
  }

  private Premises premises() {
    return scenario.hardware().premises();
  }

  private StoreReply ask(StoreRequest.Builder request) {
    return office.coordinator.ask(request);
  }

  private static Chunk chunk(ObjectRef object, int number) {
    return Chunk.newBuilder().setObject(object).setOffset(number).setLength(1).build();
  }

  private void commit(String path, List<ObjectRef> chunks) {
    var manifest = Manifest.newBuilder().setSize(chunks.size());
    chunks.forEach(object -> manifest.addChunks(chunk(object, manifest.getChunksCount())));
    var part = NamedFile.newBuilder().setPath("part-00000").setManifest(manifest).build();
    catalogue.reserve(
        catalogue.planOutput(path, ModelLog.USER, true).toBuilder().setJob(1).build(),
        ModelLog.USER);
    catalogue.publish(path, ModelLog.USER.name(), List.of(part), Preparation.getDefaultInstance());
    chunks.forEach(object -> catalogue.release(object.getId()));
  }
}
