# Linking a database to its log when it is saved

## Problem

The page, `offload` and the API stored a SQLite database and its log as two files. Every read, restore, move, pin, prune and purge then inferred from authors, mtimes and claim
times which belonged together. That took about 1,100 lines and two dozen bug notes, and the three worst known issues were cases in which the inference applied a wrong log or omitted the right one.

## Options

| Option | Verdict |
| --- | --- |
| A register or content field that names the log, which stays a file | Rejected on paper. It removes the guess, but a folder, a restore, a pin, an eviction and a prune must still carry two trees for one version. |
| The client computes the image, as `put` does | The page has no SQLite code, and "safe to erase" would cover bytes that are stored nowhere. |
| The peer pairs the files before their claim | The page sends them in separate requests, and a tar stream in separate batches. |
| The peer stores both, then replaces the database by the image and deletes the sidecar files in one claim | Chosen. Every listed version is whole, so no other command knows of logs. The originals stay in the history. |

The image's value names the files that it was made from. A purge follows that to the log's rows, and `restore` and `diff` skip the bare database as a previous version.

## The upgrade

Devices upgrade one by one, and old and new ones do not sync. So each infers the same link alone, possibly after another has edited the image.

| Form of the inferred link | Verdict |
| --- | --- |
| An edit, as for uploads | A late device's image is concurrent with later edits and deletes: a conflict copy or a returning file in the ordinary course of an upgrade. |
| An edit, after a connection to another subscriber | An offline device could not read its database. |
| A merge record with one input | Chosen. A record applies only while its input is a head, and equal records are one version. The fold had to accept one input, which changed five lines. |

Uploads do not use records: two devices that upload one database with different logs would have one input, and one image would vanish instead of becoming a conflict copy.

Wrong guess: that the inference could leave every read. The tests of read-only and full disks showed that an upgrade which cannot write must still give the commits. Reads therefore ask
the migration while it is pending, and only then.

## Costs

- An API client that sends the two files in separate `PUT`s gets a refusal at the read, where it had the image. It must send one tar stream.
- `get` of an offloaded directory gives the image. If the card's own manifest lists the two files, that copy no longer verifies, as one in a folder never did.
- Between the two claims, which for a tar stream is until its end, other devices see the bare database. An edit of that becomes a conflict.
- Past versions from before the upgrade are not linked, since the restore of an input is a new claim, to which no record applies.
- The fold reads the merge records down to the precedence of a file's lowest head, and no longer its second lowest. Not measured; it matters for a document with an old conflict copy and very many merges.
