package org.deskfarm.net;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.deskfarm.core.env.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Lets a local cluster cut a floor or a site off without root's rights. A connection that is used
 * across the cut falls silent, and is closed when the cut ends.
 */
public final class Isolation extends ChannelDuplexHandler {
  private record Cut(Set<Identity> side, CompletableFuture<?> end) {}

  private static volatile @Nullable Cut cut;

  private final Identity remote;
  private boolean severed;

  Isolation(Identity remote) {
    this.remote = remote;
  }

  /** Until {@code end} completes, this process reaches only these others. */
  public static void keepTo(Set<Identity> side, CompletableFuture<?> end) {
    cut = new Cut(side, end);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (isSevered(context)) {
      ReferenceCountUtil.release(bytes);
    } else {
      context.fireChannelRead(bytes);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    if (isSevered(context)) {
      ReferenceCountUtil.release(bytes);
      promise.trySuccess();
    } else {
      var _ = context.write(bytes, promise);
    }
  }

  private boolean isSevered(ChannelHandlerContext context) {
    Cut current = cut;
    if (!severed && current != null && !current.end.isDone() && !current.side.contains(remote)) {
      severed = true;
      var _ =
          current.end.thenRun(
              () -> {
                var _ = context.close();
              });
    }
    return severed;
  }
}
