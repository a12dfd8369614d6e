package org.deskfarm.cli.gateway;

import org.deskfarm.format.wire.Entry;

/**
 * The whole store. Under a name that ends in a Unix time, it refuses any file made after that time,
 * so all that is read through it was there together.
 */
record Bucket(String name, long untilMillis) {
  static final String NAME = "deskfarm";

  static Bucket named(String name) {
    if (name.equals(NAME)) {
      return new Bucket(name, Long.MAX_VALUE);
    } else if (name.matches(NAME + "-\\d{1,12}")) {
      return new Bucket(name, 1000 * Long.parseLong(name.substring(NAME.length() + 1)));
    }
    throw new S3Exception(404, "NoSuchBucket", "The bucket is called " + NAME + ".");
  }

  void requireOldEnough(Entry file) {
    if (file.getCreatedMillis() > untilMillis) {
      throw S3Exception.changed(file.getPath() + " was made after the time in the bucket's name.");
    }
  }
}
