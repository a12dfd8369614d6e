package org.deskfarm.client.put;

/**
 * What a put stored.
 *
 * @param resumedBytes how many of its bytes had arrived before it began
 * @param unchanged it was to replace the same content, and left that as it was
 */
public record PutResult(
    int files, long bytes, long resumedBytes, boolean unchanged, EmptyRows emptyRows) {}
