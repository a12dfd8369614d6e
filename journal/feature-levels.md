# Feature levels

Release 0.4.0 replaced these with [one release at a time](one-release.md).

4,000 PCs can't all be stopped for an upgrade, and 0.1.0 had one protocol number that had to be equal everywhere.

Each release now states a range of levels, and the log holds the level in force. A release that adds a record, a message or a stored format that the
last would misread raises `Releases.HIGHEST_LEVEL`, and uses the new thing only from that level on. The rules that protect the older side must be
in the older release, so they are all in this one: whom to let in, refusing a request that needs more, and stopping a seat that meets a level that it doesn't know.

| Question | Choice | Rejected |
|---|---|---|
| Who raises it | The leader, when every member knows the next | A command. It leaves more time to go back, but is a step to forget, and the release after would then be refused |
| A PC that is away | It is waited for until it is lost, after three days | Counting only those present: at night that would shut out every laptop |
| A newer client | Its request names the level that it needs | Nothing: protobuf would drop an unknown option such as `--after` without a word |

## How it was tried

No second level exists, so the next release is a stand-in: today's code with one more level. That tests the rules, and says nothing of whether a future change obeys them.

- In a third of the simulator's seeds, PCs install it as they restart, or go back, under all other faults. The level may not rise early, and must rise in the end.
- Once, by hand, four real peers were restarted in turn on such a jar while two jobs ran. The level stayed at 1 until the last, and was 2 within 12 s
  of it. Neither job failed. A peer that then went back was refused, and told to upgrade.

## In detail

### When the level rises

The cluster logs a **feature level**, and uses nothing newer. The leader raises it once every PC that is present or away has a release that knows
the next; `status` counts the PCs of each release meanwhile. Until then any PC can go back to the old release. A PC that is lost or revoked
isn't waited for. One whose release doesn't know the cluster's level is refused, with a message that says what to install, and so is a newer
client's request that needs a higher one. No release has a second level yet, so only [a stand-in](feature-levels.md) for the next one has been tried.
