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

## Finer rules and figures

[The manual](../docs/security.md) has the common case. Figures that name no release may be from one before 0.4.0.

deskfarm guards an office's records against outsiders on its network, against stolen laptops, and
against colleagues' mistakes. **It trusts the desktops that may hold a seat, and it believes the
results that any enrolled PC returns.** Read [what is not protected](#what-is-not-protected) before storing anything
sensitive.

### Keys

| Key | Where it lives | Whoever has it can |
|---|---|---|
| The authority's | `authority.pem`, offline | Make administrators, and open sealed copies of the catalogue and [backups](../docs/backup.md). It can't be revoked. |
| The issuer's | In the catalogue, so on seats and standbys | Certify peers, analysts and tokens, and sign revocations, but not make an administrator. The leader uses it, so joining and renewing need no person and no server. |
| An administrator's | Their profile | Do everything else |
| An analyst's | Their profile, which the administrator made | Use their own files and jobs, and what is [shared](../docs/sharing.md) with them |
| A laptop's, or an unconfined PC's | Made on that PC, which it never leaves | Store and fetch encrypted objects, and be given tasks |
| A desktop's | The same | The same, and be given a seat |
| A token's | In the token | Enrol so many peers, until it expires |
| A file's | In the catalogue, and in a peer's memory while it has a task on that file. A holder gets one object's key when a reader doubts a copy of it | Read that file's objects |

Every [connection](../docs/security.md) between PCs is TLS 1.3 with a certificate at both ends, a joining PC's too.

### What is protected

- Strangers and revoked credentials get nothing, and a token only enrols.
- A peer's credentials can't list, read, delete, submit or administer.
- An analyst can't read or change another's files unless they are [shared](../docs/sharing.md), change another's jobs, or administer.
- A laptop holds no seat, and [can't pose as the leader](#who-is-believed).
- A disk with no seat reveals no records, [with these exceptions](#what-is-not-protected).

`SecurityIT` tests these on real processes, and the parsers are fuzzed. [The journal](who-signs.md#in-detail) says how.

### Confined jobs

On Linux 6.2 or later with Landlock enabled, a job can't open or change anything in its peer's folder
but the encrypted objects (to read) and the folders of its own workers and tasks. That holds
under every name that the folder has, if it or a part was moved and then mounted or linked back.
Outside it a job can write only to devices and in a `/dev/shm` of its own, so its temporary files belong in `TMPDIR`.
For a program that must write in its home folder, give `-D 'mapred.child.env=HOME=$TMPDIR'`.
Nor can it gain rights through `sudo` and the like, or open the memory of the peer or of another job's task. From Linux 6.12
it can't signal them either.
A peer offers slots only after a confined child has failed to reach a decoy beside its key. That is tried again after each boot, and when the program or its rights change.

A job's own `/dev/shm` takes util-linux's `unshare`, and an account that may make user namespaces. Ubuntu denies them from 24.04 on.
Without them `/dev/shm` is closed, and the peer's log says so. A job's semaphores and shared memory, which Python's `multiprocessing` needs,
are then kept on the disk, in its worker's folder.
For that a helper traces the job's processes, so a job can't run a debugger or `strace` there. It takes x86-64, and a `kernel.yama.ptrace_scope` under 2.

**A PC that can't confine jobs, as Windows can't, stores data but runs no tasks**, and `peer join` and
its log say so. To have it run them, join it with `--unconfined`. A job can then read its key, so it
gets a laptop's: one that never holds a seat. The setting is `confine_jobs`; don't turn it off on a
desktop, where a job could read the catalogue. Local clusters don't confine.

The owner's files are kept from jobs by the peer's account. The systemd unit also hides home folders
and removable disks, and makes the rest of the system read-only.

### Who is believed

A peer that joined as a laptop, as unconfined, or with a token made without `--seats` is never believed as a leader or a seat.
It may keep a sealed copy of the catalogue, which it can neither read nor forge.

Any desktop is believed, seat or not. So give seats to few: a few dozen well-kept desktops, spread over
the floors, are enough. Join the rest without `--seats`.

### Revocation

A revocation reaches present peers within moments, and an absent one at its first contact with a peer that has it.
Until that first contact, a returning peer would still serve encrypted objects to revoked credentials,
and a client would still believe a revoked peer. Revoking an analyst doesn't cancel their jobs, or take
back keys and data that they have read.

### The record of changes

`admin changes` lists the last 10,000 changes to who belongs, and the last 10,000 puts, moves, removals,
submissions and cancellations, with the leader's time. It is part of the catalogue. Requests that the caller's
role may never make are not recorded. Reads have [a record of their own](../docs/sharing.md#who-read-what).

### What is not protected

- **Job code runs under the peer's account.** On an [unconfined](#confined-jobs) PC a hostile job can
  read that PC's key, and damage its copies. Even a confined job can use the network, see the names of
  all files, and change their modes.
- **Administrators can read every file,** though their reads are recorded too.
- **A peer's work is believed.** Altered software with any peer's key sees the keys and records of the
  tasks that it is given, and can return wrong results or claim copies that it doesn't keep.
- **A desktop's key is as good as a seat.** Altered software with one can wait to be given a seat, or
  pose as the leader, and so read or delete anything. Revoke a missing PC at once.
- **A seat's or standby's disk holds every file's key, the issuer's key and the ends of tasks' logs.**
  Erasing a log doesn't overwrite its blocks. Encrypt desktops' disks, and join PCs that may be carried off with `--laptop`. Keys can't be rotated, so after such a theft the only full cure is a new
  cluster. A token made with `--seats` can lead to a seat.
- **Any disk shows** objects' sizes, the names and addresses of peers, and the code and shipped files of
  recent jobs. So does whatever a job itself writes to its working folder, and whatever the system
  swaps or hibernates.
- **Requests are not rationed.** Anyone with credentials can flood the leader.
- **A recovery from an old catalogue** forgets who was admitted since. They keep their access, but can't
  renew, and aren't listed. `user revoke` and `peer revoke --force` then take any name. After a restore of all seats from backups, add `--unlisted` for that.
  Such a revocation bars every certificate that the name has had, whatever the clocks said.
