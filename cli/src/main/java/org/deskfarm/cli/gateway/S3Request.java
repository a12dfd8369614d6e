package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import java.net.URI;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** A request in S3's path style, with its path and query decoded. */
record S3Request(String method, String path, Map<String, String> query, Headers headers) {
  static S3Request of(String method, URI target, Headers headers) {
    Map<String, String> query = new LinkedHashMap<>();
    for (String pair : Objects.toString(target.getRawQuery(), "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String value = parts.length > 1 ? URLDecoder.decode(parts[1], UTF_8) : "";
      if (!pair.isEmpty() && query.put(URLDecoder.decode(parts[0], UTF_8), value) != null) {
        throw S3Exception.invalid("A parameter is given twice.");
      }
    }
    return new S3Request(method, Objects.toString(target.getPath(), ""), query, headers);
  }

  /** Empty if the request is about all buckets. */
  String bucket() {
    return part(1);
  }

  /** Empty if the request is about a bucket. */
  String key() {
    return part(2);
  }

  /** Empty if it isn't given. */
  String parameter(String name) {
    return query.getOrDefault(name, "");
  }

  /** Empty if it isn't given. */
  String header(String name) {
    return Objects.toString(headers.getFirst(name), "");
  }

  boolean isHead() {
    return method.equals("HEAD");
  }

  private String part(int number) {
    String[] parts = path.split("/", 3);
    return number < parts.length ? parts[number] : "";
  }
}
