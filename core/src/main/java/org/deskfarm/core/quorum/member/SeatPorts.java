package org.deskfarm.core.quorum.member;

import java.util.function.Supplier;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.MetadataBackupStore;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.raft.RaftTransport;

/** What a peer lends to each seat that it holds. */
record SeatPorts(
    Loop loop,
    Network network,
    RaftTransport raftTransport,
    Directory directory,
    SeatDisk disk,
    MetadataBackupStore shelf,
    Supplier<Replica> replicas) {}
