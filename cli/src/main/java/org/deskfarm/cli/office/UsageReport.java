package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.store.state.Quotas;
import org.deskfarm.format.wire.UserUsage;

/** What {@code df --by-user} prints. */
final class UsageReport {
  private UsageReport() {}

  static JsonElement json(UserUsage user) {
    var json = new JsonObject();
    json.addProperty("user", user.getQuota().getUser());
    json.addProperty("used_bytes", total(user));
    json.addProperty("file_bytes", user.getFiles());
    json.addProperty("trash_bytes", user.getTrash());
    json.addProperty("snapshot_bytes", user.getSnapshots());
    json.addProperty("temporary_bytes", user.getTemporary());
    json.addProperty("quota_bytes", isLimited(user) ? user.getQuota().getBytes() : null);
    json.addProperty("packed_bytes", user.getPacked());
    json.addProperty(
        "default_packed_quota_bytes", user.hasPackedLimit() ? user.getPackedLimit() : null);
    return json;
  }

  static TextTable table(List<UserUsage> users) {
    var table = new TextTable("lrrrrrrl");
    table.row("USER", "FILES", "TRASH", "SNAPSHOTS", "TEMPORARY", "USED", "PACKED", "QUOTA");
    for (UserUsage user :
        users.stream().sorted(Comparator.comparingLong(UsageReport::total).reversed()).toList()) {
      table.row(
          user.getQuota().getUser(),
          Units.bytes(user.getFiles()),
          Units.bytes(user.getTrash()),
          Units.bytes(user.getSnapshots()),
          Units.bytes(user.getTemporary()),
          Units.bytes(total(user)),
          Units.bytes(user.getPacked()),
          quota(user));
    }
    return table;
  }

  private static String quota(UserUsage user) {
    if (user.hasPackedLimit()) {
      return "default: " + Units.bytes(user.getPackedLimit()) + " packed";
    }
    return isLimited(user) ? Units.bytes(user.getQuota().getBytes()) : "none";
  }

  private static boolean isLimited(UserUsage user) {
    return user.getQuota().hasBytes() && user.getQuota().getBytes() != Quotas.NO_LIMIT;
  }

  private static long total(UserUsage user) {
    return user.getFiles() + user.getTrash() + user.getSnapshots() + user.getTemporary();
  }
}
