package org.deskfarm.client.put;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.deskfarm.format.object.ObjectBuffer;

/**
 * Memory that puts of one chunk size hand on, since a new buffer has to be cleared and collected.
 */
public final class UploadBuffers {
  final Queue<byte[]> cuts = new ConcurrentLinkedQueue<>();
  final Queue<ObjectBuffer> objects = new ConcurrentLinkedQueue<>();
}
