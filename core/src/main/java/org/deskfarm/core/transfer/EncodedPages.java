package org.deskfarm.core.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ReadList;

/** The encoded pages of a list of runs, as the leader, a keeper and a reader all handle them. */
public final class EncodedPages {
  private EncodedPages() {}

  /**
   * Of a list that had the hash {@code before}, and then got this page. It is from SHA-256, since a
   * PC that may not hold a seat must not be able to speak for the leader.
   */
  public static long hash(long before, ByteString page) {
    MessageDigest sha = Digests.sha256();
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(before).flip());
    sha.update(page.asReadOnlyByteBuffer());
    return ByteBuffer.wrap(sha.digest()).getLong();
  }

  /** The answer of somebody who has these pages of the list. */
  public static ListPages answer(ReadList request, List<ByteString> pages) {
    var answer = ListPages.newBuilder().setName(request.getName()).setFrom(request.getFrom());
    if (0 <= request.getFrom()
        && request.getFrom() < request.getTo()
        && request.getTo() <= pages.size()) {
      answer.addAllPages(pages.subList(request.getFrom(), request.getTo()));
    }
    return answer.build();
  }

  public static ListPage decode(ByteString page) {
    try {
      return ListPage.parseFrom(page);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the leader's list of runs can't be read", e);
    }
  }
}
