# Any shipped file lifted the check of headers

**Found by** a model, as tester of scripts and their input.

**How it showed.** `cut` read swapped columns unchecked, because an unrelated script in the team's folder named `stream_csv_header`.

**Cause.** All shipped files were searched for that name.

**Fix.** Only the mapper's command and the files that it names are. `-D stream.csv.headers.differ=true` settles any other case, and the refusal says so.

**Test.** `StreamingContractTest.onlyTheMappersOwnScriptOrAnOptionLetsHeadersDiffer`.

**Cost.** A mapper that reads the variable in a library needs the option, if its files' headers differ.

**Left.** A mere mention in the mapper's own script still lifts the check. Requiring the option always would break the manual's R example as users have it.
