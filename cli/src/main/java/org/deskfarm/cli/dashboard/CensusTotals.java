package org.deskfarm.cli.dashboard;

import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.CensusPage;
import org.deskfarm.format.wire.Margin;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Stratum;

/** How close the stored files are to loss: the sum of the leader's pages. */
record CensusTotals(
    Map<Margin, Long> chunks,
    Map<Margin, Long> bytes,
    Map<String, Long> soleHolders,
    Map<String, Long> awaitedHolders,
    AtomicLong unprotected,
    AtomicLong inOneSite) {

  static CensusTotals take(Requests requests) throws IOException, InterruptedException {
    var census =
        new CensusTotals(
            zeros(), zeros(), new HashMap<>(), new HashMap<>(), new AtomicLong(), new AtomicLong());
    int from = 0;
    do {
      var request = Request.newBuilder().setStore(StoreRequest.newBuilder().setCensus(from));
      CensusPage page = requests.ask(request).getStore().getCensus();
      census.add(page);
      from = page.getNext();
    } while (from != 0);
    return census;
  }

  private void add(CensusPage page) {
    unprotected.addAndGet(page.getUnprotected());
    inOneSite.addAndGet(page.getInOneSite());
    for (Stratum stratum : page.getStrataList()) {
      chunks.merge(stratum.getMargin(), stratum.getChunks(), Long::sum);
      bytes.merge(stratum.getMargin(), stratum.getBytes(), Long::sum);
    }
    page.getSoleHoldersMap().forEach((peer, count) -> soleHolders.merge(peer, count, Long::sum));
    page.getAwaitedHoldersMap()
        .forEach((peer, count) -> awaitedHolders.merge(peer, count, Long::sum));
  }

  static Map<Margin, Long> zeros() {
    Map<Margin, Long> zeros = new EnumMap<>(Margin.class);
    for (Margin margin : Margin.values()) {
      zeros.put(margin, 0L);
    }
    zeros.remove(Margin.UNRECOGNIZED);
    return zeros;
  }
}
