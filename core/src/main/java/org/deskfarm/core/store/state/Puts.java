package org.deskfarm.core.store.state;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.ListArrived;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFact;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreFact;
import org.jspecify.annotations.Nullable;

/**
 * Puts in progress. A put doesn't reserve its name, so one that was interrupted never blocks its
 * own repeat; of several puts to one name, the first to commit wins. Merges have no rivals.
 */
public final class Puts {
  /** How long a put that has gone silent can be resumed. */
  static final long KEPT_MILLIS = Duration.ofDays(1).toMillis();

  private static final int KEY_BYTES = 32;

  /** An answer to a change is remembered, so it must be small. */
  private static final int MOST_CHUNKS_IN_ANSWER = 16;

  private static final int CHUNKS_PER_PAGE = 10_000;

  /** A commit that nothing stands in the way of. */
  private record Assembly(PutTree tree, CommitDraft draft, Runnable naming) {}

  private final StoreClock clock;
  private final Leases leases;
  private final ObjectTable table;
  private final ObjectLifecycle holdings;
  private final Namespace names;
  private final CodeShelf code;
  private final NavigableMap<Integer, Put> byLease = new TreeMap<>();

  Puts(
      StoreClock clock,
      Leases leases,
      ObjectTable table,
      ObjectLifecycle holdings,
      Namespace names,
      CodeShelf code) {
    this.clock = clock;
    this.leases = leases;
    this.table = table;
    this.holdings = holdings;
    this.names = names;
    this.code = code;
    names.trash.onDestroyed(this::forgetCopiesOf);
  }

  PutBegun begin(BeginPut typed, Identity user) {
    BeginPut request = typed.toBuilder().setPath(Paths.tidy(typed.getPath())).build();
    if (request.getKey().size() != KEY_BYTES) {
      throw new Refused(INVALID, "a put's key must have " + KEY_BYTES + " bytes");
    }
    checkVacant(request, user);
    Put put = resumedBy(request, user).orElseGet(() -> new Put(user.name(), request));
    // A new lease fences the earlier client, if there was one and it still runs.
    byLease.remove(put.lease);
    leases.close(put.lease);
    put.lease = leases.open();
    put.forgetParts();
    put.heard = clock.elapsed;
    byLease.put(put.lease, put);
    for (PutChunk chunk : List.copyOf(put.chunks)) {
      if (table.copies(Put.id(chunk)) < COPIES) {
        drop(put, chunk);
      }
    }
    boolean inPages = put.chunks.size() > MOST_CHUNKS_IN_ANSWER;
    return PutBegun.newBuilder()
        .setLease(put.lease)
        .setKey(put.request.getKey())
        .addAllArrived(inPages ? List.of() : put.chunks)
        .setArrivedInPages(inPages)
        .build();
  }

  public AddChunks.Builder arrived(ListArrived request, Identity user) {
    Put put = live(request.getLease(), user);
    var rest = request.hasAfter() ? put.chunks.tailSet(request.getAfter(), false) : put.chunks;
    var page = AddChunks.newBuilder();
    Iterator<PutChunk> chunks = rest.iterator();
    while (chunks.hasNext() && page.getChunksCount() < CHUNKS_PER_PAGE) {
      page.addChunks(chunks.next());
    }
    return page;
  }

  void add(AddChunks request, Identity user) {
    Put put = live(request.getLease(), user);
    var ids = new LongOpenHashSet();
    var fresh = new ArrayList<PutChunk>();
    for (PutChunk chunk : request.getChunksList()) {
      PutChunk earlier = put.at(chunk);
      if (earlier == null || !earlier.getChunk().equals(chunk.getChunk())) {
        checkNew(put, chunk, ids);
        fresh.add(chunk);
      }
    }
    put.heard = clock.elapsed;
    ObjectPurpose kind = put.request.getCode() ? ObjectPurpose.CODE : ObjectPurpose.UNCOMMITTED;
    for (PutChunk chunk : fresh) {
      if (table.contains(Put.id(chunk))) {
        holdings.hold(Put.id(chunk));
      } else {
        holdings.add(chunk.getChunk().getObject(), kind, chunk.getCopiesList());
      }
      PutChunk earlier = put.at(chunk);
      if (earlier != null) {
        drop(put, earlier);
      }
      put.add(chunk.toBuilder().clearCopies().build());
    }
  }

  /** For the leader: what this last part of a commit would name. Changes nothing. */
  public CommitDraft draft(CommitPut request, Identity user, Preparation preparation) {
    Put put = awaiting(request, user);
    return assemble(put, request, user, preparation).draft;
  }

  private Put awaiting(CommitPut request, Identity user) {
    Put put = live(request.getLease(), user);
    if (request.getEarlierParts() != put.parts().size()) {
      throw new Refused(INVALID, "the names of the put of " + put.path() + " came out of turn");
    }
    return put;
  }

  /** Refuses whatever the commit would. */
  private Assembly assemble(Put put, CommitPut last, Identity user, Preparation preparation) {
    PutTree whole = put.finish(last);
    checkVacant(put.request, user);
    Inode node = whole.top().paidBy(put.owner);
    Inode old = names.find(put.path());
    requireSameKind(put.path(), old, node);
    if (put.request.getCode() && node.isFolder()) {
      throw new Refused(INVALID, "job code must be one file");
    }
    long lacking =
        put.chunks.stream()
            .filter(chunk -> !whole.isAbandoned(chunk) && table.copies(Put.id(chunk)) < COPIES)
            .count();
    if (lacking > 0) {
      throw new Refused(
          UNAVAILABLE,
          "a disk was lost during the put, and "
              + lacking
              + " chunks of "
              + put.path()
              + " have fewer than three copies; put again with --resume");
    }
    long date = clock.dateOf(preparation);
    if (put.request.getMerge()) {
      Days.requireAsListed(whole.days, put.path(), names, names.checkMergeable(put.path(), user));
      var merge = new FolderMerge(names, put, whole, user, date, preparation.getNumber());
      return new Assembly(whole, merge.draft(), merge::apply);
    }
    names.checkNewNames(put.path(), node);
    Audience above = names.spot(Paths.parent(put.path())).audience();
    new Publication(names, node, old)
        .asPut(
            above, names.ownerAt(put.path(), put.owner), put.owner, date, preparation.getNumber());
    return new Assembly(
        whole,
        new CommitDraft(put.path(), node),
        () -> names.attach(put.path(), node, node.owner, false));
  }

  static void requireSameKind(String path, @Nullable Inode old, Inode node) {
    if (old != null && old.isFolder() != node.isFolder()) {
      throw new Refused(
          INVALID,
          path
              + (old.isFolder() ? " is a folder, and a file" : " is a file, and a folder")
              + " can't replace it");
    }
  }

  void commit(CommitPut request, Identity user, Preparation preparation) {
    Put put = awaiting(request, user);
    if (request.getPart()) {
      put.addPart(request);
      put.heard = clock.elapsed;
      return;
    }
    Assembly whole = assemble(put, request, user, preparation);
    put.chunks.stream().filter(whole.tree::isAbandoned).toList().forEach(chunk -> drop(put, chunk));
    byLease.remove(put.lease);
    leases.close(put.lease);
    if (put.request.getCode()) {
      code.add(put.request, whole.tree.top().manifest());
    } else {
      whole.naming.run();
      holdings.protect(
          LongArrayList.toList(put.chunks.stream().mapToLong(Put::id)), ObjectPurpose.PUT);
      holdings.published(whole.draft, preparation);
    }
    for (Put rival : byLease.values()) {
      if (rival.path().equals(put.path()) && !put.request.getMerge()) {
        rival.beaten = true;
        empty(rival);
      }
    }
  }

  public @Nullable Put find(int lease) {
    return byLease.get(lease);
  }

  /** Of a request whose path is tidy. */
  public Optional<Put> resumedBy(BeginPut request, Identity user) {
    return byLease.descendingMap().values().stream()
        .filter(earlier -> resumes(request, user, earlier))
        .findFirst();
  }

  /** Of the user's unfinished puts and job code. */
  Usage usageOf(String user) {
    return byLease.values().stream()
        .filter(put -> put.owner.equals(user))
        .map(Put::usage)
        .reduce(code.usage.of(user), Usage::plus);
  }

  Stream<String> payers() {
    return Stream.concat(
        byLease.values().stream().map(put -> put.owner), code.usage.payers().stream());
  }

  /** Those whose paths start so. */
  Stream<Put> startingWith(String prefix) {
    return byLease.values().stream().filter(put -> put.path().startsWith(prefix));
  }

  /**
   * Gives up what a killed sync had yet to name in a staging folder. Returns whether it had any.
   */
  boolean abortStaging(Remove purge, Identity user) {
    List<Put> staged =
        purge.getPurge() && TableNames.isStaging(purge.getPath())
            ? startingWith(purge.getPath())
                .filter(put -> names.clearance(user).governs(put.owner))
                .toList()
            : List.of();
    staged.forEach(this::forget);
    return !staged.isEmpty();
  }

  /** The most chunks that an unfinished put of this path has. */
  public int arrivedAt(String path) {
    return byLease.values().stream()
        .filter(put -> put.path().equals(path))
        .mapToInt(put -> put.chunks.size())
        .max()
        .orElse(0);
  }

  long footprint() {
    return byLease.values().stream().mapToLong(Put::footprint).sum();
  }

  void abort(int lease, Identity user) {
    if (byLease.containsKey(lease)) {
      forget(owned(lease, user));
    }
  }

  /** The leases of the puts whose clients haven't been heard from for this long. */
  public List<Integer> silentFor(long millis) {
    return byLease.values().stream()
        .filter(put -> clock.elapsed - put.heard >= millis)
        .map(put -> put.lease)
        .toList();
  }

  /** For when a lost history turns out to have committed these objects. */
  void forgetThoseWith(LongSet objects) {
    byLease.values().stream()
        .filter(put -> put.chunks.stream().anyMatch(chunk -> objects.contains(Put.id(chunk))))
        .toList()
        .forEach(this::forget);
  }

  void expire() {
    byLease.values().stream()
        .filter(put -> clock.elapsed - put.heard >= KEPT_MILLIS)
        .toList()
        .forEach(this::forget);
  }

  void save(Snapshot.Writer out) {
    for (Put put : byLease.values()) {
      var fact =
          PutFact.newBuilder().setLease(put.lease).setOwner(put.owner).setRequest(put.request);
      out.add(StoreFact.newBuilder().setPut(fact.setHeard(put.heard).setBeaten(put.beaten)));
      put.chunks.forEach(chunk -> out.add(StoreFact.newBuilder().setPutChunk(chunk)));
      put.parts().forEach(part -> out.add(StoreFact.newBuilder().setPutPart(part)));
    }
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.PUT)) {
      PutFact fact = in.next().getPut();
      var put = new Put(fact.getOwner(), fact.getRequest());
      put.lease = fact.getLease();
      put.heard = fact.getHeard();
      put.beaten = fact.getBeaten();
      while (in.at(StoreFact.KindCase.PUT_CHUNK)) {
        put.add(in.next().getPutChunk());
      }
      while (in.at(StoreFact.KindCase.PUT_PART)) {
        put.loadPart(in.next().getPutPart());
      }
      byLease.put(put.lease, put);
    }
  }

  /** Job code is in no listing, so nobody could remove a copy that outlived its source. */
  private void forgetCopiesOf(List<Inode> destroyed) {
    if (destroyed.stream().flatMap(Inode::files).allMatch(Inode::isKeptState)) {
      return;
    }
    code.forget(file -> !file.getSourcesKnown());
    LongSet sources = code.sources();
    byLease.values().forEach(put -> sources.addAll(put.request.getCopiedFromList()));
    if (sources.isEmpty()) {
      return;
    }
    LongSet gone =
        LongOpenHashSet.toSet(
            destroyed.stream()
                .flatMap(Inode::files)
                .mapToLong(file -> file.packed().start())
                .filter(sources::contains));
    code.forget(file -> !Collections.disjoint(gone, file.getCopiedFromList()));
    byLease.values().stream()
        .filter(put -> !Collections.disjoint(gone, put.request.getCopiedFromList()))
        .toList()
        .forEach(this::forget);
  }

  private static boolean resumes(BeginPut request, Identity user, Put earlier) {
    return request.getResume()
        && !earlier.beaten
        && earlier.owner.equals(user.name())
        && earlier.path().equals(request.getPath())
        && earlier.request.getReplace() == request.getReplace()
        && earlier.request.getMerge() == request.getMerge()
        && earlier.request.getFingerprint().equals(request.getFingerprint());
  }

  /** The objects of the job code at this path, if there is any. */
  public LongStream codeAt(String path) {
    return code.objects(path);
  }

  private void checkVacant(BeginPut request, Identity user) {
    if (request.getCode()) {
      code.checkVacant(request, user);
    } else if (request.getMerge()) {
      var _ = names.checkMergeable(request.getPath(), user);
    } else if (request.getReplace() || bringsMissingPart(request)) {
      names.checkReplaceable(request.getPath(), user);
    } else {
      names.checkVacant(request.getPath(), user);
    }
  }

  private boolean bringsMissingPart(BeginPut request) {
    Inode old = names.find(request.getPath());
    boolean isFolder = request.getNameBytes() > 0;
    return old != null
        && isFolder
        && !names.spot(request.getPath()).audience().isCommon()
        && MissingParts.isOnlyPlaceholders(old);
  }

  private void checkNew(Put put, PutChunk arrived, LongSet ids) {
    long id = Put.id(arrived);
    Chunk chunk = arrived.getChunk();
    // Files that share an object come in one request, in the order in which they lie in it.
    boolean inTurn = ids.add(id) ? chunk.getBodyStart() == 0 : chunk.getBodyStart() > 0;
    if (ObjectIds.lease(id) != put.lease || table.contains(id) || !inTurn) {
      throw new Refused(INVALID, "object " + ObjectIds.name(id) + " isn't a new one of this put");
    }
    if (arrived.getFile() < 0
        || chunk.getOffset() < 0
        || chunk.getLength() < 0
        || chunk.getObject().getSize() < 0) {
      throw new Refused(INVALID, "object " + ObjectIds.name(id) + " has a negative place or size");
    }
  }

  private Put owned(int lease, Identity user) {
    Put put = byLease.get(lease);
    if (put == null) {
      throw new Refused(NOT_FOUND, "this put was resumed elsewhere, was aborted, or has expired");
    }
    if (!put.owner.equals(user.name()) && user.role() != Identity.Role.ADMIN) {
      throw new Refused(FORBIDDEN, "the put of " + put.path() + " belongs to " + put.owner);
    }
    return put;
  }

  private Put live(int lease, Identity user) {
    Put put = owned(lease, user);
    if (put.beaten) {
      throw new Refused(EXISTS, put.path() + " was created by another put in the meantime");
    }
    if (!leases.isOpen(lease)) {
      throw new Refused(NOT_FOUND, "the coordinator was recovered; put again with --resume");
    }
    return put;
  }

  private void drop(Put put, PutChunk chunk) {
    put.remove(chunk);
    holdings.release(Put.id(chunk));
  }

  private void empty(Put put) {
    leases.close(put.lease);
    List.copyOf(put.chunks).forEach(chunk -> drop(put, chunk));
    put.forgetParts();
  }

  private void forget(Put put) {
    empty(put);
    byLease.remove(put.lease);
  }
}
