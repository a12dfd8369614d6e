# `--files link/../rates.csv` shipped another file

**Found by** a model, as tester of jobs and clients.

**How it showed.** A script in a linked folder named its table as `$(dirname "$0")/../rates.csv`. The job got the file of that name beside the link, and committed with old rates.

**Cause.** `Path.normalize` drops `link/..` as text, where the operating system follows the link first.

**Fix.** The path goes to the operating system as typed. Two twins went the same way: the folder that `--report` makes, and the check that the administrator's folder is outside the peer's, which a link got past.

**Test.** `ShippingTest`. The twins have no test.

**Cost.** None.
