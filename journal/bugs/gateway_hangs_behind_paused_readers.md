# Ten paused readers stopped the gateway

**Found by** a model, as tester of the clients.

**How it showed.** The eleventh GET of a large part was never answered, nor was any other.

**Cause.** A reader held its share of memory for a whole chunk while it was blocked on its socket.

**Fix.** A reader copies 64 KB at a time from a chunk on loan. One who finds no room takes back the loans that are over half a second old, and their readers fetch the chunk again when they go on. A read-ahead that failed is also tried again now.

**Test.** `GatewayReadersIT.readersThatPauseHoldNobodyElseUp`.

**Cost.** One more copy of the bytes. More than nine slow readers of large chunks may each fetch a chunk several times.

**On the way.** Giving the chunk up after every slice was not tried: 32 busy readers would overflow the cache, and fetch 22 MB for each slice.
