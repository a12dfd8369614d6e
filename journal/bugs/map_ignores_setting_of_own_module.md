# `farm.map` ignored a setting of the analyst's own module

**Found by** a model, as tester of the clients and connectors. `model.RATE = rate; return model.reserve()` gave one value for every rate.

**Cause.** cloudpickle gives a module that it sends by value one dict, and that module's functions another.

**Fix.** Each set of globals travels as one module, whose dict all its functions get.

**Test.** `FreshTasksIT.aModulesFunctionsSeeWhatIsSetOnIt`.

**Cost.** It rests on the shape of cloudpickle's reduction of a function, which is not public.

**Wrong turns.** Shipping the source and importing it would run the module's top level on each PC, and lose what was set on it since.
