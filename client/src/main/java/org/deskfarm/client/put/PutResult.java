package org.deskfarm.client.put;

/** What a put stored. {@code resumedBytes} of its bytes had arrived before it began. */
public record PutResult(int files, long bytes, long resumedBytes) {}
