package org.deskfarm.client.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.deskfarm.client.RetryPacer;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.store.state.Eras;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.ErasFact;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/** Takes moments from the leader, and objects from their holders. */
record ClusterSource(Requests requests, Transfers transfers) implements BackupSource {
  @Override
  public BackupSource.Taken take() throws IOException, InterruptedException {
    Reply first = ask(StoreRequest.newBuilder().setBackup(true));
    StoreReply page = first.getStore();
    var history =
        new BackupSource.History(
            Eras.of(ErasFact.parseFrom(page.getBackup().getEras())),
            first.getSeen().getEpoch() != 1,
            page.getBackup().getRestoring());
    var moment =
        new Moment(
            page.getBackup().getHead(), new ArrayList<>(List.of(page.getBackup().getPart())));
    while (page.hasMore()) {
      page = ask(StoreRequest.newBuilder().setNextPage(page.getMore())).getStore();
      moment.parts().add(page.getBackup().getPart());
    }
    return new BackupSource.Taken(moment, history, first.getStore().getBackup().getSerial());
  }

  @Override
  public void note(BackupNote note) throws IOException, InterruptedException {
    var _ = ask(StoreRequest.newBuilder().setNoteBackup(note));
  }

  @Override
  public List<ObjectRef> known(Collection<Long> ids) throws IOException, InterruptedException {
    return transfers.locate(ids).getLocationsList().stream().map(Location::getObject).toList();
  }

  @Override
  public @Nullable ByteBuffer fetch(ObjectRef object, ChunkCheck check, boolean patiently)
      throws IOException, InterruptedException {
    var patience = new RetryPacer();
    ByteBuffer fetched;
    do {
      fetched =
          transfers.fetchWhole(
              object,
              bytes -> {
                ByteBuffer whole = ByteBuffer.allocate(Math.toIntExact(object.getSize()));
                bytes.writeTo(whole::put);
                check.verify(whole.flip());
                return whole;
              });
    } while (fetched == null && patiently && patience.pauseFor(object.getId(), transfers));
    return fetched;
  }

  private Reply ask(StoreRequest.Builder request) throws IOException, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request));
  }
}
