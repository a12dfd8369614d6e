package org.deskfarm.net;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/** The two ends of a connection whose only purpose is to show that it can be opened. */
final class Probe {
  private Probe() {}

  /** In TLS 1.3 a caller's handshake ends before it has been checked, so it waits for a byte. */
  static ChannelHandler asking(Runnable answered) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        Runnable giveUp =
            () -> {
              var _ = context.close();
            };
        var _ = context.executor().schedule(giveUp, 15, TimeUnit.SECONDS);
      }

      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        ReferenceCountUtil.release(bytes);
        answered.run();
      }
    };
  }

  static ChannelHandler answering() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        context
            .writeAndFlush(Unpooled.wrappedBuffer(new byte[1]))
            .addListener(ChannelFutureListener.CLOSE);
      }
    };
  }
}
