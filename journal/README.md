# Journal

Each entry records one design decision or measurement: the problem, the options tried with their figures, and the choice. Entries
describe the code of their time. The [manual](../README.md#documentation) describes the present.

## Storage

- [Chunking and the write pipeline](chunking.md)
- [The commit path of the store](store-commit-path.md)
- [Pebble settings for 70 million blobs and for 1,000 idle peers](store-index.md)
- [Telling a crash from a loss](store-recovery.md)
- [Completeness marks that survive damage and crashes](completeness.md)
- [Eviction](eviction.md)
- [State outside the store](state-outside-the-store.md)
- [Full and read-only disks](full-and-read-only-disks.md)
- [Index versions for each owner, and storage format 2](index-owners-and-format-2.md)
- [One owner for what a device holds](retention.md)
- [Writing more than the disk holds](small-disks.md)
- [Verifying the medium](verifying-the-medium.md)
- [Compressing blobs once](compression.md)
- [Storing a series of versions](version-series.md)
- [Private projects, readers and guests](private-projects.md)
- [Scopes of blobs, and storage format 4](blob-scopes.md)
- [Upgrading a mesh in use from 0.2.0](upgrade-under-load.md)
- [Counting copies by physical disk](copies-by-disk.md)
- [Tables of contents in packs](pack-tables.md)
- [Footage through `get`, `put` and `offload`](data-path.md)
- [Several disks for one peer](several-disks.md)
- [Sharing blocks between a folder and the packs](shared-blocks.md)
- [Holding records, placement and repair in the pool](pool.md)
- [One fsync for a small put](shared-fsync.md)
- [The pool on real processes and machines](pool-on-real-processes.md)
- [Where the time of a repair goes](repair-time.md)
- [Groups of hosts, and hosts off the path of edits](host-groups.md)
- [A host that rescans nothing](incremental-hosts.md)
- [Where a host's bytes, links and CPU time go](host-costs.md)
- [What limits a host: links, repairs and slow disks](host-limits.md)
- [Purging without a wrong free](purging.md)

## Claims and commands

- [Storing registers so that arrival order does not matter](fold-registers.md)
- [Planning commands on snapshots](namespace-commands.md)
- [Finding files and conflicts without a key for each property](search-index.md)
- [Evaluating membership](membership-evaluation.md)
- [Converting a plain directory only together with a save](bundle-conversion.md)
- [A bundle as one ordinary tree](bundle-representation.md)
- [Claim format version 2](claim-version-2.md)
- [Readmitting a revoked device](readmission.md)
- [How far a revocation reaches](revocation-scope.md)
- [Storing a SQLite database as one image](sqlite-images.md)
- [Linking a database to its log when it is saved](database-links.md)
- [Resolutions, restores and reverts follow ancestry](true-ancestry.md)
- [The diff and the three-way merge of text](text-merge.md)
- [Locks: arbiters, and lock levels in place of timestamps](locks.md)
- [Merge records, and who writes them](merge-records.md)
- [Reading the log without an index of its own](log-index.md)
- [Parts of bundles, renames to a bundle's name, and killed programs](partial-bundles.md)

## Replication

- [How claims and small files spread](claim-dissemination.md)
- [An edit in a busy project (T4)](edit-latency.md)
- [Receiving many shuffled claims](claim-catch-up.md)
- [The hot folder](hot-folder.md)
- [The cost of applying one claim](claim-cost.md)
- [Batching claims by their measured cost](batching-by-cost.md)
- [Keeping saves and edits out of other work's way](commit-fairness.md)
- [Answers for a new subscription](forwarded-answers.md)
- [The regression at 1,000 peers](thousand-peer-regression.md)
- [Fewer messages and wake-ups on an overloaded machine](overloaded-machines.md)
- [T10: the last claims, and reads during a delivery](shuffled-delivery.md)
- [Convergence after a partition](heal-convergence.md)
- [Faults in replication and catching up](replication-faults.md)
- [Reconciler fan-out](reconciler-fan-out.md)
- [Refreshing set fingerprints](fingerprint-refresh.md)
- [Seeking content from all subscribers](holder-search.md)
- [Projects that require a feature](required-features.md)
- [Catching up by store incarnation](store-incarnation.md)
- [Placeholders for cards that are not declared yet](upload-placeholders.md)
- [5,000 peers: hubs, and what the rings cost](five-thousand-peers.md)

## Content transfer

- [One transfer scheduler: push the edits, pull the rest](transfer-scheduler.md)
- [A push tree that survives slow and lost forwarders](push-tree.md)
- [More edits than a link or a processor can carry](edit-overload.md)
- [A part is bound to a source only when that has room](part-admission.md)
- [How content is pulled](part-transfer.md)
- [Moving trees and large files between the CLI and the peer](bulk-transfer.md)
- [A 2 GiB file to a second peer](large-file-transfer.md)
- [Many small files in one request](small-file-batches.md)
- [One large file over slow uplinks (T14)](slow-uplinks.md)
- [One order for all transfers (T15)](transfer-order.md)
- [The urgent path and deltas (T15, T16)](urgent-path.md)
- [Striping urgent files, and pacing them (T15)](striping.md)
- [Matching for deltas: a block index instead of a zstd dictionary](delta-matching.md)
- [Memory of stalled transfers, large files in folders, and waiting files (T17, T18, T23)](transfer-costs.md)
- [Devices that share a LAN (T33)](lan-rings.md)
- [Sixty peers on a mixed network](mixed-network.md)
- [The main job at full size](households.md)
- [The inputs and checks of each benchmark](benchmark-methods.md)
- [The last figures of transfers and links](final-link-figures.md)
- [Figures of earlier builds](earlier-figures.md)

## Transport

- [What a link costs](link-costs.md)
- [Keeping control messages ahead of bulk](bulk-flow-control.md)
- [Reaching members behind NAT](nat-traversal.md)
- [What limits a small edit at 1,000 peers](wake-up-cost.md)
- [Finding a server whose address changed](changed-server-address.md)
- [Limits that strangers and forgers cannot turn against members](connection-and-record-limits.md)
- [Protocol 2, and a certificate without a clock](protocol-2.md)
- [Shared, distant and relayed links (T30 to T32)](shared-links.md)
- [Sending on household links](link-controller.md)
- [Pacing by the capacity, and pauses for edits](link-capacity.md)
- [Wrong rates, heavy loss and storms of dials](link-measurements.md)
- [Packets and links that no edit needs](link-overhead.md)
- [Rates, households, NAT entries and faster paths](profiles-and-paths.md)

## User interfaces

- [Folder sync: what the record may say](folder-sync.md)
- [Folder sync: rounds and fsyncs](folder-speed.md)
- [100,000 small files, and one small edit, from folder to folder](folder-small-files.md)
- [Mount: immutable inodes, read-ahead and range fetches](mount.md)
- [The writable drive](writable-drive.md)
- [The drive on macOS and Windows](drive-adapters.md)
- [Drive speed: first frames, footage and small files](drive-speed.md)
- [Offload: what "safe to erase" has to prove](offload.md)
- [The web page's updates, uploads and figures](web-page.md)
- [How a browser authenticates](web-credentials.md)
- [Setup in a browser, and thumbnails](setup-and-thumbnails.md)
- [Packaging, services and the first day](packaging.md)
- [Keeping the API token from other programs](client-authentication.md)
- [Truthful actions, sorted listings and transfer progress on the page](page-actions-and-listings.md)
- [Continuing past a failed entry in put and get](put-and-get-failures.md)
- [One verdict on erasing an original](upload-verdict.md)
- [Whole requests and exact times](whole-requests-and-exact-times.md)
- [A folder engine with three trees](folder-engine.md)
- [Dialing in a mesh that is mostly asleep](sleeping-mesh.md)
- [Claims that arrive seconds late in a sleeping mesh](silent-neighbors.md)
- [Recovery rules for bundles and databases](unit-recovery.md)
- [Writing a batch of files before fsyncing any](folder-fsync-batches.md)

## Checking

- [The cluster runner](cluster-runner.md)
- [Checking the promises under faults](fault-checks.md)
- [Scenarios at full size](scenario-sizes.md)
- [Intermittent test failures](intermittent-failures.md)
- [Independent audit](audit.md)
- [The last check of the promises](last-promise-check.md)
- [Thousands of seeds on overloaded machines](seed-sweep.md)
- [Two failures with directory moves](directory-moves.md)
- [Saves that were missing from folders](missing-saves.md)
- [Review against the libraries and the operating systems](library-review.md)
- [Checking the recovery from a theft](theft-workload.md)
- [Checking the commands that lose data](wider-checker.md)
- [Simulating folders](folder-simulation.md)
- [What a trial from the manual found](user-trial.md)
- [Power cuts, lost claims and a stricter oracle for folders](folder-power-cuts.md)
- [Testing the features together](mixed-workload.md)

## Measurements

- [The baseline](baseline.md)
- [Figures beside Syncthing and restic](competitor-figures.md)
- [Every command on a million files](million-files.md)
- [Two peers with 70 million chunks](seventy-million-chunks.md)
- [Why format 2 had more links, and the uneven workloads](format-2-regressions.md)
- [Which speed tricks stay](speed-tricks.md)

## Bugs

Each file `bugs/bug-NAME.md` records one bug: who found it, how it showed, its cause, its fix and its test.

- [Narrowing the exemptions of the checker and the simulation](checker-exemptions.md)
- [Leads that nobody has settled](open-leads.md)
- [The store's load with all faults](store-load.md)
- [Failed runs of the fault workloads with format 3](format-3-sweeps.md)
- [Random load on freeing, after the fixes](retention-load.md)
- [Where the manual was weaker than the requirements](weak-promises.md)
- [The load scripts for commands and views, on new seeds](namespace-load-seeds.md)
- [Bundles and databases under load](bundle-load.md)
- [Limits of the clients that stay](client-limits.md)
- [The last sweeps of folders and restores](folder-final-sweeps.md)
- [The base of a save in a folder, and lock files](stale-saves.md)
- [Warning of a device that replaces many files](mass-edits.md)
- [Large incoming changes, and repeated reads of large files](folder-large-changes.md)
- [Pinned files that seemed unreadable after a truncated pack](pinned-files-unreadable-during-reopening.md)
- [Tests under Wine](tests-under-wine.md)
