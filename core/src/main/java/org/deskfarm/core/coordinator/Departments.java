package org.deskfarm.core.coordinator;

import java.util.Collections;
import org.deskfarm.core.access.leader.Authorizer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.StepGuard;
import org.deskfarm.core.jobs.leader.JobLeader;
import org.deskfarm.core.quarantine.leader.QuarantineLeader;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.QuarantinedPeer;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Seating;

/** The parts of a leader that a request may concern. */
record Departments(
    Loop loop,
    Replica.Log log,
    StoreLeader store,
    JobLeader jobs,
    Authorizer authorizer,
    QuarantineLeader quarantine,
    Answers answers,
    StepGuard guard) {
  Reply.Builder status(Identity caller) {
    Seating seating = log.seating();
    var status =
        ClusterStatus.newBuilder()
            .setLeader(seating.getLeader().getName())
            .addAllSeats(seating.getSeatsList().stream().map(Contact::getName).toList())
            .addAllStandbys(seating.getStandbysList().stream().map(Contact::getName).toList());
    store.describe(status);
    jobs.describe(status);
    quarantine.describe(status, caller);
    authorizer.describe(status);
    return Reply.newBuilder().setStatus(status);
  }

  /** It names no PC, user or path. */
  Reply.Builder metrics(Identity caller) {
    ClusterStatus whole = status(caller).getStatus();
    var figures =
        ClusterStatus.newBuilder()
            .addAllSeats(Collections.nCopies(whole.getSeatsCount(), ""))
            .addAllQuarantined(
                Collections.nCopies(
                    whole.getQuarantinedCount(), QuarantinedPeer.getDefaultInstance()))
            .setObjects(whole.getObjects())
            .setRepairBytes(whole.getRepairBytes())
            .setRepairBacklog(whole.getRepairBacklog());
    for (PeerStatus peer : whole.getPeersList()) {
      var info = PeerInfo.newBuilder().setSlots(peer.getInfo().getSlots());
      info.getContactBuilder().setFloor(peer.getInfo().getContact().getFloor());
      figures.addPeers(peer.toBuilder().setInfo(info));
    }
    jobs.describeForMetrics(figures, caller);
    authorizer.describeForMetrics(figures);
    return Reply.newBuilder().setStatus(figures);
  }
}
