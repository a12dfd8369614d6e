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
  /** No more pages go into a message once it has so much. */
  public static final int MESSAGE_BYTES = 256_000;

  private EncodedPages() {}

  /** As many of the first pages as one message takes. */
  public static List<ByteString> firstFew(List<ByteString> pages) {
    int count = 0;
    for (long bytes = 0; count < pages.size() && bytes < MESSAGE_BYTES; count++) {
      bytes += pages.get(count).size();
    }
    return pages.subList(0, count);
  }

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
      answer.addAllPages(firstFew(pages.subList(request.getFrom(), request.getTo())));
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
