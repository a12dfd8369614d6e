package org.deskfarm.client;

import java.io.IOException;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.store.Paths;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;

/** The store's names. Each call is one request, which the coordinator may refuse. */
public final class Names {
  private final Requests requests;

  Names(Requests requests) {
    this.requests = requests;
  }

  public List<Entry> list(String path) throws Unreachable, InterruptedException {
    var list = ListFiles.newBuilder().setPath(path);
    return ask(StoreRequest.newBuilder().setList(list)).getListing().getEntriesList();
  }

  /** The paths that these names or {@link Glob patterns} stand for now. */
  List<String> expand(List<String> patterns) throws IOException, InterruptedException {
    return Glob.expand(patterns, this::namesIn);
  }

  private List<String> namesIn(String folder) throws Unreachable, InterruptedException {
    int depth = Paths.names(folder).size();
    try {
      return list(folder).stream()
          .flatMap(entry -> Paths.names(entry.getPath()).stream().skip(depth))
          .toList();
    } catch (Refused refused) {
      if (refused.reason() == Refusal.Reason.NOT_FOUND) {
        return List.of();
      }
      throw refused;
    }
  }

  public void move(String from, String to) throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setMove(Move.newBuilder().setFrom(from).setTo(to)));
  }

  public void remove(String path, boolean recursive, boolean purge)
      throws Unreachable, InterruptedException {
    var remove = Remove.newBuilder().setPath(path).setRecursive(recursive).setPurge(purge);
    ask(StoreRequest.newBuilder().setRemove(remove));
  }

  public List<Entry> trash() throws Unreachable, InterruptedException {
    var list = ListFiles.newBuilder().setPath("/").setTrash(true);
    return ask(StoreRequest.newBuilder().setList(list)).getListing().getEntriesList();
  }

  /** An empty {@code to} restores the old name. */
  public void restore(String path, String to) throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath(path).setTo(to)));
  }

  /** Discards what was removed from this path or from under it. Live files are never touched. */
  public void emptyTrash(String path) throws Unreachable, InterruptedException {
    ask(StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath(path)));
  }

  public FsckReport fsck(String path) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath(path))).getFsck();
  }

  OpenedFiles open(String path) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(path))).getOpened();
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }
}
