package org.deskfarm.client;

import java.util.List;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.RecordedReads;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.RightsReport;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.UserGroup;

/** Who may read and write stored files. A name is a user's, a group's or "everyone". */
public final class Shares {
  private final Requests requests;

  Shares(Requests requests) {
    this.requests = requests;
  }

  /** Returns, for people, which snapshots stay closed; it is empty if none does. */
  public String share(String path, String name, boolean write)
      throws Unreachable, InterruptedException {
    return change(RightsChange.Kind.SHARE, path, name, write);
  }

  /** Returns, for people, how they can still read there; it is empty if they can't. */
  public String unshare(String path, String name) throws Unreachable, InterruptedException {
    return change(RightsChange.Kind.UNSHARE, path, name, false);
  }

  public void chown(String path, String user) throws Unreachable, InterruptedException {
    change(RightsChange.Kind.CHOWN, path, user, false);
  }

  public RightsReport rightsTo(String path) throws Unreachable, InterruptedException {
    return ask(StoreRequest.newBuilder().setShowRights(path)).getRights();
  }

  public void addToGroup(String group, List<String> users)
      throws Unreachable, InterruptedException {
    changeGroup(group, users, false);
  }

  /** With no users, the group itself goes, and all its rights. */
  public void removeFromGroup(String group, List<String> users)
      throws Unreachable, InterruptedException {
    changeGroup(group, users, true);
  }

  public List<UserGroup> groups() throws Unreachable, InterruptedException {
    return ask(AccessRequest.newBuilder().setListGroups(true)).getGroupsList();
  }

  /** One page of the record of reads. It is empty after the last. */
  public RecordedReads readsAfter(long number) throws Unreachable, InterruptedException {
    return ask(AccessRequest.newBuilder().setListReads(number)).getReads();
  }

  private String change(RightsChange.Kind kind, String path, String name, boolean write)
      throws Unreachable, InterruptedException {
    var change =
        RightsChange.newBuilder().setKind(kind).setPath(path).setName(name).setWrite(write);
    return ask(StoreRequest.newBuilder().setChangeRights(change)).getNotice();
  }

  private void changeGroup(String group, List<String> users, boolean remove)
      throws Unreachable, InterruptedException {
    var change = GroupChange.newBuilder().setRemove(remove);
    change.getGroupBuilder().setName(group).addAllMembers(users);
    ask(AccessRequest.newBuilder().setChangeGroup(change));
  }

  private StoreReply ask(StoreRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setStore(request)).getStore();
  }

  private AccessReply ask(AccessRequest.Builder request) throws Unreachable, InterruptedException {
    return requests.ask(Request.newBuilder().setAccess(request)).getAccess();
  }
}
