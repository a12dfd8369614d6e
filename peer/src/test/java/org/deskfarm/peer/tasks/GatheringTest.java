package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.transfer.EncodedPages;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ListHead;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.net.Authority;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;
import org.deskfarm.transfer.Holders;
import org.deskfarm.transfer.LocalStore;
import org.deskfarm.transfer.Transfers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(20)
class GatheringTest {
  private static final Band BAND = Band.newBuilder().setRanges(3).build();
  private static final Contact SELF = Contact.newBuilder().setName("pc").build();

  private static final ListPage EMPTY_PAGE = ListPage.getDefaultInstance();

  @TempDir Path folder;

  @Test
  void aRangesFileGoesOnceItIsNeitherOrderedNorBeingReduced() throws Exception {
    Requests noMaps = answering(EMPTY_PAGE);
    var credentials = Authority.create().issue(new Identity(Identity.Role.PEER, "pc"));
    try (var loop = new EventLoop();
        var transport = new Transport(credentials, loop);
        var gathering =
            new Gathering(
                1,
                BAND,
                SELF,
                noMaps,
                new Transfers(transport.streams(), noMaps, ""),
                folder,
                noMemory())) {
      gathering.heard(RunListing.newBuilder().setName(1).setComplete(true).build());
      gathering.order(List.of(0), List.of());
      for (int range = 0; range < 3; range++) {
        gathering.await(range, range, _ -> {});
        // A range has a file only once reads were planned for it, as they are before each answer.
        gathering.heard(listing(2 + range, EMPTY_PAGE));
        gathering.await(range, range, _ -> {});
        Files.createFile(folder.resolve(Integer.toString(range)));
      }

      // A second attempt at range 1 ends, and an attempt that never came to await its range.
      gathering.await(3, 1, _ -> {});
      gathering.release(3);
      gathering.release(4);
      gathering.release(0);
      gathering.release(2);

      awaitRemoval(folder.resolve("2"));
      assertThat(folder.toFile().list()).containsExactlyInAnyOrder("0", "1");
    }
    awaitRemoval(folder);
  }

  @Test
  void anUnforeseenFailureOfAFetchFailsTheReduceInsteadOfHangingIt() throws Exception {
    var page = ListPage.newBuilder();
    page.addShelvesBuilder().addHolders(SELF).addDigests(1).addObjects(1);
    Requests oneRun = answering(page.build());
    var brokenDisk =
        (LocalStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LocalStore.class},
                (_, _, _) -> {
                  throw new IllegalStateException("unforeseen");
                });
    var credentials = Authority.create().issue(new Identity(Identity.Role.PEER, "pc"));
    try (var loop = new EventLoop();
        var transport = new Transport(credentials, loop);
        var gathering =
            new Gathering(
                1,
                BAND,
                SELF,
                oneRun,
                new Transfers(new Holders(transport.streams(), "", brokenDisk), oneRun),
                folder.resolve("pieces"),
                noMemory())) {
      gathering.heard(listing(1, page.build()));
      assertThatThrownBy(() -> gathering.await(0, 0, _ -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("unforeseen");
    }
  }

  @Test
  void anUnforeseenFailureOfAListFailsTheReduceInsteadOfHangingIt() throws Exception {
    Requests broken =
        _ -> {
          throw new IllegalStateException("unforeseen");
        };
    var credentials = Authority.create().issue(new Identity(Identity.Role.PEER, "pc"));
    try (var loop = new EventLoop();
        var transport = new Transport(credentials, loop);
        var gathering =
            new Gathering(
                1,
                BAND,
                SELF,
                broken,
                new Transfers(transport.streams(), broken, ""),
                folder.resolve("pieces"),
                noMemory())) {
      gathering.heard(listing(1, EMPTY_PAGE));
      assertThatThrownBy(() -> gathering.await(0, 0, _ -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("unforeseen");
    }
    awaitRemoval(folder.resolve("pieces"));
  }

  @Test
  void theLoopsCallsReturnWhileAnotherThreadHasTheLockAndTakeEffectBeforeAReduce()
      throws Exception {
    Requests noMaps = answering(EMPTY_PAGE);
    var credentials = Authority.create().issue(new Identity(Identity.Role.PEER, "pc"));
    PieceMemory memory = noMemory();
    try (var loop = new EventLoop();
        var transport = new Transport(credentials, loop);
        var gathering =
            new Gathering(
                1,
                BAND,
                SELF,
                noMaps,
                new Transfers(transport.streams(), noMaps, ""),
                folder.resolve("pieces"),
                memory)) {
      gathering.lock.lock();
      try {
        synchronized (memory) {
          CompletableFuture.runAsync(
                  () -> {
                    memory.newFolder();
                    gathering.order(List.of(0), List.of());
                    gathering.heard(listing(1, EMPTY_PAGE));
                  },
                  loop)
              .get();
        }
      } finally {
        gathering.lock.unlock();
      }

      assertThat(gathering.await(0, 0, _ -> {})).isEmpty();
    }
    awaitRemoval(folder.resolve("pieces"));
  }

  /** Of one list, which has no keepers. */
  private static RunListing listing(long name, ListPage page) {
    var head = ListHead.newBuilder().setPages(1).setHash(EncodedPages.hash(0, page.toByteString()));
    return RunListing.newBuilder().setName(name).setComplete(true).addHeads(head).build();
  }

  private static Requests answering(ListPage page) {
    Reply.Builder reply = Reply.newBuilder();
    reply.getJobBuilder().getPagesBuilder().addPages(page.toByteString());
    Reply built = reply.build();
    return _ -> built;
  }

  private PieceMemory noMemory() {
    return new PieceMemory(folder, 0, () -> false);
  }

  /** A gathering deletes on its own thread, also once it is closed. */
  private static void awaitRemoval(Path path) throws InterruptedException {
    while (Files.exists(path)) {
      Thread.sleep(5);
    }
  }
}
