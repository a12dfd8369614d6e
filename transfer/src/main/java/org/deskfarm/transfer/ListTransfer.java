package org.deskfarm.transfer;

import java.io.IOException;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.transfer.KeptLists;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.ReadList;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;

/** Both ends of a request for pages of a list of runs. */
final class ListTransfer {
  /** The leader sends to a keeper and to the readers at the same time. */
  private static final int LOOKS = 100;

  private static final long LOOK_MILLIS = 3;

  private ListTransfer() {}

  static ListPages read(Holders holders, Contact keeper, ReadList request)
      throws IOException, InterruptedException {
    if (holders.isSelf(keeper)) {
      return await(holders.chooser().lists, request);
    }
    try (BulkStream stream =
        holders.open(keeper, TransferRequest.newBuilder().setList(request), false)) {
      return ListPages.parseFrom(stream.receiveMessage());
    }
  }

  static void serve(KeptLists lists, ReadList request, BulkStream stream)
      throws IOException, InterruptedException {
    if (stream.remote().role() != Identity.Role.PEER) {
      throw new IOException("only a peer may list a job's runs");
    }
    stream.finishWith(await(lists, request).toByteArray());
  }

  private static ListPages await(KeptLists lists, ReadList request) throws InterruptedException {
    ListPages answer = lists.read(request);
    for (int look = 0; look < LOOKS && answer.getPagesCount() == 0; look++) {
      Thread.sleep(LOOK_MILLIS);
      answer = lists.read(request);
    }
    return answer;
  }
}
