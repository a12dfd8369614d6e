# One request must not end every leader

## The problem

Any exception on the leader's thread ended the process. A client repeats its request to the next leader, and a logged job needs no client, so one fault took two of three seats and the office stopped. Such faults had been mended one at a time. Models testing 0.4.0 then found seven more: three exceptions, and four small inputs whose product filled the heap or held the thread.

## The design

**A step that changes nothing fails only its own request or job.** `StepGuard` runs requests, reads, decisions, held requests, a put's draft, a waiting job's start and the cut of a query. It turns an exception into a refusal of the reason INTERNAL. INVALID would not do, because released gateways show that as an empty listing.

Three things still end the process: `DamagedState`, a fault in `apply`, and a fault in scheduling or repair, which includes the feed of map outputs. There the state is in doubt, and a new leader is the cure. The notices of `rm` and `unshare` are made within `apply`, so they are not guarded either.

**The guard may hide nothing from tests.** It tells `Loop.survive`, which throws in every loop but the real one. The real one logs a line, and the test clusters fail if a peer's log has it.

**Work is charged before it is done.** `WorkBudget` counts steps and bytes. It is a scoped value, so the charges sit in the few places that all such work passes through: `Paths`, `NamePattern`, `Selection`, `FileList.Builder` and `SelectText`. They do nothing in `apply` or in a client. The budget grows with the catalogue and shrinks with the seats' free memory.

**A query's stages are weighed as jobs are.** Starting one is a record, which no budget can stop, so `Rescans` bounds its list first. At most 32 run at once.

## Options

| Option | Why not |
|---|---|
| Catch `OutOfMemoryError` | Any thread may meet the full heap, and the collector stalls the leader first |
| Cut plans on another thread | It shares the heap, and `core` owns no thread |
| A limit on each field of a request | The faults were products of two lawful fields |
| Pass a budget as an argument | Every relation and selection would carry it, and a new caller could forget it |
| One running total of bytes | It counts garbage. A submit lists its files several times over, and would be refused for what it no longer holds. So a list is checked by its own size, and only text is totalled |
| A limit in seconds | The simulator's runs would differ, and a loaded PC would refuse sound work |

## Calibration

- Every query that `LocalChain` runs, with TPC-DS, is cut under the least budget, that of a full seat.
- A pattern that matches a million files opens, and a query may scan them four times in one stage.
- Naming a folder of 5,000 files 200 times passes, and 20,000 times is refused.

## Wrong guesses

- Empty folders with long paths were charged twice, in `Paths.join` and again as they were listed. `LargePutsTest` refused 9,000 of them, and caught it.
- The first random trial made 600 requests of one office, and passed while the accented pattern's fault was still in the code. It now makes 200 of each of more offices, so that fewer come after the awkward names have been removed. With the budget taken out, it fills its heap. It is a net for the next fault, and no proof that there is none.

## Left open

The budget covers only the loops that charge it. A new loop over a product needs its own charge, unless it goes through one of those places.
