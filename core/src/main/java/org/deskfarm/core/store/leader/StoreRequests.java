package org.deskfarm.core.store.leader;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.Set;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Put;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;

/** Turns each request to the store into a record for the log, or hands it to what answers it. */
final class StoreRequests {
  private final Catalogue catalogue;
  private final SessionManager sessionManager;
  private final StoreQueries queries;
  private final Decisions decisions;
  private final WaitingPuts waitingPuts;
  private final ReplicaReports replicaReports;
  private final Demands demands;
  private final MemoryLimit memory;
  private final QuotaKeeper quotas;
  private final SweepLog sweeps;

  StoreRequests(
      Catalogue catalogue,
      SessionManager sessionManager,
      StoreQueries queries,
      Decisions decisions,
      WaitingPuts waitingPuts,
      ReplicaReports replicaReports,
      Demands demands,
      MemoryLimit memory,
      QuotaKeeper quotas,
      SweepLog sweeps) {
    this.catalogue = catalogue;
    this.sessionManager = sessionManager;
    this.queries = queries;
    this.decisions = decisions;
    this.waitingPuts = waitingPuts;
    this.replicaReports = replicaReports;
    this.demands = demands;
    this.memory = memory;
    this.quotas = quotas;
    this.sweeps = sweeps;
  }

  /** Answers the call, now or later, or throws {@link Refused}. */
  void handle(StoreRequest request, Call call) {
    if (call.caller().role() == Identity.Role.PEER && !request.hasPlace() && !request.hasLocate()) {
      throw new Refused(FORBIDDEN, "a peer's credentials can't read or change files");
    }
    if (request.hasUnnamed()
        || request.hasSalvage()
        || request.hasDiscardUnnamed()
        || request.hasBackup()
        || request.hasNoteBackup()
        || request.hasRestoreStep()) {
      if (call.caller().role() != Identity.Role.ADMIN) {
        throw new Refused(FORBIDDEN, "only an administrator may do that");
      }
    }
    replicaReports.tagger.beginEra();
    var record = StoreRecord.newBuilder();
    switch (request.getKindCase()) {
      case BEGIN_PUT -> change(call, record.setBeginPut(request.getBeginPut()));
      case ADD_CHUNKS -> change(call, record.setAddChunks(request.getAddChunks()));
      case COMMIT_PUT -> commit(request.getCommitPut(), call);
      case ABORT_PUT -> change(call, record.setAbortPut(request.getAbortPut()));
      case MOVE -> change(call, record.setMove(request.getMove()));
      case REMOVE -> change(call, record.setRemove(request.getRemove()));
      case RESTORE -> change(call, record.setRestore(request.getRestore()));
      case KEEP_SCHEMAS -> change(call, record.setKeepSchemas(request.getKeepSchemas()));
      case EMPTY_TRASH -> change(call, record.setEmptyTrash(request.getEmptyTrash()));
      case CHANGE_RIGHTS -> change(call, record.setChangeRights(request.getChangeRights()));
      case CHANGE_SNAPSHOT -> change(call, record.setChangeSnapshot(request.getChangeSnapshot()));
      case RESTORE_STEP -> change(call, record.setRestoreStep(request.getRestoreStep()));
      case SALVAGE -> change(call, record.setSalvage(request.getSalvage()));
      case DISCARD_UNNAMED -> {
        replicaReports.tagger.unnamed.requireSearched(Set.copyOf(request.getSearchedList()));
        change(call, record.setDiscardUnnamed(true));
      }
      case UNNAMED -> replicaReports.tagger.unnamed.list(request.getUnnamed(), call);
      case ARRIVED -> queries.arrived(request.getArrived(), call);
      case LIST -> queries.list(request.getList(), call);
      case OPEN -> queries.open(request.getOpen(), call);
      case VERSION_OF -> queries.version(request.getVersionOf(), call);
      case LIST_STAMPS -> queries.stamps(request.getListStamps(), call);
      case LIST_USAGE -> queries.usage(quotas, call);
      case SHOW_RIGHTS -> queries.showRights(request.getShowRights(), call);
      case LIST_SNAPSHOTS -> queries.snapshots(request.getListSnapshots(), call);
      case LIST_ERASURES -> sweeps.report(request.getListErasures(), call);
      case BACKUP -> sweeps.refreshAll(call, () -> queries.backUp(call, memory));
      case NOTE_BACKUP -> change(call, record.setNoteBackup(request.getNoteBackup()));
      case NEXT_PAGE -> queries.nextPage(request.getNextPage(), call);
      case PLACE -> queries.place(request.getPlace(), call);
      case LOCATE -> {
        if (call.caller().role() != Identity.Role.PEER) {
          demands.readByClient(request.getLocate().getObjectsList());
          request.getLocate().getObjectsList().forEach(replicaReports.repairer.awaited::byReader);
        }
        queries.locate(request.getLocate(), call);
      }
      case DOUBT -> {
        replicaReports.repairer.seals.order(request.getDoubt());
        call.answer(Reply.newBuilder());
      }
      case FSCK -> queries.fsck(request.getFsck(), call);
      case CENSUS -> queries.census(request.getCensus(), call);
      case KIND_NOT_SET -> throw new Refused(INVALID, "this version doesn't know that request");
    }
  }

  private void commit(CommitPut commit, Call call) {
    Put put = catalogue.puts.find(commit.getLease());
    var record = StoreRecord.newBuilder().setCommitPut(commit);
    if (put == null || put.request.getCode() || commit.getPart()) {
      change(call, record);
    } else if (!decisions.decide(record, call.caller()).hasRefusal()) {
      waitingPuts.commit(commit, call, prepared -> change(call, prepared));
    } else if (record.getRefusal().getReason() == UNAVAILABLE && !sessionManager.settled()) {
      // Its holders may still be on their way to a leader that is new.
      waitingPuts.putOff(call, () -> commit(commit, call));
    } else {
      change(call, record);
    }
  }

  private void change(Call call, StoreRecord.Builder record) {
    Runnable change =
        () -> call.change(LogRecord.newBuilder().setStore(decisions.decide(record, call.caller())));
    if (decisions.needsSettledState(record)) {
      call.decide(change);
    } else {
      change.run();
    }
  }
}
