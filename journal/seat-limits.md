# Stalls of the seats that stay

Four stalls that the journal had noted were looked at again. None was changed, and none loses anything. This is from reading, not from new runs.

| Stall | Why it stays |
|---|---|
| A floor that has most of the seats goes dark | One of two floors must have the majority. The other can't tell a dark floor from a cut link, so carrying on would risk two leaders. Seats [now spread within seconds](bugs/new_cluster_seats_on_one_floor.md) |
| PCs go between the fresh answer and the commit of a change of members | A change counts once it is in a log, so it can't be taken back by a minority. The office waits for a majority of the new members, as it would have a moment later |
| An answer of over 256 MB is dropped | Listings and opened files come in pages, and requests are weighed or sent in parts. No way to such a message is known |
| Most members' clocks are wrong, or every address changes with no name or broadcast to go by | The office then has nothing true to go by. Only dates depend on clocks, and `--peer` or a DNS name gives an address |

Logs that are set aside are also left to pile up, one for each recovery or lost branch. Each may be the only trace of an acknowledged change, which only a person can judge. They are on PCs that
may hold a seat, and so hold the same keys anyway; joining again as a PC that may not deletes them.
