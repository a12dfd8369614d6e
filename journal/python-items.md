# What a Python item is given, and what it gives back

**Problem.** Testers found over 20 faults in the Python package, of which most were silent wrong answers. They had two causes.
The interpreter guessed what items could share, [by their code](simulations.md). And values were converted by cloudpickle, pickle and Arrow with nobody checking what came out.

**The invariants.** An item gives what it gives in a new process that runs the same script. Another process reads stored values as equal, or the call raised.
`test_references.py` checks both against real processes. Its seeds deal 13 traits of a model between a script and its modules, and nest 17 kinds of result, which are read with the same classes, with changed ones and with none.

## A process for each item

| Option | Verdict |
|---|---|
| Watch more: what calls return, open files, threads | Each tester had found one more way round the watch. Shared memory and temporary folders would be next |
| A new interpreter for each item | Exact, but the imports took 260 s where the work took 40 |
| **A fork for each item, after importing only listed packages** | Chosen |

The interpreter unpickles the call ahead only if that imports nothing unlisted and runs no `__setstate__` or the like of the user's. Otherwise each fork does.
The first plan was never to unpickle ahead. But numba would then compile for every item.

**Cost.** Not timed again, as the machine was crowded. The earlier figures were 76 ms for a 34 ms item in a fork, so quick items should take about 2.2 times as long as in local processes, where they took 1.2.
An unlisted package is imported once for each item, and was twice for each slot: 30 times for 2 in the test. If the call refers to one, it is also unpickled, and numba compiles, for each item.
A function that names `environ` or `sys.path` still gets none of its own imports ahead.

## Own modules

| Option | Verdict |
|---|---|
| Ship the source, import it on the PC, and set the client's variables over it | A module that reads a file of the analyst's as it is imported works in 0.6.0, and would fail. The classes of a script or notebook would still need another way |
| Always send all of a module's variables | After `from model import premium`, one lock or large frame in the module would fail a call that works |
| **Send values, build classes exactly, and send more when the code asks** | Chosen |

Classes keep their order, slots and repeated attributes, and the user's hooks don't run again. Code that names `__subclasses__` gets the subclasses, and code that names `globals` gets all its module's variables.
Source travels only for a module that the client hasn't imported: importing it there for the item would have been the bug of shared imports over again.

Arrays that overlap are sent as one span of memory. Sending each view's base would have sent a whole table for one row.
pandas' arrays are left apart, since pandas shares memory between frames that must not see each other's writes.
A call with overlapping arrays, or that asks for subclasses, is pickled again on the client.

**Still apart:** views of arrays of objects, masked arrays and a dict's views. `PythonIT` has these as a known bug. A recursive numba function of an own module fails, as it did in 0.6.0, probably since numba looks for that module by name.

## Results

An object goes as its built-in value and its attributes, by name. The result also has the class's shape, from which a reader makes a stand-in, or sees that its own class of that name has changed.
A class that pickles itself still does. A result that is to be stored is first read back on the PC, with its classes and without, so it is decoded up to twice more.

A run's results end in 16 bytes of its own. Asking which job made the output, as a stored table's `Run` does, leaves a moment between the question and the reading.
