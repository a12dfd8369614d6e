# pandas took a part's first row for its header

**How it showed.** Through the gateway, three parts with 80 rows gave 77, unless the reader was given the names.

**Cause.** Only the store knows an output's names, and a reader's requests don't show whether it has them too.

**Fix.** The libraries of tables are refused such a file, and told of the table's key and of `--bare-parts`. [Four gentler ways](../gateway-tables.md) failed first.

**Test.** `GatewayReadersIT.noLibraryTakesAFirstRowForTheHeader`

**Cost.** A program that reads parts with the names given needs the option.
