package org.deskfarm.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.SendOut;

/** Carries out a {@link SendOut}, for a peer from which nobody can fetch. */
public final class CopySender {
  /** The next order names another target. */
  private static final int MOST_PER_TARGET = 64;

  private CopySender() {}

  /** The target checks each copy, and tells the coordinator of it. */
  public static void send(SendOut order, Holders holders) throws IOException {
    LocalStore local = requireNonNull(holders.local());
    int sent = 0;
    for (ObjectRef object : order.getObjectsList()) {
      Path file = local.find(object.getId());
      if (file == null) {
        continue;
      }
      try (FileChannel channel = FileChannel.open(file);
          Chain chain = Chain.announced(holders, object, order.getTarget())) {
        if (channel.size() == object.getSize()) {
          chain.send(stream -> stream.send(channel, 0, object.getSize(), _ -> {}));
          sent += chain.outcome().getCopiesCount();
        }
      }
      if (sent == MOST_PER_TARGET || holders.chooser().isSuspect(order.getTarget().getName())) {
        return;
      }
    }
  }
}
