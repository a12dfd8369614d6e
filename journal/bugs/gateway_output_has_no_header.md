# Readers lost an output's first row through the gateway

**Found by** a model, as tester.

**How it showed.** pandas, polars, pyarrow and R gave 79 of 80 rows.

**Cause.** Parts have no header, and there was nothing else to read.

**Fix.** [A key for the whole table](../gateway-tables.md). The gateway names it when a part is read.

**Test.** `GatewayReadersIT.everyClientGetsAnOutputWithItsHeaderAndAllItsRows`

**Cost.** A reader of a part must still give the names, as the manual has always said.
