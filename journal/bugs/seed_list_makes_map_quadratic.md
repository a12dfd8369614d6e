# A list of seeds made `map` quadratic

**Found by** a model, as tester of the clients.

**How it showed.** A function that looked up `seeds[item]` in a list of 2,000 ran many times slower than under 0.4.0.

**Cause.** [The check for shared seeds](items_sharing_seed_repeat_draws.md) pickled every seed after every item.

**Fix.** It does so after a share's last item. The client only ever asked which shares had changed a seed.

**Test.** `test_a_list_of_seeds_is_not_looked_through_after_every_item` counted 50 checks without the fix, and now 2. It also requires that a change in the middle of a share is caught.

**Cost.** A seed that a later item of the same share puts back exactly as it was counts as unchanged.

The test's first draft counted with a subclass of `SeedSequence`, and so showed [another bug](map_fails_on_own_seed_class.md).
