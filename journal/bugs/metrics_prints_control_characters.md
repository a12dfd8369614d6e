# `metrics` printed a job's name raw

**Found by** a model, as tester of the clients.

**How it showed.** An escape sequence in one user's `--name` reached the administrator's terminal.

**Cause.** Prometheus's format escapes only quotes, backslashes and line feeds.

**Fix.** Jobs' and floors' names are escaped as elsewhere.

**Test.** `OtherUsersIT.aJobsNameCannotSteerTheTerminalThroughTheMetrics`.

**Cost.** None.

**On the way.** The first try escaped line feeds too, which `ServerTest` caught.
