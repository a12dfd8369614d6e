package org.deskfarm.core.access.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.RecordedRead;
import org.deskfarm.format.wire.RecordedReads;

/**
 * Who was given which data. Entries are numbered one by one, so whoever follows them can tell when
 * some are gone: the oldest give way to new ones, and a recovery may lose the newest.
 */
public final class ReadLog {
  /** About half a million entries. */
  static final int MOST_BYTES = 32_000_000;

  /** Entries are kept serialised, and dropped, in blocks of about this size. */
  private static final int BLOCK_BYTES = 64_000;

  private static final int BLOCKS_PER_PAGE = 8;

  private record Block(long last, ByteString reads) {}

  private final Deque<Block> blocks = new ArrayDeque<>();
  private final RecordedReads.Builder open = RecordedReads.newBuilder();
  private long blockBytes;
  private int openBytes;
  private long last;

  public ReadLog(AccessImage image) {
    List<ByteString> saved = image.getReadBlocksList();
    if (!saved.isEmpty()) {
      // Copied, or they would keep the whole snapshot in memory.
      saved.subList(0, saved.size() - 1).forEach(block -> keep(parse(block)));
      parse(saved.getLast()).getReadsList().forEach(this::add);
    }
    last = image.getLastRead();
  }

  public void save(AccessImage.Builder image) {
    blocks.forEach(block -> image.addReadBlocks(block.reads));
    if (last > 0) {
      image.addReadBlocks(open.build().toByteString()).setLastRead(last);
    }
  }

  /** {@code job} is 0 if the keys went to the user's own PC. */
  public void note(String who, List<String> paths, long job, long timeMillis) {
    for (String path : paths) {
      add(
          RecordedRead.newBuilder()
              .setNumber(++last)
              .setTimeMillis(timeMillis)
              .setWho(who)
              .setPath(Paths.ROOT + String.join("/", Paths.names(path)))
              .setJob(job)
              .build());
    }
  }

  /**
   * A lost history has used the next numbers, so they go on from the time of day: no office is
   * given a thousand paths a second.
   */
  public void recovered(long timeMillis) {
    last = Math.max(last + 1, timeMillis);
  }

  /** The first of the entries with higher numbers. */
  public RecordedReads.Builder pageAfter(long number) {
    var page = RecordedReads.newBuilder().setLast(last);
    Stream.concat(
            blocks.stream().filter(block -> block.last > number).map(Block::reads),
            Stream.of(open.build().toByteString()))
        .limit(BLOCKS_PER_PAGE)
        .flatMap(block -> parse(block).getReadsList().stream())
        .filter(read -> read.getNumber() > number)
        .forEachOrdered(page::addReads);
    return page;
  }

  /** About how much of a seat's memory they take. */
  public long footprint() {
    return Footprint.ofName(blockBytes);
  }

  private void add(RecordedRead read) {
    open.addReads(read);
    openBytes += read.getSerializedSize();
    if (openBytes >= BLOCK_BYTES) {
      keep(open.build());
      open.clear();
      openBytes = 0;
    }
  }

  private void keep(RecordedReads full) {
    blocks.add(new Block(full.getReadsList().getLast().getNumber(), full.toByteString()));
    blockBytes += full.getSerializedSize();
    while (blockBytes > MOST_BYTES) {
      blockBytes -= blocks.remove().reads.size();
    }
  }

  private static RecordedReads parse(ByteString block) {
    try {
      return RecordedReads.parseFrom(block);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the record of reads was damaged in memory", e);
    }
  }
}
