package org.deskfarm.core.quorum.member;

import java.util.Optional;
import java.util.function.Consumer;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.CopyPart;
import org.deskfarm.format.wire.CopyPull;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.RecoveryMessage;

/** Pulls a copy of the catalogue over a control link, a megabyte at a time so as not to clog it. */
public final class CopyDownload {
  private static final long REPEAT_MILLIS = 1_000;
  private static final int TRIES = 10;
  private static final int BYTES_AT_ONCE = 1 << 20;

  private final Loop loop;
  private final Link source;
  private final CatalogueCopy.Builder copy;
  private final Consumer<Optional<CatalogueCopy>> done;
  private boolean over;

  /** {@code done} gets nothing if the source stops answering. */
  public CopyDownload(
      Loop loop, Link source, CopyHead head, Consumer<Optional<CatalogueCopy>> done) {
    this.loop = loop;
    this.source = source;
    this.done = done;
    copy = CatalogueCopy.newBuilder().setHead(head);
    loop.execute(() -> pull(0, TRIES));
  }

  /** The other end: answers a pull, if it is for this copy. False once it has sent the end. */
  public static boolean serve(Link puller, CopyPull pull, CatalogueCopy copy) {
    if (pull.getHead().equals(copy.getHead())
        && pull.getNumber() >= 0
        && pull.getNumber() < copy.getPartsCount()) {
      var part = CopyPart.newBuilder().setPull(pull).setContent(copy.getParts(pull.getNumber()));
      int next = pull.getNumber() + 1;
      long bytes = part.getContent().size();
      while (next < copy.getPartsCount() && bytes + copy.getParts(next).size() <= BYTES_AT_ONCE) {
        bytes += copy.getParts(next).size();
        part.addFollowing(copy.getParts(next++));
      }
      send(puller, RecoveryMessage.newBuilder().setPart(part));
      return next < copy.getPartsCount();
    }
    return true;
  }

  public static void send(Link to, RecoveryMessage.Builder message) {
    to.send(Message.newBuilder().setRecovery(message).build());
  }

  public void receive(Link from, CopyPart part) {
    if (!over && from.equals(source) && part.getPull().equals(nextPull())) {
      copy.addParts(part.getContent()).addAllParts(part.getFollowingList());
      pull(copy.getPartsCount(), TRIES);
    }
  }

  private void pull(int number, int triesLeft) {
    if (over || number != copy.getPartsCount()) {
      return;
    }
    boolean whole = number >= copy.getHead().getParts();
    over = whole || triesLeft == 0;
    if (over) {
      done.accept(whole ? Optional.of(copy.build()) : Optional.empty());
    } else {
      send(source, RecoveryMessage.newBuilder().setPull(nextPull()));
      loop.after(REPEAT_MILLIS, () -> pull(number, triesLeft - 1));
    }
  }

  private CopyPull nextPull() {
    return CopyPull.newBuilder().setHead(copy.getHead()).setNumber(copy.getPartsCount()).build();
  }
}
