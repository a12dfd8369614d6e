package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.SumTerms;
import org.deskfarm.format.wire.Term;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;

/** The sum of some terms, which another peer computes and streams. */
final class RemoteSum implements Summand {
  private final Holders holders;
  private final Contact peer;
  private final BulkStream stream;

  RemoteSum(Holders holders, Contact peer, List<Term> terms, long start, long length, boolean hasty)
      throws IOException {
    this.holders = holders;
    this.peer = peer;
    var sum =
        SumTerms.newBuilder()
            .setRecipe(Recipe.newBuilder().addAllTerms(terms))
            .setStart(start)
            .setLength(length)
            .setHasty(hasty);
    try {
      stream = holders.open(peer, TransferRequest.newBuilder().setSum(sum));
      // If any one of a rebuild's sources leaves, what all the others have sent ahead is lost.
      stream.narrow();
    } catch (BulkStream.Broken e) {
      throw unreachable(e);
    }
  }

  /** The other end of this class. */
  static void serve(Holders holders, SumTerms request, BulkStream stream) throws IOException {
    stream.narrow();
    byte[] allWell = new byte[0];
    try {
      new Sum(holders, request.getRecipe(), request.getStart(), request.getLength())
          .hasty(request.getHasty())
          .compute(
              (block, length) -> {
                stream.sendMessage(allWell);
                stream.send(block.view(length));
                stream.send(ByteBuffer.wrap(block.fold));
              });
      stream.sendMessage(allWell);
    } catch (Sum.TermFailed e) {
      stream.sendMessage(e.failure().toByteArray());
    }
  }

  @Override
  public void addTo(SumBlock sum, int length, SumBlock spare) throws IOException {
    receive(spare, length);
    sum.add(1, spare, length);
  }

  @Override
  public void read(SumBlock into, int length) throws IOException {
    receive(into, length);
  }

  @Override
  public void finish(SumBlock spare) throws IOException {
    receive(spare, 0);
  }

  @Override
  public void close() {
    stream.close();
  }

  private void receive(SumBlock into, int length) throws IOException {
    try {
      byte[] status = stream.receiveMessage();
      if (status.length > 0) {
        HolderFailure failure = HolderFailure.parseFrom(status);
        throw new Sum.TermFailed(failure.getPeer(), failure.getObject(), failure.getReason());
      }
      if (length > 0) {
        stream.receive(into.view(length));
        stream.receive(ByteBuffer.wrap(into.fold));
      }
    } catch (BulkStream.Broken e) {
      throw unreachable(e);
    }
  }

  private Sum.TermFailed unreachable(BulkStream.Broken cause) {
    holders.chooser().suspect(peer.getName());
    return new Sum.TermFailed(peer.getName(), 0, String.valueOf(cause.getMessage()));
  }
}
