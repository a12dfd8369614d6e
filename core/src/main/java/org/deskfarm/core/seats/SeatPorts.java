package org.deskfarm.core.seats;

import java.util.function.Supplier;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;

/** What a peer lends to each seat that it holds. */
record SeatPorts(
    Loop loop,
    Network network,
    Courier courier,
    Directory directory,
    SeatDisk disk,
    CopyShelf shelf,
    Supplier<Replica> replicas) {}
