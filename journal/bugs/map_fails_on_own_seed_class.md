# `map` failed on a seed of the caller's own class

**Found by** a model, as fixer, while it wrote [another test](seed_list_makes_map_quadratic.md).

**How it showed.** A function that referred to an instance of the script's own subclass of `SeedSequence` failed its job with `PicklingError`. The same code watches subclasses of `random.Random`.

**Cause.** A task pickles the seeds and generators that it watches, to see whether they change. Plain `pickle` writes a class by its name, and the caller's classes travel by value.

**Fix.** The pickles are only compared within one process, so classes and functions are written by their identity. `cloudpickle` was not used: it would take in a class's variables and globals, whose changes are no draws.

**Test.** `test_seeds_and_generators_may_be_of_your_own_classes` failed with that error without the fix. It also requires that draws from such objects are still refused.

**Cost.** None measured.
