# Converting a plain directory only together with a save

## Problem

Version 1 stored `.git` and editing libraries file by file. They must become bundles without loss, also when two devices do it at once. If a conversion is
an ordinary version, a late one undoes another device's edit or delete. An exhaustive model with two members and five operations shows that: of 13,292
histories, 1,302 bring a deleted bundle back, 882 list the old state as a conflict copy, and 506 as the primary.

## Options

**A conversion record**, as the design had it, supersedes nothing and is listed while it holds a current member version. It must name those versions, and
the fold cannot read content. At 64 bytes for each permanode and claim, 20,000 members need 1.28 MB, over the limit of a claim. Every listing of the parent would
also have to compare them with the current members, until someone first edits the bundle. Retention and search would need the same rule, because they ask the
fold what is current.

**No conversion without a save** was chosen. The directory stays plain until a folder finds a local change in it, or `put` saves it. That one command adds the
plain state as the first version, removes the member versions that it saw, and supersedes that version with the save. It is the design's record followed by its
edit, so a conversion is never current on its own. With that one change to the model, 24,544 histories of five commands have no violation. The fold gains no rule.

## What it costs

- An unchanged directory stays plain for good, and receives single-file changes as before. Only devices of version 1 and single-file commands make those.
- The first version and the save are two claims. After a crash between them, the plain state is a version until the folder publishes the change, which it then
  lists as a conflict. Nothing is lost.
- A `git status` in a plain repository rewrites the index, which is a local change but no save. The folder reads the directory as a bundle, finds it equivalent
  to the recorded state, and publishes nothing.

Converting a directory of 20,000 small files took 5.2 s from the edit until it was on a second peer's disk, where the unchanged files kept their inodes.

A folder that finds a bundle at the name of its plain directory replaces the directory's records by one. If the disk equals the old records, the new record names the
claim of a former member. That claim is in no history of the bundle, so an edit before the install becomes a concurrent version and supersedes nothing.
