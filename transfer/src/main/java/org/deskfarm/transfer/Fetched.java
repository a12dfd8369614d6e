package org.deskfarm.transfer;

import java.util.List;
import java.util.Map;

/**
 * What a fetch got, with its checksums verified.
 *
 * @param missing the objects that can be neither read nor rebuilt just now, in the order asked for
 */
public record Fetched<T>(Map<ObjectSlice, T> found, List<Long> missing) {}
