package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.NodeFact;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/** A file, or a folder and all that is under it. */
public final class Inode {
  /**
   * The owner of the top, and of folders that release 0.1.0 made as parents. Anyone may add to
   * them.
   */
  public static final String SHARED = "";

  /** The job whose output a folder is, and whether its files have changed since. */
  record Origin(long job, boolean altered) {}

  public String owner;

  /** Whose quota a file counts against: whoever wrote it, since anyone can give one away. */
  public String payer;

  /** When it was made or, for a folder, last moved. */
  public long createdMillis;

  public @Nullable Origin origin;

  /**
   * Of a file, the number that {@link Eras} gave its commit. Of a folder, its {@link #folderId} if
   * it has ever been moved or removed. Otherwise 0, as it always is before release 0.3.0.
   */
  public long birth;

  /** Of a file, the number under which it was tagged before its commit; otherwise 0. */
  public long preparation;

  /** Of a file that a sync stored or compared: see {@code StampedFile.stamp}. It is in no tag. */
  long stamp;

  /** Likewise: see {@code StampedFile.place}. */
  long place;

  /** How many jobs have pinned this file. */
  int readers;

  /** In how many {@link FolderSnapshots} this file is. */
  int snapshots;

  /** It has left the tree and the trash. */
  public boolean onlyInSnapshots;

  /** Another file may have its objects: see {@link Twins}. */
  boolean twinned;

  /** Only means something while a snapshot is written. */
  int numberInSnapshot;

  private @Nullable Naming naming;
  private @Nullable Sharing sharing;

  /** What {@link #isUniform} last found, until anything here changes. */
  private @Nullable Boolean uniform;

  private @Nullable PackedManifest manifest;
  private @Nullable ByteString keptState;
  private final NavigableMap<String, Inode> children;
  private long size;
  private long footprint;

  /** What {@link #version} last found, or 0. */
  private long version;

  /** Likewise, of {@link #writings}. */
  private long writings;

  private Inode(String owner, long createdMillis, @Nullable PackedManifest manifest) {
    this.owner = owner;
    payer = owner;
    this.createdMillis = createdMillis;
    this.manifest = manifest;
    size = manifest == null ? 0 : manifest.size();
    footprint = Footprint.ofNode(manifest);
    children = manifest == null ? new TreeMap<>() : Collections.emptyNavigableMap();
  }

  public static Inode folder(String owner, long createdMillis) {
    return new Inode(owner, createdMillis, null);
  }

  public static Inode file(String owner, long createdMillis, Manifest manifest) {
    return new Inode(owner, createdMillis, new PackedManifest(manifest));
  }

  /** For a file that is in no folder. Of those that share their columns, only one counts them. */
  Inode countColumns(boolean counts) {
    footprint += counts ? Footprint.ofName(packed().columnsKey().length()) : 0;
    return this;
  }

  /** Whether it is a file that starts so, and has no current schema. */
  boolean lacksSchema(long start) {
    return manifest != null
        && !isKeptState()
        && manifest.start() == start
        && Judgements.mayBeRevised(manifest.head());
  }

  /** Gives one to the file with these names. */
  void addSchema(List<String> names, FoundSchema found, boolean countsColumns) {
    if (names.isEmpty()) {
      revise(found);
      footprint = Footprint.ofNode(manifest);
      countColumns(countsColumns);
      return;
    }
    Inode child = child(names.getFirst());
    footprint -= child.footprint;
    child.addSchema(names.subList(1, names.size()), found, countsColumns);
    footprint += child.footprint;
  }

  /** Leaves the footprint as it is, so it serves for a file whose folders aren't known. */
  void revise(FoundSchema found) {
    manifest = new PackedManifest(Judgements.revised(manifest(), found));
  }

  public boolean isFolder() {
    return manifest == null;
  }

  public boolean isKeptState() {
    return keptState != null;
  }

  public boolean isInSnapshot() {
    return snapshots > 0;
  }

  /** Serialised. */
  ByteString keptState() {
    return requireNonNull(keptState);
  }

  /** For a file that has no name yet, or under {@link #rewriteStates}. */
  void setKeptState(ByteString state, Manifest runs) {
    keptState = state;
    manifest = new PackedManifest(runs);
    size = manifest.size();
    footprint = Footprint.ofNode(manifest) + Footprint.ofKeptState(state.size());
  }

  /** Whether it is a job's output, or was taken out of one. */
  boolean isOutput() {
    return origin != null || sharing().getInputReadersCount() > 0;
  }

  /**
   * Whose a put in place of this is, if it stays a private output. A host who took it over would
   * get past its limits, so only her own put does that. Nor may new data go to a guest who has been
   * shut out of the folder.
   */
  @Nullable String keeperAfterPut(Audience above, String putter, UserGroups groups) {
    if (sharing().getInputReadersCount() == 0) {
      return null;
    } else if (owner.equals(putter)) {
      return owner;
    }
    Audience audience = above.below(this);
    if (!audience.isGuest() || audience.host().equals(putter)) {
      return null;
    }
    return above.includes(groups.principalsOf(owner)) ? owner : putter;
  }

  public boolean hasSharing() {
    return sharing != null;
  }

  public Sharing sharing() {
    return sharing == null ? Sharing.getDefaultInstance() : sharing;
  }

  /** For a node that has no name yet, or under {@link #edit} or {@link #rewriteRights}. */
  void setSharing(Sharing.Builder changed) {
    footprint -= Footprint.ofSharing(sharing());
    Sharing built = changed.build();
    sharing = built.getSerializedSize() == 0 ? null : built;
    footprint += Footprint.ofSharing(sharing());
  }

  /**
   * Equal for equal contents under equal names, wherever they lie. Reports hold it, so the rule may
   * not change.
   */
  long version() {
    if (version == 0) {
      long hash = isFolder() ? 1 : ObjectIds.hash(packed().start()) + size;
      for (var child : children.entrySet()) {
        if (!child.getValue().isKeptState()) {
          hash = ObjectIds.hash(hashed(hash, child.getKey()) + child.getValue().version());
        }
      }
      version = hash;
    }
    return version;
  }

  /**
   * Changes when any file is written anew, though it has the same objects or none. Its columns may
   * then be others. Unlike {@link #version}, it is never stored.
   */
  long writings() {
    if (!isFolder()) {
      return isKeptState() ? 0 : ObjectIds.hash(ObjectIds.hash(createdMillis) + preparation);
    } else if (writings == 0) {
      writings = 1 + children.values().stream().mapToLong(Inode::writings).sum();
    }
    return writings;
  }

  /**
   * A copy with the same files, in new folders that are all this owner's. Kept states are left out.
   */
  Inode sharingFiles(String folderOwner) {
    if (!isFolder()) {
      return this;
    }
    Inode copy = folder(folderOwner, createdMillis);
    copy.origin = origin;
    children.forEach(
        (name, child) -> {
          if (!child.isKeptState()) {
            Inode copied = child.sharingFiles(folderOwner);
            copy.children.put(name, copied);
            copy.size += copied.size;
          }
        });
    return copy;
  }

  /**
   * A copy with new folders and new files. Each file is of the same commit, and so of the same
   * tags, and has the same payer.
   */
  Inode twin(String newOwner, long date) {
    var twin = new Inode(newOwner, isFolder() ? date : createdMillis, manifest);
    twin.origin = origin;
    if (!isFolder()) {
      twin.payer = payer;
      twin.twinned = true;
      twin.birth = birth;
      twin.preparation = preparation;
      twin.stamp = stamp;
      twin.place = place;
    }
    children.forEach(
        (name, child) -> {
          Inode copied = child.twin(newOwner, date);
          twin.adopt(name, copied);
          twin.size += copied.size;
        });
    return twin;
  }

  /** Whether both are files, of one commit and with one content. */
  boolean isTwinOf(Inode other) {
    return !isFolder()
        && !other.isFolder()
        && createdMillis == other.createdMillis
        && packed().start() == other.packed().start();
  }

  /** Another file of the same commit, in place of one that has no objects. */
  Inode with(Manifest other) {
    Inode file = file(owner, createdMillis, other).named(naming).paidBy(payer);
    file.birth = birth;
    file.preparation = preparation;
    return file;
  }

  /** Whether all under it has just its rights. Checks stop at such a folder, however large. */
  boolean isUniform() {
    if (uniform == null) {
      uniform = children.isEmpty() || children.values().stream().noneMatch(this::hasOtherRights);
    }
    return uniform;
  }

  /** Those at or under which rights differ from this folder's. */
  List<String> childrenWithOtherRights() {
    return isUniform()
        ? List.of()
        : children.entrySet().stream()
            .filter(child -> hasOtherRights(child.getValue()))
            .map(Map.Entry::getKey)
            .toList();
  }

  private boolean hasOtherRights(Inode child) {
    return child.sharing != null || !child.owner.equals(owner) || !child.isUniform();
  }

  /** Has the owner or the sharing of a descendant changed, and keeps the folders' totals right. */
  void edit(List<String> names, Consumer<Inode> change) {
    if (names.isEmpty()) {
      change.accept(this);
      return;
    }
    Inode child = child(names.getFirst());
    footprint -= child.footprint;
    child.edit(names.subList(1, names.size()), change);
    footprint += child.footprint;
    uniform = null;
  }

  /** The same for this node, and for all under it that have rights of their own. */
  void rewriteRights(Consumer<Inode> change) {
    rewriteRights(_ -> false, change);
  }

  /** Passes over what is spared, and all under that. */
  void rewriteRights(Predicate<Inode> spared, Consumer<Inode> change) {
    if (!spared.test(this)) {
      change.accept(this);
      childrenWithOtherRights()
          .forEach(name -> edit(List.of(name), child -> child.rewriteRights(spared, change)));
    }
  }

  /** Under {@link #edit}. It passes over what is spared, and all under that. */
  void changeOwner(String from, String to, Predicate<Inode> spared) {
    if (!spared.test(this)) {
      owner = owner.equals(from) ? to : owner;
      uniform = null;
      children.values().forEach(child -> child.changeOwner(from, to, spared));
    }
  }

  /**
   * For a put's draft. Each part that was given away in what it replaces stays that owner's. For a
   * private output, see {@link #keeperAfterPut}.
   */
  void ownedLike(Inode old, Audience audience, String putter, UserGroups groups) {
    var lookup = new Spellings.Lookup(children.keySet());
    for (String name : old.childrenWithOtherRights()) {
      String same = lookup.find(name);
      Audience part = audience.below(old.child(name));
      String keeper =
          part.isGuest() ? old.child(name).keeperAfterPut(audience, putter, groups) : part.owner();
      if (same != null && keeper != null) {
        edit(
            List.of(same),
            child -> {
              if (!part.owner().equals(audience.owner())) {
                child.changeOwner(child.owner, keeper, _ -> false);
              }
              child.ownedLike(old.child(name), part, putter, groups);
            });
      }
    }
  }

  /**
   * For a draft. Each name in it keeps the rights that it has in what the draft replaces, but for
   * those that another owner gave.
   */
  Inode sharedLike(@Nullable Inode old) {
    if (hasSharing() || !isUniform()) {
      rewriteRights(node -> node.setSharing(Sharing.newBuilder()));
    }
    if (old != null && (old.hasSharing() || !old.isUniform())) {
      Sharing.Builder kept = old.sharing().toBuilder().clearMissing();
      setSharing(old.owner.equals(owner) ? kept : kept.clearGrants().clearGivenIn());
      var lookup = new Spellings.Lookup(children.keySet());
      for (String name : old.childrenWithOtherRights()) {
        String same = lookup.find(name);
        if (same != null) {
          edit(List.of(same), child -> child.sharedLike(old.child(name)));
        }
      }
    }
    return this;
  }

  public @Nullable Naming naming() {
    return naming;
  }

  /** For a node that is in no folder and not in the trash. */
  Inode named(@Nullable Naming naming) {
    this.naming = naming;
    return this;
  }

  /** For a node that has no name yet. Its tags will stay those of one commit when it gets one. */
  Inode draftedAs(String owner, long date, long number) {
    forEachNode(
        node -> {
          node.owner = owner;
          node.createdMillis = date;
          node.preparation = node.isFolder() ? 0 : number;
          // A leader may have drafted a part of it by itself.
          node.birth = 0;
          node.uniform = null;
        });
    birth = isFolder() && number != 0 ? ObjectIds.hash(ObjectIds.hash(number) + date) : 0;
    return this;
  }

  /** For a node that is in no {@link UsageLedger}, or while one recounts it. */
  Inode paidBy(String user) {
    forEachNode(node -> node.payer = user);
    return this;
  }

  /** This one and all under it, far more quickly than a stream would. */
  void forEachNode(Consumer<Inode> action) {
    action.accept(this);
    if (isFolder()) {
      children.values().forEach(child -> child.forEachNode(action));
    }
  }

  /** Tells this folder from all others, wherever it is moved. */
  public long folderId(long parentId, String name) {
    if (birth != 0) {
      return birth;
    }
    long id = ObjectIds.hash(parentId + createdMillis) + (naming == null ? 0 : naming.getSerial());
    return hashed(id, name);
  }

  static long hashed(long seed, String name) {
    long id = seed;
    for (int i = 0; i < name.length(); i++) {
      id = ObjectIds.hash(id) + name.charAt(i);
    }
    return ObjectIds.hash(id);
  }

  /** Has each kept state here changed, and keeps the folders' totals right. */
  void rewriteStates(Consumer<Inode> change) {
    if (isKeptState()) {
      change.accept(this);
    }
    for (Inode child : children.values()) {
      size -= child.size;
      footprint -= child.footprint;
      child.rewriteStates(change);
      size += child.size;
      footprint += child.footprint;
    }
  }

  public Manifest manifest() {
    return packed().unpack();
  }

  public PackedManifest packed() {
    return requireNonNull(manifest);
  }

  public NavigableMap<String, Inode> children() {
    return Collections.unmodifiableNavigableMap(children);
  }

  /** About how much of a seat's memory this and all under it take. */
  long footprint() {
    return footprint + (naming == null ? 0 : Footprint.NAMING);
  }

  public Inode child(String name) {
    return requireNonNull(children.get(name));
  }

  @Nullable Inode find(List<String> names) {
    Inode node = this;
    for (int i = 0; i < names.size() && node != null; i++) {
      node = node.children.get(names.get(i));
    }
    return node;
  }

  @Nullable Inode find(String name) {
    return children.get(name);
  }

  /** Whether nothing has this name, and no file is where one of its parents would be. */
  boolean vacant(List<String> names) {
    if (names.isEmpty() || !isFolder()) {
      return false;
    }
    Inode child = children.get(names.getFirst());
    return child == null || child.vacant(names.subList(1, names.size()));
  }

  /** Gives a vacant name to a node. Missing parents are made, for {@code parentOwner}. */
  void attach(List<String> names, Inode node, String parentOwner, long date) {
    size += node.size;
    alter();
    String name = names.getFirst();
    if (names.size() == 1) {
      adopt(name, node);
      return;
    }
    if (!children.containsKey(name)) {
      adopt(name, folder(parentOwner, date).named(node.naming));
    }
    Inode child = child(name);
    footprint -= child.footprint;
    child.attach(names.subList(1, names.size()), node, parentOwner, date);
    footprint += child.footprint;
  }

  private void adopt(String name, Inode child) {
    children.put(name, child);
    footprint += Footprint.ofName(name.length()) + child.footprint();
  }

  Inode detach(List<String> names) {
    Inode node =
        names.size() == 1
            ? requireNonNull(children.remove(names.getFirst()))
            : requireNonNull(children.get(names.getFirst())).detach(names.subList(1, names.size()));
    size -= node.size;
    footprint -= Footprint.ofName(names.getLast().length()) + node.footprint();
    alter();
    return node;
  }

  /** Has this folder's children changed, and keeps the totals of the folders above it right. */
  void alterBelow(List<Inode> above, Consumer<Inode> change) {
    long oldSize = size;
    long oldFootprint = footprint;
    change.accept(this);
    for (Inode folder : above) {
      folder.size += size - oldSize;
      folder.footprint += footprint - oldFootprint;
      folder.alter();
    }
  }

  private void alter() {
    version = 0;
    writings = 0;
    uniform = null;
    if (origin != null) {
      origin = new Origin(origin.job, true);
    }
  }

  /** Visits this node, which is at {@code path}, and every node under it. */
  void walk(String path, BiConsumer<String, Inode> visitor) {
    walk(path, _ -> true, visitor);
  }

  /** Leaves out the descendants whose names aren't wanted, and all under them. */
  void walk(String path, Predicate<String> wanted, BiConsumer<String, Inode> visitor) {
    visitor.accept(path, this);
    children.forEach(
        (name, child) -> {
          if (wanted.test(name)) {
            child.walk(Paths.join(path, name), wanted, visitor);
          }
        });
  }

  /** Like {@link #walk}, but it makes no file's path. */
  void forEachFolder(String path, BiConsumer<String, Inode> visitor) {
    if (isFolder()) {
      visitor.accept(path, this);
    }
    children.forEach(
        (name, child) -> {
          if (child.isFolder()) {
            child.forEachFolder(Paths.join(path, name), visitor);
          }
        });
  }

  /** This file, or every file under this folder. */
  public Stream<Inode> files() {
    return isFolder() ? children.values().stream().flatMap(Inode::files) : Stream.of(this);
  }

  Entry.Builder toEntry(String path) {
    var entry = naming == null ? Entry.newBuilder() : Entry.newBuilder().setNaming(naming);
    TableFolder table = TableFolder.of(this);
    return entry
        .setPath(path)
        .setFolder(isFolder())
        .setKeptState(isKeptState())
        .setTable(table != null)
        .setView(table != null && !table.head().getDefinition().getView().isEmpty())
        .setSize(size)
        .setStart(manifest == null ? 0 : manifest.start())
        .setOwner(owner)
        .setCreatedMillis(createdMillis);
  }

  void save(String name, Snapshot.Writer out) {
    save(name, naming, out);
  }

  void save(String name, @Nullable Naming given, Snapshot.Writer out) {
    if (!isFolder() && out.has(this)) {
      out.add(
          StoreFact.newBuilder()
              .setNode(NodeFact.newBuilder().setName(name).setSameAs(numberInSnapshot)));
      return;
    }
    NodeFact.Builder fact = given == null ? fact(name, out) : fact(name, out).setNaming(given);
    out.addNode(fact.build(), manifest, StoreFact.Builder::setNode);
    children.forEach(
        (childName, child) -> {
          if (child.belongsIn(out)) {
            child.save(childName, out);
          }
        });
  }

  private boolean belongsIn(Snapshot.Writer out) {
    return out.isOutput == null || !isKeptState();
  }

  /** Saves a file that only a running job still has. Whose it was no longer matters. */
  void saveNameless(String name, Snapshot.Writer out) {
    out.addNode(
        fact(name, out)
            .clearOwner()
            .clearPayer()
            .clearTwinned()
            .clearSharing()
            .clearCreatedMillis()
            .clearBirth()
            .clearStamp()
            .clearPlace()
            .clearPreparation()
            .build(),
        manifest,
        StoreFact.Builder::setNameless);
  }

  private NodeFact.Builder fact(String name, Snapshot.Writer out) {
    var fact = NodeFact.newBuilder().setName(name).setOwner(owner).setCreatedMillis(createdMillis);
    if (manifest != null) {
      fact.setSize(size).setTwinned(twinned);
      out.number(name, this);
      if (!payer.equals(owner)) {
        fact.setPayer(payer);
      }
      out.addColumns(this, fact);
      fact.setOutput(out.isOutput != null && out.isOutput.test(this));
    }
    if (keptState != null) {
      fact.setKeptState(keptState);
    }
    if (sharing != null) {
      fact.setSharing(sharing);
    }
    if (origin != null) {
      fact.setJob(origin.job).setAltered(origin.altered);
    }
    long saved =
        out.isOutput == null
            ? children.size()
            : children.values().stream().filter(child -> child.belongsIn(out)).count();
    return fact.setStamp(stamp)
        .setPlace(place)
        .setBirth(birth)
        .setPreparation(preparation)
        .setChildren((int) saved);
  }

  static Inode load(Snapshot.Reader in) {
    return load(in.next().getNode(), in);
  }

  static Inode load(NodeFact fact, Snapshot.Reader in) {
    if (fact.hasSameAs()) {
      return in.file(fact.getSameAs());
    }
    var node =
        new Inode(
            fact.getOwner().intern(),
            fact.getCreatedMillis(),
            fact.hasManifest() ? PackedManifest.parse(fact.getManifest(), in.columns(fact)) : null);
    node.countColumns(fact.hasColumns()).birth = fact.getBirth();
    node.preparation = fact.getPreparation();
    node.twinned = fact.getTwinned();
    node.stamp = fact.getStamp();
    node.place = fact.getPlace();
    node.payer = fact.getPayer().isEmpty() ? node.owner : fact.getPayer().intern();
    if (fact.hasSharing()) {
      node.setSharing(fact.getSharing().toBuilder());
    }
    node.naming = fact.hasNaming() ? fact.getNaming() : null;
    node.origin = fact.getJob() == 0 ? null : new Origin(fact.getJob(), fact.getAltered());
    if (fact.hasKeptState()) {
      node.setKeptState(
          ByteString.copyFrom(fact.getKeptState().asReadOnlyByteBuffer()), node.manifest());
    }
    if (fact.hasManifest()) {
      in.number(fact.getName(), node);
    }
    if (fact.getOutput()) {
      in.outputs.add(node);
    }
    for (int i = 0; i < fact.getChildren(); i++) {
      NodeFact childFact = in.next().getNode();
      Inode child = load(childFact, in);
      node.adopt(childFact.getName(), child);
      node.size += child.size;
    }
    return node;
  }
}
