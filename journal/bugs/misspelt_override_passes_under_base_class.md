# A misspelt override passed under a base class

**Found by** a model, as tester of the Java API and Streaming. `setup()` was accepted and never called, where a base
class had `setUp()`.

**Cause.** Look-alikes were sought only if no class overrode the hook.

**Fix.** They are sought in the classes below the last that does.

**Test.** `JobInspectorTest.explainsWhatIsWrong`. It failed on the old code.

**Cost.** None.

The first fix passed its test and not the tester's script, whose base class isn't public. The compiler repeats such a
class's public methods in the subclass. That looked like an override, and also like a call of a misspelt method in the
base class. Such methods now count as neither.
