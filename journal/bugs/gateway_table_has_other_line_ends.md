# The gateway's table had other line ends than `get --table`

**Found by** a model, as tester of the clients.

**How it showed.** After `--reducer cat` over CSV, `.tables` gave CRLF and `cat --table` LF.

**Cause.** To serve ranges without reading the output first, each line's last tab was sent as a CR.

**Fix.** Such an output is written to a temporary file first, as other tables are.

**Test.** `GatewayReadersIT.aPlainOutputIsATableInAnyRangeWithoutBeingReadFirst`, which asserted the CRLF, and now compares the two.

**Cost.** The first request for such an output waits while all of it is read.
