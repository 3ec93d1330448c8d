# Parts of bundles, renames to a bundle's name, and killed programs

A bundle is meant to exist only in states that somebody saved. These cases broke that, or left a concurrent change unreported. The tests are in
`internal/folder`, and each was seen to fail before its fix. Version 1 has no bundles, so none was run on 60c0230.

| Fault | Choice | Test |
| --- | --- | --- |
| A half-copied bundle that `folder add` found took the name | It is published with a time just before the listed version's, so it is the conflict copy. | TestPartialCopyOfABundleDoesNotTakeItsName |
| The same over a library that is stored file by file: the half became the bundle, and the rest a conflict directory | The local directory gets a conflict name, and the project's stays plain. | TestPartialCopyOfAPlainLibraryDoesNotConvertIt |
| An interrupted `rm -r` published what was left | The rule for mass deletes applies to the members of one bundle. | TestInterruptedDeleteOfABundleIsHeld |
| A rename to a bundle's name was a delete and an add. Tags were lost, and a concurrent edit stayed at the old path, unreported | It is a move, and the directory converts with its next save. | TestDirectoryThatGetsABundleNameKeepsItsTagsAndAConcurrentEdit, TestEditOfADirectoryThatWasRenamedAndSavedAsABundleIsAConflict |
| Tagged members were reported only on the device that saved, until its restart | Each scan checks the plain directories that have a bundle's name. | TestEveryFolderReportsTaggedMembersUntilTheTagsAreRemoved |
| A save during a swap went to `recovered-*` if an unchanged member was open | A file that is linked into both bundles does not count as use of the new one. | TestSaveDuringASwapKeepsTheNameWhileAnUnchangedMemberIsOpen |

## Options

**Recognizing a partial copy** by its members was rejected without building it. `cp` leaves a prefix of a file, `rsync` a temporary name, and a program
that preallocates leaves the full size. The copy may also be of an older, larger version. So every unknown bundle yields, and one with real new work needs
`conflicts --keep`. A claim's rank cannot be below its write time, so `history` shows the earlier time.

A time cannot make a bundle yield to a plain directory. Converting the project's directory first would give a listed conflict, but needs all its content
on this device, which a folder that joins from a drive has not fetched yet. The rename needs none. Its cost is that `conflicts` does not list the copy.

**An edit that is found after another device's rename and conversion** was first published by creating the directory again at the bundle's location. The engine
knows conflict copies only by name, so it lost that directory and created it at the old path too. Matching it by permanode made it convert under its conflict name,
which is then a real name and unreported. The folder now publishes the whole directory at the bundle's location, as it does without a rename.

## A test that failed once

TestBundleIsNotReplacedWhileAProgramUsesOrChangesIt passed 600 runs beside the test that starts `cp`. With six goroutines that start `true` in a loop, it failed
18 of 200 with "a program has its member open". A forked child holds all descriptors until its exec, so the kernel rightly refuses the lease. The engine
retries after that error, but the test calls the handler once. The output of the original failure was not kept, so this is the probable cause. The package's tests now run one at a time.

## Killed programs

A git hook sends SIGKILL to `git commit` with the index locked, with the branch locked, and after the branch is updated. The peer process is killed and restarted
while that state is on the disk, once with the other peer running and once with a concurrent commit there. sqlite3 is killed likewise with uncommitted pages on the
disk, in WAL and rollback modes. These tests (`unit_kill_test.go`) found no fault.
