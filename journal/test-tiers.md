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
