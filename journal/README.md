# The journal

Each entry is one decision: the problem, the options, their measured figures and the wrong guesses.
Figures are those of their time, often from a loaded machine. [The manual](../README.md#manual) has today's.
An entry's last section, "In detail", holds the finer rules and runs that the manual leaves out.

[bugs/](bugs) has a file for each bug that testing by a model found: how it showed, its cause, its fix and its test. [The open leads](open-leads.md) are still to be tried.
What became of the others is listed by subject: [jobs](settled-jobs.md), [losses](settled-losses.md), [readers](settled-readers.md), [reports](settled-reports.md), [rights](settled-rights.md), [sql](settled-sql.md), [stalls](settled-stalls.md), [sync](settled-sync.md).

## Where we began

- [Where the time goes](where-the-time-goes.md) at full size, beside the limit
- [How PCs measure their slots](measuring-slots.md) for `job explain`
- [What we take from Hadoop, volunteer computing and DHT stores](prior-art.md), and what we don't
- [The first run](first-run.md), which later versions are measured against
- [Measuring fairly](measuring.md) beside Spark and Hadoop
- [What correctness cost](cost-of-correctness.md) the risk job
- [A bed that can time two builds in turn](desks-bed.md)
- [Generating claims](claims-generator.md) one file at a time
- [Names from the field](names.md), and the old ones that earlier entries use
- [Packages that say where code runs](layout.md)
- [Tiers of tests](test-tiers.md)
- [One model of a PC](one-model-of-a-pc.md)

## A right answer

- [No doubted output counts](doubts.md)
- [Bare folders in a sync](bare-folders.md)
- [Inference gives a plan, and readers obey it](reading-plans.md)
- [When a column of text is in doubt](text-against-numbers.md)
- [Columns in folders' names](folder-columns.md)
- [A declared column may come late, but may not go](lost-columns.md)
- [A day is one export](whole-days.md)
- [Rights that hold through every command](rights-that-hold.md)
- [What gives way to a quota](quota-leftovers.md)
- [Every wait of a job ends, or is named](lasting-obstacles.md)
- [A stored judgement has its judge's version](judgement-versions.md)
- [Decimals that nobody chose](guessed-decimals.md)
- [One request must not end every leader](guarded-steps.md)
- [Evidence both ways is a refusal](evidence-both-ways.md)
- [How a file ends](endings.md)
- [When status 0 is not enough](disturbed-tasks.md)
- [One set of facts for each column](column-facts.md)
- [A backup that acts only on evidence](backup-evidence.md)
- [Scripts share nothing](scripts-share-nothing.md), however splits are packed into tasks
- [Reading a job's output](named-output.md), and [doubtful rows](doubtful-rows.md) in anybody's
- [Input with two readings](two-readings.md), and what no reader can settle
- [What the Parquet library is shown](parquet-guards.md)
- [Two releases in one office](two-releases.md)
- [Exactly once](exactly-once.md), with maps that are made up as the job runs
- [Where rows start](record-boundaries.md), when a put doesn't know the format
- [Replacing and repeating](replacing.md) without destroying or misreporting
- [Streaming](streaming-contract.md): being Hadoop where scripts can tell
- [Hadoop's defaults and command lines](hadoop-defaults.md): one reducer, whole files, and Windows's pipes
- [Checking shipped files](shipped-files.md)
- [PCs with bad memory](unsound-pcs.md): checks that overlap, and three ways to catch one
- [Undoing the fixes for wrong answers](undoing-fixes.md), to see that their tests fail
- [The fault simulator](simulator.md), and the real and planted bugs that it caught
- [Testing the promises](audit.md) on real processes, through power cuts and old disks
- [An audit from the outside](outside-audit.md), through the command line alone
- [Trying tables, drivers and stored simulations](seventh-audit.md) from the outside, and the switch from 0.5.0
- [Trying the readers, erasure and storms](eighth-audit.md) of 0.6.0 from the outside, and its last record
- [Suspicions that had only been read](suspicions-tried.md), and what trying them showed
- [Tests that had been loosened](loosened-tests.md), and [where the manual disagreed with itself](disagreements.md)
- [What the code assumes of its libraries](library-assumptions.md), and where it was wrong
- [How a file is read travels with it](options-travel.md)
- [Judging a file in its put](schemas.md)
- [Finding totals by adding up](totals.md)
- [A program means what it means on one PC](one-pc.md)
- [Tables through the gateway](gateway-tables.md)
- [What a purge must reach](purging.md)

## The coordinator

- [Leases](leases.md), and what a map costs the leader
- [The optimising compiler, for whoever leads](leaders-compiler.md)
- [What a successor needs before it can deal](successors.md), [what a lost leader costs real peers](cold-successors.md), and [compiling its code beforehand](warm-successors.md)
- [Dealing a job of millions of chunks](cheaper-dealing.md)
- [How often an exodus takes the seats](seats-in-an-exodus.md)
- [A name on three PCs](three-pcs.md) before it is acknowledged
- [When history is a tree](branches.md): restores, clones and recovery, and [the rules of recovery](recovery-rules.md)
- [A bookmark](bookmark.md) that tells a restored log from an original, and [the seats' limits](seat-limits.md) that remain
- [At most once](answers.md), and refused means not made
- [Deciding in turn](deciding-in-turn.md), on the state that a record is applied to
- [Weighing requests](weighing-requests.md) before they are logged
- [Driving MicroRaft](driving-microraft.md) from one loop
- [Keeping a majority](seat-moves.md) through the storm
- [Letting a restarted seat keep its log](readmission.md)
- [Keepers](keepers.md): making an acknowledged change outlive every seat
- [Tags](tags.md): making a file outlive the keepers too, [telling a client only then](confirmations.md), [telling that a put is whole](rings.md), and [seeds that recover](recovery-seeds.md)
- [Leaders that are half broken](sick-leaders.md): wrong clocks, closed ports, long actions and new addresses
- [Sessions](sessions.md): one rule for every late or repeated message
- [A job's input](job-input.md), by reference, and what fits in a seat
- [Snapshots](catalogue-snapshots.md) that don't stop the leader
- [A leader with 4,000 peers](crowds.md), and a peer with nothing to do
- [One release at a time](one-release.md)
- [Opening old logs without old rules](frozen-converter.md)
- [Why leaders change, and what that costs](leader-changes.md)
- [PCs that can't be called](dial-backs.md)
- [Seats in a storm, when standbys take half a minute](slow-standbys.md)
- [What a large job costs the leader](leader-cost.md)

## The store

- [A quicker put](quick-put.md), and its floor
- [Evening out the disks](even-disks.md)
- [Dealing chunks in groups](dealing-in-groups.md), a design that is not built
- [Reading before giving up](sound-copies.md) a copy or parity
- [Ids that outlive the log](object-ids.md)
- [Versions of a name](versions-of-a-name.md) that no clock can confuse
- [Parity](parity.md): how wide, how much, and on top of how many copies
- [Computing parity](parity-sums.md) where the terms lie
- [Habits](habits.md): what an office's store should and shouldn't copy
- [One order for repair](repair-order.md), a narrow trunk, and the office's traffic
- [Reading by day](mornings.md), and the number of seats
- [Two copies on each floor](two-copies-a-floor.md), and when repair yields to a job
- [Optional bytes give way](headroom.md) on full disks
- [Keeping the catalogue true to the disks](reconciling.md)
- [Putting and getting](put-and-get.md) in bounded memory, and packing small files
- [Does the office model predict a real run?](predicting-the-beds.md)
- [A night at full size](full-size-night.md), and what it found in the scheduler
- [The coarse office model](office-model.md): its formula, other policies, and its errors
- The finer rules of [the scheduler](scheduling-rules.md) and [the seats](seat-rules.md), with their numbers
- [The leader plans parity](planning-parity.md)
- [Sites, and a rate for each link](topology.md)
- [Less disk](less-disk.md)
- [Using the hour before the job](rescuing-across.md)

## Moving bytes under churn

- [Writers choose their own holders](shelves.md)
- [What a map costs its peers](peer-costs.md)
- [Serving pieces in batches](serving-pieces.md)
- [The gathered pieces as a run's third copy](third-copy.md): it gained 4%, and lost more runs
- [Keeping full disks useful](full-disks.md)
- [Depots list their runs, in place of the leader's feed](depots-list-runs.md)
- [Holders that replace each other in a storm](healing-shelves.md): it won in the model, and stalled a real job
- [Short tails](short-tails.md): homes by measured pace, and when reduces start
- [Second homes](second-homes.md): tried in storms, and removed; ranges are still copied from their homes
- [Rebuilding from the first blocks that arrive](rebuild-race.md)
- [One real storm, second by second](a-real-storm.md)
- [Renewing ahead of a slow leader](renewing-ahead.md): the queue moves to the depots
- [The shuffle's layout](shuffle-layout.md), whole or striped, and what syncing it costs
- [Kept state](kept-state.md): mapping only the new claims
- [The next night](next-night.md): its roofline, and what closed the gap
- [A band of the keys for each floor](bands.md), and mapping on both
- [Pacing the trunk](pacing-the-trunk.md)
- [Busy is not ill](false-alarms.md): detectors that fired on calm, full-size jobs
- [Taking slots back](pre-emption.md) for small jobs and higher priorities
- [Gathering](gathering.md) from a shared feed, and how long to wait for those who are away
- [Ranges from a sample](sampling-ranges.md)
- [Keeping a job to one floor](floors.md), as the first release did
- [From 24 peers to 1,000](fleet.md): connections, false alarms, a swamped leader and the storm
- [Reducing big partitions in key ranges](key-ranges.md)
- [Where a storm's seconds go](storm.md)
- [One bulk connection](transport.md) for each pair of peers
- [How long a transfer waits](silent-holders.md) for a silent peer
- [PCs that answer pings but move no data](gray-failures.md), and one failure detector at every size
- [When to copy a running job's output again](renewal.md)
- [How long to wait for a run that no holder gives](lost-runs.md)
- [What a job still waited for in a storm](storm-waits.md)
- [What only 100 machines could say](fleet-runs.md), [what their storms waited for](fleet-storms.md), and [a closer model of them](fleet-model.md)
- [Rebuilds in a storm](rebuild-limit.md)
- [A change of leader in the exodus](heirs.md)
- [A small job beside a large one](small-jobs.md)
- [The two ends of a job](job-ends.md)
- [The night across three buildings](night-across-buildings.md)
- [What a night waits for](night-tails.md)
- [Sparing the floors' links](floors-links.md), which gained nothing
- [Playing a company's night](quick-nights.md), and [the whole company's](whole-company.md)
- [The company's night with its leader charged](company-night.md), and the office's uplinks
- [From 25 minutes to 21](company-in-twenty.md): a pacer that slowed the wrong link, and ranges that left their homes
- [The nights played again](nights-again.md), where some had become slower
- [What starts cost in a storm](starts-in-a-storm.md)
- [Real peers behind capped and delayed links](three-sites-bed.md)
- [Messages on a slow link](messages-on-slow-links.md)
- [Rebuilds that outlast their sources](resuming-rebuilds.md)
- [Peers that share a machine's cores](sharing-cores.md)
- [When both floors should map a split](mapping-twice.md)
- [Depots on machines of unequal speed](slow-depots.md)
- [Relayed editions](relayed-editions.md)
- [Splitting busy keys](busy-keys.md)
- [The night without its busiest key](shorter-night.md)

## The engine

- [A worker's fixed and cold costs](task-overheads.md)
- [Who sorts](who-sorts.md): a shuffle whose maps only deal was built, and lost
- [Idle slots, lost vectors and a quicker judge](last-cycles.md), and the last figures on one machine
- [Simulations as jobs that last](simulations.md)
- [Vendors' programs](vendors-programs.md): caps on tasks, and kept files
- [Storing CSV by column](tables.md)
- [Decimals, blanks and dates by column](spellings-by-column.md)
- [Reading files as they were meant](reading-files.md): headers, quotes and encodings
- [Splitting CSV](csv-tokenizer.md): words, vectors and a cold JIT
- [Shuffle encoding](shuffle-encoding.md): rows or packed columns
- [Sorting and merging the shuffle](shuffle-sorting.md)
- [Sorted runs](sorted-runs.md): one sort in the map, one pass in the reduce, and fewer bits
- [Timing the rebuild](timing-the-rebuild.md) against the first release: cold crossings, and what a hop costs
- [The peers' cycles](peer-cycles.md): fewer wake-ups, wins in batches, and pieces in memory
- [Benchmarks of the first release](earlier-benchmarks.md)
- [Earlier results, from 0.2.0 on](earlier-results.md)
- [Winning back the engine's cycles](engine-cycles.md): nine small gains, and what the checks still cost
- [The reduce's cycles](reduce-cycles.md): output without text, ties, and the checks' share
- [The Open target](open-target.md): a flat profile, fewer tiny maps, and a slowdown after a put
- [Checking records](shuffle-checks.md) while they are in the clear
- [Emitting in batches](emitting.md), and small things that didn't pay
- [Parquet within a task's memory](parquet-memory.md)
- [Counting all of a task's memory](task-memory.md)
- [Diverting /dev/shm without disturbing a script](diverting-shared-memory.md)
- [Ids and times in the shuffle](serial-fields.md)
- [Reducing thousands of small pieces](wide-merges.md)

## SQL

- [Declared tables](declared-tables.md)
- [Erasing a customer](erasure.md)
- [Using a table's clustering](clustering.md)
- [Small queries are no jobs](direct-queries.md)
- [Drivers connect as to PostgreSQL](postgres-protocol.md)
- [A query that waits is planned by a task](late-plans.md)
- [Parquet out, written by the peers](parquet-out.md)
- [A query that doesn't fit starts again](sql-stepwise.md)
- [Range joins, sorts, a window's busy key and long lists](sql-cliffs.md)
- [SQL's front end: whose plan, and how much of the optimiser](sql-front-end.md)
- [SQL's cutter, and its seam with the runtime](sql-cutter.md)
- [Running a query's stages from the log](sql-chain.md)
- [Feeding stored tables to DuckDB](feeding-tables.md)
- [Reading only the chunks that a query needs](skipping-chunks.md)
- [How fast SQL is, and why](sql-speed.md)
- [What actuaries ask, and what was refused](actuaries-queries.md)
- [Answers and functions in Python](python-client.md)

## Cold JVMs

- [Starting JVMs quickly](start-up.md)
- [Where a short command's second went](command-start-up.md)
- [One worker for all slots](worker-processes.md), and what its flags are worth
- [Keeping Java tasks apart](isolating-tasks.md), and what each degree of it costs
- [Ordinary jobs](ordinary-jobs.md) beside DuckDB
- [Cold tasks](cold-tasks.md), and why workers are no longer warmed up
- [Sealing frames](cold-aes-gcm.md) in a JVM that lives a few seconds
- [What a cluster's first jobs pay for](first-jobs.md)
- [Why a cold Fleet takes twice as long](cold-fleet.md), and what little cures it
- [Which processes get the optimising compiler](compilers.md)

## Living in an office

- [Charging the modelled leader](honest-night.md), and the model against three real beds
- [Waking PCs before the job](waking-ahead.md)
- [Giving a PC back](owners.md) within two seconds
- [Who signs certificates](who-signs.md), and how a revocation travels
- [Keeping jobs from the peer's key](confining-jobs.md)
- [A job that is left alone](unattended.md): retries, chains, grants and history
- [Forecasting a job's end](forecast.md)
- [One policy for the office](office-policy.md), and joining, re-imaging and revoking many PCs
- [Feature levels](feature-levels.md), for upgrades without a stop
- [Rolling out](rollout.md) under systemd and Wine
- [The Windows package](windows-package.md)
- [Staying awake](staying-awake.md), and the login screen
- [What the dashboard may cost the coordinator](dashboard.md)
- [An S3 gateway](gateway.md) that never mixes two versions
- [Parquet as an input](parquet.md)
- [Private by default](rights.md)
- [Snapshots of folders](folder-snapshots.md)
- [Backup and restore](backup.md)
- [Waking PCs](waking.md)
- [Nights with a building dark](dark-nights.md)
- [Loading with sync](sync.md)
- [The loading PC's processor](loading-speed.md)
- [Quotas and alerts](quotas.md)
- [An IT lead's commands, through changes of leader](it-walk-through.md)
- [A stolen desktop](stolen-desktops.md): who has held the keys, and sealing them

## Bugs where features meet

- [Erasing only what was named](erasing-what-was-named.md)
- [Outputs of a million files](large-outputs.md)
- [The largest job, on 1,000 peers](largest-job.md)
- [`--at-once` has one owner](licences.md)
- [Loading tables: the checks of a folder, and knowing a file again](loading-tables.md)
- [Overload must not feed itself](overload.md)
- [One step for the rights to a new tree](publishing.md)
- [What a Python item is given, and what it gives back](python-items.md)
- [One version for a query](query-versions.md)
- [Recovering a table, and doing without a lost file](recovering-tables.md)
- [Keeping copies off peers that fail together](separation.md)
- [Unknown is not clear](sources-of-rows.md)
- [Tokens in a table's version](statement-tokens.md)
- [Users' text among ours](users-text.md)
- [What drivers are told, and what their values mean](drivers-promises.md)
- [Reports that name the right cause](truthful-reports.md)
- [Settling the columns that a path gives](columns-from-paths.md)
- [Long statements](long-statements.md)
- [What became of 0.6.0's bugs](fixing-0.7.md)
