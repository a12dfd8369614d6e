package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreReply;

/**
 * A catalogue that takes short commands, such as "ann share /claims bob". All files are empty, "it"
 * is the administrator, and principals are written as they are logged.
 */
public final class TypedStore {
  public Catalogue catalogue = new Catalogue();
  private long time;

  static Identity user(String name) {
    return new Identity(name.equals("it") ? Identity.Role.ADMIN : Identity.Role.USER, name);
  }

  public void run(String... commands) {
    Stream.of(commands).forEach(this::notice);
  }

  /** Empty if the command succeeds. */
  String refusal(String command) {
    try {
      run(command);
      return "";
    } catch (Refused refused) {
      return refused.toMessage().getMessage();
    }
  }

  boolean reads(String user, String path) {
    try {
      return !catalogue.selection(user(user)).matches(path).isEmpty();
    } catch (Refused _) {
      return false;
    }
  }

  void restart() {
    catalogue = Catalogue.restore(catalogue.snapshot());
  }

  String notice(String command) {
    List<String> words = List.of(command.split(" "));
    Identity user = user(words.get(0));
    String verb = words.get(1);
    String path = words.get(2);
    List<String> rest = words.subList(3, words.size());
    String other = rest.isEmpty() ? "" : rest.getFirst();
    var record = StoreRecord.newBuilder();
    var rights = RightsChange.newBuilder().setPath(path).setName(other);
    switch (verb) {
      case "put", "put-new", "sync" -> record.setCommitPut(begin(user, path, rest, verb));
      case "mv" -> record.getMoveBuilder().setFrom(path).setTo(other);
      case "rm", "purge" ->
          record.getRemoveBuilder().setPath(path).setRecursive(true).setPurge(verb.equals("purge"));
      case "restore" -> record.getRestoreBuilder().setPath(path).setTo(other);
      case "empty" -> record.getEmptyTrashBuilder().setPath(path);
      case "share", "share-write" -> record.setChangeRights(rights.setWrite(!verb.equals("share")));
      case "unshare" -> record.setChangeRights(rights.setKind(RightsChange.Kind.UNSHARE));
      case "chown" -> record.setChangeRights(rights.setKind(RightsChange.Kind.CHOWN));
      case "snapshot", "unsnapshot" ->
          record
              .getChangeSnapshotBuilder()
              .setPath(path)
              .setName("q")
              .setRemove(!verb.equals("snapshot"));
      case "revert" ->
          record.setSnapshotCopied(new SnapshotCopies(catalogue).decide(path, "q", user));
      case "group", "ungroup" -> {
        var change = GroupChange.newBuilder().setRemove(!verb.equals("group"));
        change.getGroupBuilder().setName(path).addAllMembers(rest);
        new Rights(catalogue.names).apply(change.build());
      }
      case "keep" -> {
        catalogue.states().check(path, user);
        catalogue.states().reserve(path, ++time, user.name());
      }
      case "kept" -> catalogue.states().publish(path, user.name(), KeptState.getDefaultInstance());
      case "start" -> start(user, path, rest);
      case "commit" -> commit(user, path);
      case "job" -> {
        start(user, path, rest);
        commit(user, path);
      }
      default -> throw new IllegalArgumentException(command);
    }
    return record.getKindCase() == StoreRecord.KindCase.KIND_NOT_SET
        ? ""
        : apply(user, record).getNotice();
  }

  /** With no names it is one file. A sync removes the names that follow a "-". */
  private CommitPut.Builder begin(Identity user, String path, List<String> names, String verb) {
    var begin = StoreRecord.newBuilder();
    begin
        .getBeginPutBuilder()
        .setPath(path)
        .setReplace(verb.equals("put"))
        .setNameBytes(verb.equals("put-new") ? String.join("", names).length() : 0)
        .setMerge(verb.equals("sync"))
        .setKey(ByteString.copyFrom(new byte[32]));
    var commit = CommitPut.newBuilder().setLease(apply(user, begin).getPutBegun().getLease());
    for (String name : names.isEmpty() ? List.of("") : names) {
      if (name.startsWith("-")) {
        commit.addRemovedBuilder().setName(name.substring(1));
      } else {
        commit.addFilesBuilder().setName(name);
      }
    }
    return commit;
  }

  private void start(Identity user, String output, List<String> inputs) {
    List<PrincipalSet> readers = catalogue.selection(user).input(inputs).readers();
    catalogue.checkOutputKeepsOwner(output, user, readers);
    catalogue.reserve(
        catalogue.planOutput(output, user, true).toBuilder().setJob(++time).build(), user);
    catalogue.limitOutput(output, user, readers);
  }

  /** An output's one file is named "a". */
  private void commit(Identity user, String output) {
    var part = NamedFile.newBuilder().setPath("a").build();
    catalogue.publish(output, user.name(), List.of(part), Preparation.getDefaultInstance());
  }

  void tick() {
    catalogue.setDate(++time);
  }

  StoreReply apply(Identity user, StoreRecord.Builder record) {
    return catalogue.apply(record.build(), user, ++time).getStore();
  }
}
