package org.deskfarm.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.deskfarm.client.s3.SignatureV4;
import org.deskfarm.format.wire.Entry;

/** Answers ListObjects, in both its versions. */
final class Listings {
  private static final int MOST_KEYS = 1_000;

  /** A page is cut short after this, since pyarrow gives up on an answer after 3 s. */
  private static final long PAGE_NANOS = 500_000_000;

  private static final String FOREIGN_TOKEN = "The continuation token is not one of the gateway's.";
  private static final int WALKS_KEPT = 8;
  private static final long WALK_NANOS = 60_000_000_000L;

  private record Page(List<Walk.Item> items, Walk walk, boolean truncated) {
    List<Entry> files() {
      return items.stream().map(Walk.Item::file).filter(Objects::nonNull).toList();
    }
  }

  private record Paused(Walk walk, long atNanos) {}

  /** The first version of ListObjects has no token to carry the count of namings. */
  private record Place(View view, String prefix, String delimiter, String after) {
    Place(View view, Walk.Query query) {
      this(view, query.prefix(), query.delimiter(), query.after());
    }
  }

  /** Unfinished listings, so that a folder's pages are of one moment and cost one request. */
  private final LinkedHashMap<Place, Paused> paused = new LinkedHashMap<>();

  Xml list(View view, S3Request request) throws IOException, InterruptedException {
    boolean second = request.parameter("list-type").equals("2");
    String token = request.parameter("continuation-token");
    String after = request.parameter(second ? "start-after" : "marker");
    String[] resumed = token.isEmpty() ? null : keyOf(token).split(" ", 2);
    if (resumed != null && (resumed.length < 2 || !resumed[0].matches("[0-7]?[0-9a-f]{1,15}"))) {
      throw S3Exception.invalid(FOREIGN_TOKEN);
    }
    long namings =
        resumed != null
            ? Long.parseLong(resumed[0], 16)
            : request.parameter("delimiter").equals("/") ? Long.MAX_VALUE : view.namings();
    var query =
        new Walk.Query(
            request.parameter("prefix"),
            request.parameter("delimiter"),
            resumed == null ? after : resumed[1],
            namings);
    int most = mostKeys(request.query().getOrDefault("max-keys", "" + MOST_KEYS));
    Page page = page(view, query, most);

    boolean encoded = request.parameter("encoding-type").equals("url");
    UnaryOperator<String> shown = encoded ? SignatureV4::encodePath : key -> key;
    var xml = new Xml("ListBucketResult").add("Name", request.bucket());
    xml.add("Prefix", shown.apply(query.prefix())).add("MaxKeys", most);
    addIfGiven(xml, "Delimiter", shown.apply(query.delimiter()));
    addIfGiven(xml, "EncodingType", encoded ? "url" : "");
    addIfGiven(xml, second ? "StartAfter" : "Marker", shown.apply(after));
    addIfGiven(xml, "ContinuationToken", token);
    addIfGiven(xml, "KeyCount", second ? "" + page.items.size() : "");
    xml.add("IsTruncated", page.truncated);
    if (page.truncated) {
      String last = pause(view, page.walk).after();
      xml.add(
          second ? "NextContinuationToken" : "NextMarker",
          second ? tokenOf(Long.toHexString(namings) + " " + last) : shown.apply(last));
    }
    for (Entry file : page.files()) {
      xml.begin("Contents")
          .add("Key", shown.apply(file.getPath().substring(1)))
          .add("LastModified", ModifiedDates.modified(file))
          .add("ETag", Files.entityTag(file))
          .add("Size", file.getSize())
          .add("StorageClass", "STANDARD")
          .end();
    }
    page.items.stream()
        .filter(item -> item.file() == null)
        .forEach(item -> xml.begin("CommonPrefixes").add("Prefix", shown.apply(item.key())).end());
    return xml;
  }

  private Page page(View view, Walk.Query query, int most)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    Paused known;
    synchronized (paused) {
      known = paused.remove(new Place(view, query));
    }
    boolean fresh = known != null && System.nanoTime() - known.atNanos < WALK_NANOS;
    Walk walk = known != null && fresh ? known.walk : new Walk(view, query);
    List<Walk.Item> items = new ArrayList<>();
    Walk.Item next = walk.peek();
    for (; next != null && items.size() < most; next = walk.peek()) {
      if (!items.isEmpty() && System.nanoTime() - start > PAGE_NANOS) {
        break;
      }
      items.add(next);
      walk.take(next);
    }
    return new Page(items, walk, next != null && most > 0);
  }

  private Walk.Query pause(View view, Walk walk) {
    Walk.Query rest = walk.rest();
    synchronized (paused) {
      paused.put(new Place(view, rest), new Paused(walk, System.nanoTime()));
      if (paused.size() > WALKS_KEPT) {
        paused.pollFirstEntry();
      }
    }
    return rest;
  }

  private static int mostKeys(String asked) {
    if (!asked.matches("\\d{1,18}")) {
      throw S3Exception.invalid("max-keys must be a whole number.");
    }
    return (int) Math.min(MOST_KEYS, Long.parseLong(asked));
  }

  private static String tokenOf(String key) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(key.getBytes(UTF_8));
  }

  private static String keyOf(String token) {
    try {
      return new String(Base64.getUrlDecoder().decode(token), UTF_8);
    } catch (IllegalArgumentException e) {
      throw S3Exception.invalid(FOREIGN_TOKEN);
    }
  }

  private static void addIfGiven(Xml xml, String name, String value) {
    if (!value.isEmpty()) {
      xml.add(name, value);
    }
  }
}
