package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** A put that isn't committed yet, and the chunks that have arrived. */
public final class Put {
  private static final Comparator<PutChunk> BY_POSITION =
      Comparator.comparingInt(PutChunk::getFile)
          .thenComparing(PutChunk::getUnpacked)
          .thenComparingLong(chunk -> chunk.getChunk().getOffset());

  public final String owner;

  /** With its path tidied. */
  public final BeginPut request;

  /** Without their copies, which the object table follows. Each has one hold. */
  public final TreeSet<PutChunk> chunks = new TreeSet<>(BY_POSITION);

  /** The parts of its commit so far, serialised. */
  private final List<ByteString> parts = new ArrayList<>();

  private PutNames names = new PutNames();

  /**
   * What the chunks and the parts make, with {@link #lastInTree} if that is set. It only saves
   * work: it is in no snapshot, and is built again whenever it doesn't fit.
   */
  private @Nullable PutTree tree;

  private @Nullable CommitPut lastInTree;

  int lease;

  /** Of its chunks. */
  private Usage usage = Usage.NONE;

  long heard;

  /** Another put committed to the same name first. */
  boolean beaten;

  Put(String owner, BeginPut request) {
    this.owner = owner;
    this.request = request;
  }

  public static long id(PutChunk chunk) {
    return chunk.getChunk().getObject().getId();
  }

  public String path() {
    return request.getPath();
  }

  static TextOptions reading(PutFile file, CommitPut commit) {
    return file.hasReading() ? file.getReading() : commit.getReading();
  }

  long footprint() {
    return (long) chunks.size() * Footprint.ARRIVED_CHUNK
        + Footprint.ofMessage(request.getSerializedSize())
        + Footprint.ofName(parts.stream().mapToLong(ByteString::size).sum())
        + names.footprint(0);
  }

  public List<ByteString> parts() {
    return Collections.unmodifiableList(parts);
  }

  /** How much more of a seat's memory its files take once it has this part. */
  public long growthBy(CommitPut part) {
    PutNames all = names.copy();
    all.add(part);
    long named = part.getPart() ? 0 : chunks.size();
    return all.footprint(named) - names.footprint(0) - named * Footprint.ARRIVED_CHUNK;
  }

  /** Changes nothing if it is refused. */
  void addPart(CommitPut part) {
    grow(part);
    loadPart(part.toByteString());
  }

  void loadPart(ByteString part) {
    parts.add(part);
    names.add(parse(part));
  }

  /** What a commit with this last part makes. */
  PutTree finish(CommitPut last) {
    PutTree whole = tree != null && last.equals(lastInTree) ? tree : grow(last);
    lastInTree = last;
    return whole;
  }

  /** Whether a commit with this last part gives the chunk up. */
  public boolean abandons(PutChunk chunk, CommitPut last) {
    return finish(last).isAbandoned(chunk);
  }

  public Usage usage() {
    return usage;
  }

  void add(PutChunk chunk) {
    chunks.add(chunk);
    usage = usage.plus(usageOf(chunk));
    tree = null;
  }

  void remove(PutChunk chunk) {
    chunks.remove(chunk);
    usage = usage.minus(usageOf(chunk));
    tree = null;
  }

  /** The text of a compressed file takes room, but adds nothing to its size. */
  public static Usage usageOf(PutChunk chunk) {
    Usage own = Usage.of(chunk.getChunk());
    return chunk.getUnpacked() ? new Usage(0, own.packed()) : own;
  }

  void forgetParts() {
    parts.clear();
    names = new PutNames();
    tree = null;
  }

  private PutTree grow(CommitPut part) {
    PutTree grown = lastInTree == null ? tree : null;
    tree = null;
    lastInTree = null;
    if (grown == null) {
      grown = new PutTree(request, chunks);
      parts.stream().map(Put::parse).forEach(grown::add);
    }
    grown.add(part);
    tree = grown;
    return grown;
  }

  private static CommitPut parse(ByteString part) {
    try {
      return CommitPut.parseFrom(part);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a put's names were damaged in memory", e);
    }
  }

  /** The chunk that has arrived for the same position, if any. */
  @Nullable PutChunk at(PutChunk position) {
    return chunks.contains(position) ? chunks.floor(position) : null;
  }
}
