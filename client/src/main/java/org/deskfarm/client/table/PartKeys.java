package org.deskfarm.client.table;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TypedColumn;

/** What the hashes of a table's parts tell of the keys that one query asks for. */
final class PartKeys {
  private final TableSchema table;

  /** A query asks each of many parts about the same few keys. */
  private final Map<Map.Entry<String, TypedColumn>, OptionalLong> hashes = new HashMap<>();

  PartKeys(TableSchema table) {
    this.table = table;
  }

  static TablePart of(TableSchema.TableFile file) {
    return file.file().getManifest().getTable().getPart();
  }

  /** Empty unless the file is clustered by the column at this place of its own. */
  OptionalLong hash(TableSchema.TableFile file, int place, String key) {
    TablePart part = of(file);
    if (!part.hasKey() || part.getKey() != place) {
      return OptionalLong.empty();
    }
    TypedColumn own = file.own().getColumns(place);
    return own.getType() != table.fields().get(file.fields().get(place)).column().getType()
        ? OptionalLong.empty()
        : hashes.computeIfAbsent(Map.entry(key, own), _ -> ClusterHashes.of(key, own));
  }

  /** As {@link FileFacts#filter}, for all of a file. */
  BiPredicate<Integer, String> inFile(TableSchema.TableFile file) {
    return between(file, of(file).getLeastHash(), of(file).getGreatestHash());
  }

  BiPredicate<Integer, String> inChunk(TableSchema.TableFile file, int chunk) {
    return between(file, of(file).getFirstHashes(chunk), ClusterHashes.greatestIn(of(file), chunk));
  }

  private BiPredicate<Integer, String> between(
      TableSchema.TableFile file, long least, long greatest) {
    return (place, key) -> {
      long hash = hash(file, place, key).orElse(least);
      return hash >= least && hash <= greatest;
    };
  }
}
