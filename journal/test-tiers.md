# Tiers of tests

## The problem

CI took 26 minutes on 32 cores, most of them idle. Maven ran the modules in turn, and the clusters last. One test after a one-line edit in `core` cost 26 CPU seconds,
since Maven compiles the whole module again. There was no quick suite.

## Options

| Option | Verdict |
|---|---|
| `mvn -T`, with tags | Not built. A module's tests still wait for those of every module below it, so the clusters start last |
| Several Maven processes at once | Not built. They would share `target` folders |
| Gradle, or Maven's daemon | Not tried. Users would need another tool |
| **Maven builds, and `tools/test` starts JUnit's own launcher** | Chosen. One mechanism serves all three tiers, and `mvn verify` still works |

`tools/test` compiles the edited files and those that name them. One test then takes 3.8 s and 7.6 CPU seconds. Any other change, such as a deleted file or a `.proto`, goes to Maven.
Unit tests run four classes to a JVM, beside one cluster for each five cores.

## What we got wrong

- We meant to play the seeds on all cores. But a cluster's tasks have the lowest priority, and get only idle cores: on a saturated machine `WorkersTest` took 299 s. So the seeds take a quarter of the cores.
- `-DskipTests` doesn't skip Failsafe's tests, so the first version ran the clusters twice. It needs `-DskipITs` too.
- The search for stale classes is by name, not by the compiler's graph. It can't miss an inlined constant of an edited class, but can miss one that is derived from it in a second class. `--all` always builds afresh.

## From 14 minutes to 21

Maven's build, with Error Prone in every module, came to take 288 s before any test began. The clusters then took about 5,300 s in six lanes, ordered by the size of their sources, so `KeptStateIT` (351 s) began late.

| Option | Verdict |
|---|---|
| **Build without the checks, and run them on a copy, in a unit test's lane** | Chosen. At the lowest priority they took 493 s on a busy machine, and the tests began after about 75 s |
| **Begin with the classes that are known to be long** | Chosen. Not timed by itself |
| More clusters at once | Not tried. Tests of real processes fail when they are starved. `time` shows 14 cores busy, but misses the peers, which outlive their parents |

Six lanes need almost 15 minutes for the clusters alone, so the whole run still misses that target.
At `572fbc7e`, with three more lanes once the unit tests have all begun, a fresh machine took 953 s: 69 for installing and the scripts' checks, 123 for building and packaging, and 761 for 5,238 tests.
Checking the scripts beside the tests would save about 30 s, which is too little, and their failures would come last. It was not built.

## Two failures by chance

- `SkippingIT` once read 0.41% of a table, where it allows 0.3%. We suspected Bloom filters, or a backup attempt. But the table has no filter, and the share is fixed before any task runs.
  DuckDB's `COPY ... PARTITION_BY` had written the input, and in 3 of 8 trials it interleaved two threads' rows. A chunk with rows of both has a wide range, and is rightly read. The test now writes sorted files, and keeps its bounds.
- `SwitchIT` could not delete its folder. A peer ends when its caretaker is killed, but first gives notice, as it should. `LeftoverProcesses` now ends what any test started in its folder before that is deleted.

## Failures under load

Beside other work, at a load of 100 to 230 on 32 cores, more tests failed. Each had a cause that a quiet machine only makes rare.

| Failed | Cause | Mended by |
|---|---|---|
| `WorkersTest`, `PolicyIT` | Probably starvation. Linux shares cores between sessions first. Local peers each have one, but these tests' workers, at the lowest priority, were in the runner's, with every simulator | A session for each test's JVM. Both then passed at a load of 220, in one run |
| Everything, for want of memory | The seeds' JVM grew to its default of 30 GB, with 1 to 5 GB in use. Three ran at once | 8 GB, and four collecting threads |
| `TagsTest`, three times | It ruled out a quadratic walk by 30 s on the clock | 30 s of its own thread's processor time |
| `OrdersTest` | Probably a slow put that turned to the spare peer, which the test took to be empty. A dozen tests assumed the same | Their set-up offers no spare |
| `SeatFaultsIT` | The product: a client that had the address of the leader's clone never tried another | [A fix](bugs/leaders_clone_holds_client.md) |
| `KeptStateIT` | A cluster of an interrupted run was still alive, and the archives have fixed ports and keys | Not mended. Two runs of it on one machine collide |

Reading found three more. A task that timed its own stop missed one that came between two readings of the clock, and never ended. Two tests could be given the same free port.
And a whole page of the manual ran under one command's limit. We suspected random keys in the Bloom filters again, but they have none.

`ControlTest` once took over 30 s to pass 100 MB, at a load of 200, and is unchanged. So is `OwnerIT`, whose 2 s are the product's promise.

After these changes, the 41 unit classes that sleep, wait or have a time limit passed on eight cores, with about ten runnable threads to a core at the start. So did 21 of them four times more, with `OrdersTest` among them.
Five runs rule out only a common failure.

`AwkwardFilesIT` failed at a load of about 300, where its other cases took four to nine times as long as in CI. Its put of 2,800 files, each with 100 kB of column names, was 64% done when a command's 180 s were up.
In CI that case takes 48 s. The put was not profiled, and neither it nor the test was changed.

## Causes that were found later

These ran on four cores.

- **`WorkersTest`** was starved. Beside 28 busy loops in its own session, one case passed its limit of 120 s. With the loops in another session, as the runner now has it, the case took 14 s.
- **`ControlTest`** needs the processor. Its case of 100 MB took 2.6 s, and 30 s beside those loops. By reading, the decoder grows its buffer 4 MB at a time, and copies it each time.
- **`JobFaultsIT`** once saw a job commit whose input's five holders were all stopped. With a pause of 1 to 4 s between its last two signals, 7 of 10 runs did so, each with the right output.
  In four of them repair had rescued the last copy. In the other three no new copy was seen, which was a surprise: a task may read a neighbour's copy straight from its folder while that peer still counts as present.
  The test now stops both with one `kill`, and submits once they count as away. It asserts the same.
