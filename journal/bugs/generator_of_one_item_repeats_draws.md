# A generator that one item held too gave every task the same draws

**Found by** a model, as tester of the clients.

**How it showed.** A function drew from a base model's generator, and that model was also the first of six items. All six drew one number, with no error. Release 0.4.0 refused it.

**Cause.** [An earlier fix](map_refuses_items_own_generators.md) stopped watching any generator or seed that just one share held, although every task could reach it through the function.

**Fix.** Such a one is watched as seeds are: each share reports whether it changed it, and the call fails if two did.

**Test.** `test_nor_if_an_item_holds_the_functions_generator_too`, which failed before.

**Cost.** If the function refers to the items' generators, each share pickles them all once more.
