package org.deskfarm.client.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.client.sync.SourceListing;
import org.deskfarm.client.sync.SyncSource;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** The objects of a bucket whose keys begin with a prefix and a slash. */
public final class S3Folder implements SyncSource {
  public static final String SCHEME = "s3://";
  private static final Pattern ADDRESS = Pattern.compile(SCHEME + "(\\w[\\w.-]*)(?:/(.*?)/?)?");

  private final S3Bucket bucket;
  private final String prefix;

  /**
   * @throws IllegalArgumentException with a message for the user
   */
  public S3Folder(String address, Map<String, String> environment) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException(address + " is not of the form s3://BUCKET/PREFIX");
    }
    bucket = new S3Bucket(parts.group(1), environment);
    String folder = Objects.toString(parts.group(2), "");
    prefix = folder.isEmpty() ? "" : folder + "/";
  }

  @Override
  public SourceListing list() throws IOException {
    List<SourceFile.Rereadable> files = new ArrayList<>();
    Map<String, String> query =
        new HashMap<>(Map.of("list-type", "2", "encoding-type", "url", "prefix", prefix));
    boolean exists = prefix.isEmpty();
    for (boolean more = true; more; ) {
      Element page = S3Bucket.patiently(() -> page(query));
      boolean encoded = text(page, "EncodingType").equals("url");
      NodeList objects = page.getElementsByTagName("Contents");
      for (int i = 0; objects.item(i) instanceof Element object; i++) {
        exists = true;
        add(object, encoded, files);
      }
      more = text(page, "IsTruncated").equals("true");
      String next = text(page, "NextContinuationToken");
      if (more && (next.isEmpty() || next.equals(query.put("continuation-token", next)))) {
        throw notAListing(null);
      }
    }
    if (!exists) {
      throw new IOException("there are no objects under " + this);
    }
    // Many programs make an empty object to stand for a folder, with or without its slash.
    var listing = new SourceListing();
    listing.folders.addAll(SourceListing.foldersOf(files.stream().map(SourceFile::name)));
    files.stream()
        .filter(file -> file.size() > 0 || !isMarker(file.name(), listing))
        .forEach(listing.files::add);
    return listing;
  }

  @Override
  public String toString() {
    return bucket.origin(prefix);
  }

  private static boolean isMarker(String name, SourceListing listing) {
    return name.isEmpty() || name.endsWith("/") || listing.folders.contains(name);
  }

  private void add(Element object, boolean encoded, List<SourceFile.Rereadable> files)
      throws IOException {
    try {
      String key = encoded ? URLDecoder.decode(text(object, "Key"), UTF_8) : text(object, "Key");
      long size = Long.parseUnsignedLong(text(object, "Size"));
      if (!key.startsWith(prefix)) {
        throw notAListing(null);
      }
      files.add(
          new S3Object(
              bucket,
              key,
              key.substring(prefix.length()),
              size,
              text(object, "ETag"),
              text(object, "LastModified")));
    } catch (IllegalArgumentException e) {
      throw notAListing(e);
    }
  }

  private Element page(Map<String, String> query) throws IOException {
    try (InputStream body = bucket.get("", query, Map.of())) {
      var parsers = DocumentBuilderFactory.newDefaultInstance();
      parsers.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder parser = parsers.newDocumentBuilder();
      // Otherwise it prints what it throws.
      parser.setErrorHandler(new DefaultHandler());
      Element page = parser.parse(body).getDocumentElement();
      if (!page.getTagName().equals("ListBucketResult")) {
        throw notAListing(null);
      }
      return page;
    } catch (SAXException | ParserConfigurationException e) {
      throw notAListing(e);
    }
  }

  private IOException notAListing(@Nullable Exception cause) {
    return new IOException(
        this + ": the server's answer is not a whole listing, as S3 gives one", cause);
  }

  private static String text(Element parent, String name) {
    return parent.getElementsByTagName(name).item(0) instanceof Element child
        ? child.getTextContent()
        : "";
  }
}
