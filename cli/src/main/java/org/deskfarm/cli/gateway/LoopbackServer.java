package org.deskfarm.cli.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * HTTP on 127.0.0.1, with a thread for each connection. The JDK's own server doesn't tell a handler
 * that its client has gone.
 */
final class LoopbackServer implements AutoCloseable {
  /**
   * If it throws, the connection is broken, so that a part of an answer can't pass for the whole.
   */
  interface Handler {
    void answer(Exchange exchange) throws IOException;
  }

  private static final String LOOPBACK = "127.0.0.1";
  private static final int MOST_HEADER_BYTES = 256 << 10;
  private static final int MOST_BODY_BYTES = 4 << 20;
  private static final int MOST_REQUESTS_AHEAD = 16;
  private static final long IDLE_SECONDS = 30;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Channel listener;

  /** With port 0, the system picks one. */
  LoopbackServer(int port, Handler handler) throws IOException {
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MOST_HEADER_BYTES)
            .setMaxHeaderSize(MOST_HEADER_BYTES);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new HttpServerCodec(limits))
                        .addLast(new HttpObjectAggregator(MOST_BODY_BYTES))
                        .addLast(new Conversation(handler));
                  }
                })
            .bind(InetAddress.ofLiteral(LOOPBACK), port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "can't listen on port " + port + ": " + bound.cause().getMessage(), bound.cause());
    }
    listener = bound.channel();
  }

  String endpoint() {
    return "http://" + LOOPBACK + ":" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  /** Answers one connection's requests in turn. */
  private static final class Conversation extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Handler handler;
    private final BlockingQueue<Exchange> waiting = new ArrayBlockingQueue<>(MOST_REQUESTS_AHEAD);

    Conversation(Handler handler) {
      this.handler = handler;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Thread.startVirtualThread(() -> serve(context.channel()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      if (request.decoderResult().isFailure()
          || !waiting.offer(new Exchange(context.channel(), request))) {
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    private void serve(Channel channel) {
      try {
        for (Exchange next; (next = waiting.poll(IDLE_SECONDS, TimeUnit.SECONDS)) != null; ) {
          handler.answer(next);
          if (!next.end()) {
            break;
          }
        }
      } catch (IOException | InterruptedException e) {
        // The client has gone, or learns of it from the broken connection.
      } finally {
        var _ = channel.close();
      }
    }
  }
}
