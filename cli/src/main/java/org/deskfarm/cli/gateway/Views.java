package org.deskfarm.cli.gateway;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.regex.Pattern;

/** A {@link View} for each bucket name that readers have used. */
final class Views {
  static final String BUCKET = "deskfarm";
  private static final Pattern NAME = Pattern.compile(BUCKET + "(-[a-z0-9.-]{1,54})?");

  private final Files files;
  private final int mostPaths;
  private final LinkedHashMap<String, View> open = new LinkedHashMap<>(16, 0.75f, true);

  /** Those that were forgotten for want of room. To open one again would let its readers mix. */
  private final Set<String> closed = new HashSet<>();

  Views(Files files, int mostPaths) {
    this.files = files;
    this.mostPaths = mostPaths;
  }

  synchronized View named(String bucket) {
    if (!NAME.matcher(bucket).matches()) {
      throw new S3Exception(404, "NoSuchBucket", "The bucket is called " + BUCKET + ".");
    } else if (closed.contains(bucket)) {
      throw S3Exception.changed(
          "The gateway remembers %,d paths, and no longer knows what this bucket showed. Use a new name, %s-WORD, and list a larger tree in parts."
              .formatted(mostPaths, BUCKET));
    }
    View view = open.computeIfAbsent(bucket, _ -> new View(files));
    int paths = open.values().stream().mapToInt(View::size).sum();
    while (paths > mostPaths) {
      var oldest = open.pollFirstEntry();
      closed.add(oldest.getKey());
      paths -= oldest.getValue().size();
    }
    return view;
  }
}
