# A library that stays plain merges file by file

- **Found by** a model, in an audit of the manual.
- **Symptom.** While an entry in a plain library has tags or attributes, two concurrent saves give a state that nobody saved. `put` and `folder list` report such a library.
  One that `offload` or the web page has filled is not affected otherwise, because its first save as a whole converts it.
- **Cause.** Members of a bundle have no tags, so a conversion would lose them.
- **Fix.** It converts like any other, and the members' tags and attributes move to the bundle. Tags in the manifest would have changed its format, and holding each save would block the folder.
- **Tests.** `TestConcurrentSavesOfALibraryWithATaggedMemberAreNotMixed` and `TestConversionMovesTheMetadataOfMembersToTheBundle`.

The same audit named two limits that stay by design:

- An encrypted database has no header, so nothing tells it from any other file beside a log. An image would patch that other file. Both are saved whole.
- A stored sidecar file that fits no version is not applied. SQLite records nothing that ties a log to a state of its database, so a log of the listed version and one of an
  earlier version can look equal, and the second would corrupt it. `get` names the file, and `history` keeps it after the next save.
