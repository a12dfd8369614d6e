# Who signs certificates, and how a revocation travels

The first design had one authority key, certificates of 20 years, and no revocation. An office needs PCs that join with one command, certificates that renew unattended, and a stolen laptop shut out everywhere, with no server to do any of it. These choices were reasoned, and only the chosen ones were built.

## Who signs

| Option | Why not, or why |
|---|---|
| The authority, on an administrator's PC | Joining and renewing would wait for that PC. |
| The authority, in the catalogue | It also opens the sealed copies, and a seat's disk would make administrators for ever. |
| A signing key inside each token | A token could then admit any number of PCs under any names, and nothing could renew. |
| **An issuer in the catalogue, certified by an offline authority** | Chosen. A seat's disk already has every file's key, so the issuer adds little to that theft. Handshakes insist that the authority itself signed an administrator. |

A renewal certifies the key that was registered, and takes no key from the caller. So it changes nothing in the log, and is of no use to a thief who lacks the key.

## The token

A short token (a hash and a secret) needs a listener that talks to strangers, and a second way to find the leader. Ours is a whole profile with the role `GUEST`, so joining uses the ordinary handshake, directory and retries, and TLS enforces the expiry. The price is length: 1,132 characters with one peer's address. The other price was a new role in code that had said "not a peer" for "a user". One check at the leader's door now confines it.

## Revocation

Sending the list with the leader's orders would miss clients, and peers with no session. So the issuer signs it, and any two processes compare versions when they connect. The version is the sum of the entries' admission times. A counter would let two leaders give one number to different lists; a sum always rises when a list bars more.

An entry bars a name's certificates up to a time, and not the name, because a re-imaged PC comes back under its old host name.

## Who may lead

Any peer's word on who leads was believed, so a laptop's key could claim a new epoch.

| Option | Why not, or why |
|---|---|
| A signed chain of seat lists | A PC back from a month away must fetch and check every link, and a recovery breaks the chain. A desktop could still just wait for a seat. |
| The issuer signs each term | Every former seat has had the issuer's key. |
| **The certificate says that a peer may hold no seat** | Chosen. One filter where frames are decoded covers peers, clients and recovery, and no decision changes. |

With the filter switched off, the test's one false message stopped the four-peer cluster. The price is that a laptop's memory of the newest commit no longer holds back seats that were restored from old disks. It still refuses such a leader itself.

## Founding

A setting that says "found if your disk is empty" begins a second history when the data is wiped and the settings are restored. So `cluster init` runs the peer itself until the first commit, and `peer run` never founds.

## What went wrong

The first revocation stopped the whole cluster, with nothing in any log. Connections were closed with Netty's `ChannelGroup.close(matcher)`, and a group made with `stayClosed` treats that as closing the group: every later connection was shut as it was made. We first blamed a flush during the TLS handshake, which was innocent.

Draining the founder then locked the administrator out of a healthy cluster. Their profile named only the founder, and a client learned of other seats only when the leader that it remembered stopped leading. The local cluster had hidden this, since its profile lists every peer. Now each command asks for the seats as it connects.

## In detail

### One PC joining

1. `peer join` makes a key on the PC, and connects with a token, which is good for nothing else.
2. `Authorizer` has the leader log the admission in the `PrincipalRegistry`, and certify the key with the
   [issuer's](../docs/security.md#keys).
3. `peer run` opens a session. A desktop may later be invited to [a seat](../docs/coordinator.md).

### How each claim of security is tested

Each claim is tested on a cluster of real processes by `SecurityIT`, unless another test is named.

| Claim | How it is tested |
|---|---|
| No credentials, or another cluster's, get nothing | A stranger's profile; plain text on the port (`ControlTest`); forged and expired certificates (`CallersTest`) |
| Revoked credentials get nothing | An analyst's open data connections close, and every peer refuses new ones, even a peer that was off at the time. A revoked peer exits. |
| A token only enrols | It can't ask for status, files or objects, or take a peer's name. Expired and cancelled tokens are refused, and used-up ones (`PackageIT`). |
| A peer's credentials can't list, read, delete, submit or administer | The commands, with a profile made from a peer's key |
| An analyst can't change another's files or jobs, or administer | 13 commands, each refused |
| A laptop holds no seat | It gets none after editing its own settings |
| A laptop's key can't [pose as the leader](../docs/security.md#who-is-believed) | It claims a new epoch to every peer and to a client, and gets no session and no request |
| A disk with no seat reveals no records | A laptop's folder is searched for 200,000 incompressible records and a logged word: while a map is held with a sorted run on that disk, and until the job has ended. `job logs` must show that the laptop logged the word. |
| A confined job can't open its peer's key, settings, seat or memory, or truncate a copy | A script tries each (`LandlockTest` too) |
| A PC that can't confine jobs, or only claims to, runs none | `ConfinementTest`; and once, outside the tests, under Wine and with Landlock's calls refused |
| The issuer can't make an administrator, and nobody else can revoke | `IssuerTest` |
| Malformed input harms nobody | 5,000 seeded mutations each of tokens, profiles, revocation lists, control frames and bulk frames (`FuzzTest`); 9,000 well-formed messages of nonsense from an analyst to live peers, and 3,300 from a peer; every flipped bit of an object (`ObjectCodecTest`), and every flipped byte of a seat's log (`SeatFilesTest`) |
| Changes are recorded | `admin changes` shows who asked, and whether it was done |

### How a revocation travels

The leader logs a revocation and signs the whole list. Any two processes that connect compare lists,
and each keeps the newest on disk. So a present peer has it within moments, and an absent one from its
first contact with a peer that does. Each then closes its connections to whoever is barred. All that a
revoked process can still get is the list, which tells it why it is refused.
