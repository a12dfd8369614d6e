# Items that shared a seed drew the same numbers

**Found by** a model, as tester of the clients.

**How it showed.** Eight items held one `SeedSequence`, and spawned the same child from it. Meanwhile `seeds[item].spawn(2)`, which is sound, was refused.

**Cause.** [The first fix](shared_seed_sequence_repeats_draws.md) watched only the seeds that the function refers to, and refused any change of one.

**Fix.** A seed that several shares hold is watched too. Each share's last result says which seeds the share changed, and the call fails if two shares changed the same one.

**Test.** `test_items_may_share_a_seed_only_to_read_it` and `test_each_item_may_spawn_from_its_own_seed_in_a_list`, which failed before.

**Cost.** If numpy is loaded, the items are pickled once more. The refusal comes when the call has run. In `map_batches` any change is still refused.
