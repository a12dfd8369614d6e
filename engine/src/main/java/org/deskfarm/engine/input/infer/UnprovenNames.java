package org.deskfarm.engine.input.infer;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowSplitter;

/**
 * The names of a header that nothing showed to be one. If one comes back as a value of its own
 * column, however far down, the first row looks like data.
 */
final class UnprovenNames {
  private final Header header;
  private final List<Text> names;
  private final int[] places;
  private final Text value = new Text();

  UnprovenNames(Header header) {
    this.header = header;
    names = header.names().stream().map(Text::of).toList();
    // Any long list of words has "word" in it, so a name in lower case proves nothing.
    places = IntStream.range(0, names.size()).filter(place -> hasCapital(place)).toArray();
  }

  private boolean hasCapital(int place) {
    String name = header.names().get(place);
    return !name.equals(name.toLowerCase(Locale.ROOT));
  }

  boolean needWatching() {
    return places.length > 0;
  }

  void check(RowSplitter row) {
    for (int place : places) {
      if (place < row.fields() && row.value(place, value).equals(names.get(place))) {
        throw new BadRecordException(
            "the row has %s too, so the first row, %s, looks like data, not a header; %s"
                .formatted(
                    BadRecordException.quote(header.names().get(place)),
                    header.shown(),
                    HeaderCheck.NO_HEADER));
      }
    }
  }
}
