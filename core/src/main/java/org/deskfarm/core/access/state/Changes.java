package org.deskfarm.core.access.state;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.core.store.state.Quotas;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.RecordedChange;
import org.deskfarm.format.wire.ReplyOrBuilder;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.UserQuota;

/** The latest changes that were asked for, with who asked. */
public final class Changes {
  private static final int KEPT = 10_000;
  private static final int LONGEST_TEXT = 300;

  // Apart, so that no analyst or guest can push an administrator's deeds out of the record.
  private final Deque<RecordedChange> ofAccess;
  private final Deque<RecordedChange> others;

  public Changes(AccessImage image) {
    ofAccess = new ArrayDeque<>(image.getAccessChangesList());
    others = new ArrayDeque<>(image.getOtherChangesList());
  }

  public void save(AccessImage.Builder image) {
    image.addAllAccessChanges(ofAccess).addAllOtherChanges(others);
  }

  /** Notes a record that a caller asked for, and what came of it. */
  public void note(LogRecord record, ReplyOrBuilder outcome) {
    String what =
        switch (record.getKindCase()) {
          case STORE -> describe(record.getStore(), outcome);
          case JOB -> onlyReads(outcome.getJob().getStatus()) ? "" : describe(record.getJob());
          case ACCESS -> describe(record.getAccess(), outcome);
          case READS, INSTALMENT, KIND_NOT_SET -> "";
        };
    if (what.isEmpty() || outcome.getAccess().getNoIssuer()) {
      return;
    }
    Deque<RecordedChange> kept = record.hasAccess() && !outcome.hasRefusal() ? ofAccess : others;
    kept.add(
        RecordedChange.newBuilder()
            .setTimeMillis(record.getTimeMillis())
            .setWho(record.getUser())
            .setWhat(what.substring(0, Math.min(what.length(), LONGEST_TEXT)))
            .setRefused(outcome.hasRefusal())
            .build());
    if (kept.size() > KEPT) {
      kept.remove();
    }
  }

  public List<RecordedChange> all() {
    return Stream.concat(ofAccess.stream(), others.stream())
        .sorted(Comparator.comparingLong(RecordedChange::getTimeMillis))
        .toList();
  }

  /** There may be tens of thousands a day, and they would push every change out. */
  private static boolean onlyReads(JobStatus job) {
    return job.hasQuery() && job.getOutput().isEmpty();
  }

  private static String describe(StoreRecord change, ReplyOrBuilder outcome) {
    return switch (change.getKindCase()) {
      case BEGIN_PUT ->
          "begin put %d: %s"
              .formatted(
                  outcome.getStore().getPutBegun().getLease(), change.getBeginPut().getPath());
      case COMMIT_PUT ->
          change.getCommitPut().getPart() ? "" : "commit put " + change.getCommitPut().getLease();
      case ABORT_PUT -> "abort put " + change.getAbortPut().getLease();
      case MOVE -> "move " + change.getMove().getFrom() + " to " + change.getMove().getTo();
      case REMOVE ->
          (change.getRemove().getPurge() ? "purge " : "remove ") + change.getRemove().getPath();
      case RESTORE -> "restore " + change.getRestore().getPath();
      case EMPTY_TRASH -> "empty trash " + change.getEmptyTrash().getPath();
      case CHANGE_RIGHTS -> describe(change.getChangeRights());
      case CHANGE_SNAPSHOT -> describe(change.getChangeSnapshot());
      case SNAPSHOT_COPIED ->
          "restore snapshot %s@%s"
              .formatted(
                  change.getSnapshotCopied().getPath(), change.getSnapshotCopied().getName());
      case RESTORE_STEP -> change.getRestoreStep().hasFinish() ? "restore a backup" : "";
      case NOTE_BACKUP ->
          change.getNoteBackup().getForget()
              ? "forget the backups in " + change.getNoteBackup().getFolder().getPath()
              : "";
      case SALVAGE -> "bring back files from their tags";
      case DISCARD_UNNAMED -> "discard unnamed objects";
      // The system's own, or steps that change no name. A new kind must say which it is.
      case ADD_CHUNKS,
          DROP_CODE,
          KEEP_SCHEMAS,
          BEGIN_SWEEP,
          ERA,
          PREPARE,
          DOUBTED,
          JOINED,
          LEFT,
          COPIES,
          TRIM,
          WRONG_PARITY,
          PARITY_PLAN,
          TIME_PASSED,
          KIND_NOT_SET ->
          "";
    };
  }

  private static String describe(RightsChange change) {
    String name = Principals.name(change.getName());
    return switch (change.getKind()) {
      case SHARE ->
          "share " + change.getPath() + " with " + name + (change.getWrite() ? ", to write" : "");
      case UNSHARE -> "unshare " + change.getPath() + " with " + name;
      case CHOWN -> "give " + change.getPath() + " to " + name;
      case UNRECOGNIZED -> "";
    };
  }

  private static String describe(SnapshotChange change) {
    String snapshot = change.getPath() + "@" + change.getName();
    if (change.getRestore() || change.getRemove()) {
      return (change.getRestore() ? "restore snapshot " : "remove snapshot ") + snapshot;
    } else if (!change.getSpare().isEmpty()) {
      return "keep erased rows in " + change.getSpare();
    }
    return change.getRelease().isEmpty()
        ? "make snapshot " + snapshot
        : "stop keeping erased rows in " + change.getRelease();
  }

  private static String describe(UserQuota quota) {
    String limit = quota.getBytes() == Quotas.NO_LIMIT ? "none" : quota.getBytes() + " bytes";
    return "set the quota of " + quota.getUser() + ": " + (quota.hasBytes() ? limit : "default");
  }

  private static String describe(GroupChange change) {
    String group = change.getGroup().getName();
    String users = String.join(", ", change.getGroup().getMembersList());
    if (users.isEmpty()) {
      return (change.getRemove() ? "remove group " : "add group ") + group;
    }
    return (change.getRemove() ? "remove from group " : "add to group ") + group + ": " + users;
  }

  private static String describe(PolicyChange change) {
    var text = new StringBuilder("set policy");
    change.getSettingsList().forEach(to -> text.append(" " + to.getKey() + "=" + to.getValue()));
    return text
        + (change.getReplaceSubnets() ? " subnets=" + change.getSubnetsCount() : "")
        + (change.getReplaceLinks() ? " links=" + change.getLinksCount() : "");
  }

  private static String describe(JobRecord change) {
    SubmitJob job = change.getSubmit().getJob();
    return switch (change.getKindCase()) {
      case SUBMIT ->
          "submit "
              + job.getName()
              + (job.getReplace() ? ", replacing " : " into ")
              + job.getOutput();
      case CANCEL -> "cancel job " + change.getJob();
      case RESUME -> "retry job " + change.getJob();
      case PRIORITY -> "give job " + change.getJob() + " priority " + change.getPriority();
      case REFUSAL -> "change job " + change.getJob();
      default -> "";
    };
  }

  private static String describe(AccessRequest change, ReplyOrBuilder outcome) {
    return switch (change.getKindCase()) {
      case APPOINT -> "appoint the issuer";
      case INVITE -> "invite " + outcome.getAccess().getHolder().getName();
      case ENROL -> "enrol peer " + change.getEnrol().getName();
      case ADD_USER ->
          "add "
              + PrincipalRegistry.roleOf(change.getAddUser()).name().toLowerCase(Locale.ROOT)
              + " "
              + change.getAddUser().getName();
      case REVOKE ->
          (change.getRevoke().getPeer() ? "revoke peer " : "revoke ")
              + change.getRevoke().getName();
      case QUARANTINE ->
          (change.getQuarantine().getClear() ? "clear peer " : "quarantine peer ")
              + change.getQuarantine().getPeer();
      case GRANT_PRIORITY ->
          "grant %s priority %d"
              .formatted(
                  change.getGrantPriority().getUser(), change.getGrantPriority().getPriority());
      case REVOKE_PEERS ->
          "revoke peer " + String.join(", ", change.getRevokePeers().getNamesList());
      case SWITCH_RELEASE -> "switch to release " + change.getSwitchRelease().getRelease();
      case SET_QUOTA -> describe(change.getSetQuota());
      case CHANGE_GROUP -> describe(change.getChangeGroup());
      case CHANGE_POLICY -> describe(change.getChangePolicy());
      case DRAIN -> "drain peer " + change.getDrain();
      case CANCEL_DRAIN -> "cancel the drain of peer " + change.getCancelDrain();
      default -> "";
    };
  }
}
