package org.deskfarm.format.topology;

import java.util.regex.Pattern;

/**
 * A floor is known everywhere by its path, such as {@code /north/3}, so two sites may each have a
 * floor 3. In an office that names no sites the path is the bare name, and the site is "".
 */
public final class Floors {
  private static final Pattern NAME = Pattern.compile("(?=\\S)\\P{Cntrl}{1,64}(?<=\\S)");

  private Floors() {}

  /** Whether a floor or a switch may be called this. */
  public static boolean isName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Throws {@link IllegalArgumentException} if no site may be called this. */
  public static String path(String site, String floor) {
    if (site.isEmpty()) {
      return floor;
    } else if (!isName(site) || site.contains("/")) {
      throw new IllegalArgumentException("a site's name has 1 to 64 characters, and no slash");
    }
    return "/" + site + "/" + floor;
  }

  public static String site(String path) {
    int end = siteEnd(path);
    return end == 0 ? "" : path.substring(1, end - 1);
  }

  /** The floor's name within its site. */
  public static String name(String path) {
    return path.substring(siteEnd(path));
  }

  /** As people write it: {@code north/3}. */
  public static String label(String path) {
    return siteEnd(path) == 0 ? path : path.substring(1);
  }

  public static boolean sameSite(String path, String other) {
    int end = siteEnd(path);
    return end == siteEnd(other) && path.regionMatches(0, other, 0, end);
  }

  /** 0 for the same floor, 1 for another in the same site, and 2 for one in another site. */
  public static int distance(String path, String other) {
    return path.equals(other) ? 0 : sameSite(path, other) ? 1 : 2;
  }

  /** The path of the floor's whole site, such as {@code /north/}. */
  public static String sitePath(String path) {
    return path.substring(0, siteEnd(path));
  }

  /** Whether a floor is at this place, which is the path of a floor or of a site. */
  public static boolean contains(String place, String floor) {
    return siteEnd(place) == place.length() ? sameSite(place, floor) : place.equals(floor);
  }

  /** Whether bytes between two floors cross this place's link. */
  public static boolean separates(String place, String floor, String other) {
    return contains(place, floor) != contains(place, other);
  }

  private static int siteEnd(String path) {
    return path.startsWith("/") ? path.indexOf('/', 2) + 1 : 0;
  }
}
