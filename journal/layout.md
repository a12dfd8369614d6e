# Packages that say where code runs

## The problem

`core` had 260 files in three flat folders: `seats`, `store` and `jobs`. Nothing showed the most important fact about a class: whether it runs
on every seat, where any difference splits the cluster, or only on the leader. A list in `jobs/package-info` tried to, and was wrong: it left out
`StateWriter` and `JobHistories`, which run inside `apply`. And the replicated `Catalogue` had a field that held the leader's `MemoryLimit`.

## Options

| Option | For | Against |
|---|---|---|
| An annotation, `@Replicated` | No file moves | Still 107 files in a folder; a new class is unmarked by default |
| Maven modules | The compiler enforces the order | Twenty more modules, each built in turn |
| **Packages, in an order that a test holds** | The path says where a class runs | Members that were private to a package become public |

Only the last was built.

## How

A throwaway program used the compiler's own symbols to move the classes, and made a member public only if something now outside its package used it.
That came to about 1,100 classes and members, of which 124 were for tests alone. It is the price of the split. `ArchitectureTest` takes back a part of it:
nothing outside the `state` packages may set one of their fields. It can't stop a call of a method that changes them. For that there is still
the simulator, which compares the seats' digests.

Reading names as text had found nine references that pointed the wrong way. The compiler found 18 pairs of classes, since it also saw `node`, `roster` and `access`.

| Reference | Cure |
|---|---|
| `Catalogue` to `MemoryLimit` | `Admission` is handed a `JobMemoryLimit` |
| `JobTable` and `FailureClassifier` to `Retries` | A refusal's wording and a constant moved to their users |
| Repair to `TagCourier` | `TagReader` lies in `store.repair`, and `Member` sends the order |
| The rest | The class was in the wrong folder. `TaskMemory`, `Timing` and `Releases` are shared by both ends, so they went to `env` |

A wrong guess: that `Reconciler` and `DecommissionCheck` belong in `store.leader`. `Repairer`, `Trimmer` and `Evictor` use them.

`access` and `quarantine` were split in the same way, though they are small, so that the rule has no exception.

Seeds 1 to 40 gave the fingerprint `f6ed446959ec91b6` before and after. [The renames](names.md) were part of the same step.

## Left alone

`lab` is still in every desktop's jar, and `net` still depends on the whole of `core`, though it uses only `env`, `quorum.log` and `quorum.client`.
