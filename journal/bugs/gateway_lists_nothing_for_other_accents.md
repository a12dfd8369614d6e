# The gateway listed nothing if accents were composed another way

**Found by** a model, as tester of the clients.

**How it showed.** A prefix with `e` and a combining accent gave an empty listing of a folder that was stored with `é`.

**Cause.** The leader found the folder, and answered with its stored spelling. The gateway kept only paths that began as asked.

**Fix.** Answers are given the spelling that was asked for.

**Test.** `GatewayReadersIT.accentsMayBeComposedEitherWay`, which failed before.

**Cost.** None. A prefix that stops within a name is still compared as bytes, and a bucket keeps each spelling's version apart.
