package org.deskfarm.core.seats;

import java.util.function.Supplier;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;

/** What a peer lends to each seat that it holds. */
record SeatPorts(
    Loop loop,
    Network network,
    RaftTransport raftTransport,
    Directory directory,
    SeatDisk disk,
    MetadataBackupStore shelf,
    Supplier<Replica> replicas) {}
