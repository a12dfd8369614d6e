package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import org.deskfarm.format.BulkOutputStream;

/** One request and its answer, for a thread that may block. */
final class Exchange {
  private final Channel channel;
  private final HttpRequest request;
  private final byte[] requestBody;
  private final HttpResponse response =
      new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
  private boolean begun;

  Exchange(Channel channel, FullHttpRequest request) {
    this.channel = channel;
    this.request = request;
    requestBody = ByteBufUtil.getBytes(request.content());
  }

  S3Request request() {
    var headers = new Headers();
    try {
      request.headers().forEach(header -> headers.add(header.getKey(), header.getValue()));
      return S3Request.of(request.method().name(), URI.create(request.uri()), headers);
    } catch (IllegalArgumentException e) {
      throw S3Exception.invalid("The address is malformed.");
    }
  }

  /** The path and the query, as they were sent. */
  String target() {
    return request.uri();
  }

  String userAgent() {
    return request.headers().get("User-Agent", "");
  }

  byte[] requestBody() {
    return requestBody;
  }

  /** Otherwise the client couldn't tell a body of unknown length from a part of it. */
  boolean takesChunks() {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_1);
  }

  boolean isAbandoned() {
    return !channel.isActive();
  }

  HttpHeaders responseHeaders() {
    return response.headers();
  }

  boolean hasBegun() {
    return begun;
  }

  /** Sends the headers, and gives the body. That goes in chunks unless they have its length. */
  OutputStream begin(int status) throws IOException {
    begun = true;
    response.headers().set("Date", DateFormatter.format(Date.from(Instant.now())));
    HttpUtil.setTransferEncodingChunked(
        response, status != 304 && !HttpUtil.isContentLengthSet(response));
    HttpUtil.setKeepAlive(response, keepsAlive());
    send(response.setStatus(HttpResponseStatus.valueOf(status)));
    return new BulkOutputStream() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        send(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset, length)));
      }
    };
  }

  /** The body is left out for HEAD. */
  void answer(int status, String type, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    response.headers().set("Content-Type", type).set("Content-Length", body.length);
    begin(status).write(body);
  }

  /** Marks the answer as whole. True if the client may send another request. */
  boolean end() throws IOException {
    send(LastHttpContent.EMPTY_LAST_CONTENT);
    return keepsAlive();
  }

  private boolean keepsAlive() {
    return takesChunks() && HttpUtil.isKeepAlive(request);
  }

  private void send(HttpObject part) throws IOException {
    ChannelFuture sent = channel.writeAndFlush(part).awaitUninterruptibly();
    if (!sent.isSuccess()) {
      throw new IOException("the client has gone", sent.cause());
    }
  }
}
