package org.deskfarm.core.store.leader;

import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.core.store.state.PagedAnswers;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Reads;
import org.deskfarm.core.store.state.Rights;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.CensusPage;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.ListArrived;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.NextPage;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SnapshotList;
import org.deskfarm.format.wire.StoreReply;

/**
 * Answers the store's requests that log nothing. One that depends on who is present is held while
 * peers are still finding a new leader, so that a failover doesn't look like a loss.
 */
final class StoreQueries {
  /** The longest that a request waits for peers that may be about to be counted. */
  private static final long HOLD_MILLIS = 3_000;

  /** A request that is tried until it is answered. Its last try has to answer. */
  private record Held(Predicate<Boolean> tryToAnswer, long until) {}

  private final Loop loop;
  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final Members members;
  private final Locator locator;
  private final Placer placer;
  private final FileChecker checker;
  private final ClientSites clientSites;
  private final PagedAnswers pages;
  private final List<Held> held = new ArrayList<>();

  StoreQueries(
      Loop loop,
      Catalogue catalogue,
      SessionManager sessionManager,
      Members members,
      Locator locator,
      Placer placer) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.members = members;
    this.locator = locator;
    this.placer = placer;
    placer.wakesWhile(this::wakes);
    clientSites = new ClientSites(sessionManager, members.zones);
    pages = new PagedAnswers(loop);
    checker = new FileChecker(catalogue, members, locator, placer.balance);
  }

  void list(ListFiles request, Call call) {
    call.read(
        () -> pages.first(Reads.list(request, catalogue.names, call.caller()), call.caller()));
  }

  void open(OpenFiles request, Call call) {
    call.read(
        () -> pages.first(Reads.open(request, catalogue.names, call.caller()), call.caller()));
  }

  void version(String typed, Call call) {
    call.read(
        () ->
            reply(
                StoreReply.newBuilder()
                    .setVersion(OpenedVersion.of(typed, catalogue.names, call.caller()))));
  }

  void stamps(String typed, Call call) {
    call.read(() -> pages.first(Reads.stamps(typed, catalogue, call.caller()), call.caller()));
  }

  void usage(QuotaKeeper quotas, Call call) {
    call.read(() -> reply(StoreReply.newBuilder().setUsage(quotas.report(call.caller()))));
  }

  void showRights(String typed, Call call) {
    call.read(
        () ->
            reply(
                StoreReply.newBuilder()
                    .setRights(
                        new Rights(catalogue.names)
                            .report(catalogue.spelling(Paths.tidy(typed)), call.caller()))));
  }

  void snapshots(String typed, Call call) {
    call.read(
        () ->
            reply(
                StoreReply.newBuilder()
                    .setSnapshots(
                        SnapshotList.newBuilder()
                            .addAllSnapshots(
                                catalogue.names.snapshots.list(
                                    catalogue.spelling(Paths.tidy(typed)), call.caller())))));
  }

  void backUp(Call call, MemoryLimit memory) {
    call.read(
        () -> {
          memory.check("a backup", Footprint.ofBackup(catalogue.names.footprint()));
          return pages.first(catalogue.restoration.backUp(), call.caller());
        });
  }

  void arrived(ListArrived request, Call call) {
    call.read(
        () ->
            reply(
                StoreReply.newBuilder()
                    .setArrived(catalogue.puts.arrived(request, call.caller()))));
  }

  void nextPage(NextPage request, Call call) {
    call.answer(pages.next(request, call.caller()));
  }

  void place(Place request, Call call) {
    request.getAvoidList().forEach(sessionManager::doubt);
    hold(call, last -> tryPlace(request, call, last));
  }

  void locate(Locate request, Call call) {
    request.getAvoidList().forEach(sessionManager::doubt);
    hold(call, last -> tryLocate(request, call, last));
  }

  void fsck(Fsck request, Call call) {
    request.getAvoidList().forEach(sessionManager::doubt);
    hold(call, last -> tryFsck(request, call, last));
  }

  void census(int from, Call call) {
    hold(call, last -> tryCensus(from, call, last));
  }

  void retryHeld() {
    pages.expire();
    var waiting = List.copyOf(held);
    held.clear();
    for (Held request : waiting) {
      if (!request.tryToAnswer.test(
          members.complete() || (loop.now() >= request.until && !sessionManager.crowdArriving()))) {
        held.add(request);
      }
    }
  }

  void close() {
    held.clear();
  }

  private boolean tryPlace(Place request, Call call, boolean last) {
    boolean moreToCome = !sessionManager.settled() && !everyoneCounts();
    if (moreToCome && !last && call.caller().role() != Identity.Role.PEER) {
      // A put would pile up on the first few peers to have found this leader.
      return false;
    }
    try {
      call.answer(
          reply(StoreReply.newBuilder().setPlacements(placer.place(request, floorOf(call)))));
    } catch (Refused refused) {
      if (!last && refused.reason() == UNAVAILABLE) {
        return false;
      }
      call.answer(Reply.newBuilder().setRefusal(refused.toMessage()));
    }
    return true;
  }

  private boolean tryLocate(Locate request, Call call, boolean last) {
    if (!last
        && request.getObjectsList().stream()
            .anyMatch(id -> catalogue.objects.contains(id) && !locator.readable(id))) {
      return false;
    }
    String name = call.caller().role() == Identity.Role.PEER ? call.caller().name() : "";
    var reader = new Locator.Reader(name, floorOf(call), new HashSet<>(request.getAvoidList()));
    Locations found = locator.locate(request.getObjectsList(), reader);
    if (found.getLocationsList().stream().anyMatch(StoreQueries::awaitsHolders) && wakes()) {
      found = found.toBuilder().setWaking(true).build();
    }
    call.answer(reply(StoreReply.newBuilder().setLocations(found)));
    return true;
  }

  private static boolean awaitsHolders(Location location) {
    return location.getPresentCount() == 0 && !location.hasRecipe() && location.getAwayCount() > 0;
  }

  private boolean wakes() {
    return new OfficePolicy(sessionManager.policy())
        .wakesAt(loop.wallClock(), sessionManager.present().stream().map(Session::info));
  }

  private boolean tryFsck(Fsck request, Call call, boolean last) {
    boolean informed = last || everyoneCounts();
    if (informed) {
      call.read(() -> pages.first(checker.check(request, call.caller()), call.caller()));
    }
    return informed;
  }

  private boolean tryCensus(int from, Call call, boolean last) {
    // Under a new leader, chunks would seem lost whose holders have yet to find it.
    boolean informed = last || sessionManager.settled();
    if (informed) {
      LongPredicate shortOfCopies =
          id -> catalogue.objects.copies(id) < catalogue.holdings.fewestCopies(id);
      CensusPage.Builder page =
          RedundancyCensus.page(
              from, catalogue.objects, members, locator, shortOfCopies.or(checker.unprotected()));
      if (call.caller().role() == Identity.Role.MONITOR) {
        page.clearSoleHolders().clearAwaitedHolders();
      }
      call.answer(reply(StoreReply.newBuilder().setCensus(page)));
    }
    return informed;
  }

  private void hold(Call call, Predicate<Boolean> step) {
    Predicate<Boolean> tryToAnswer =
        last -> {
          try {
            return call.guarded(() -> step.test(last));
          } catch (Refused refused) {
            call.answer(Reply.newBuilder().setRefusal(refused.toMessage()));
            return true;
          }
        };
    if (!tryToAnswer.test(members.complete())) {
      held.add(new Held(tryToAnswer, loop.now() + HOLD_MILLIS));
    }
  }

  private boolean everyoneCounts() {
    return members.reconciledCount()
        >= Math.max(catalogue.peers.members(), sessionManager.present().size());
  }

  private String floorOf(Call call) {
    Session session =
        call.caller().role() == Identity.Role.PEER
            ? sessionManager.session(call.caller().name())
            : null;
    return session == null ? clientSites.of(call.host(), loop.now()) : session.floor();
  }

  private static Reply.Builder reply(StoreReply.Builder reply) {
    return Reply.newBuilder().setStore(reply);
  }
}
