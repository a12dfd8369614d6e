package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import org.deskfarm.format.wire.Extent;

/** Where a sorted run of records lies: a section of a map's output, or of a spill. */
record Piece(Extent extent, ByteString key, int section) {}
