# Offload: what "safe to erase" has to prove

## The problem

`put --copies 3` is not enough to erase a card. Reading its code showed three ways in which it succeeds while footage is at risk:

1. It replaces files of the same name, and every camera card has a `C0001`.
2. A copy count covers whatever is in the directory at that moment. If somebody deletes or replaces a clip during the wait, the
   count succeeds without it.
3. It reads the card once, so a faulty reader gives three verified copies of wrong bytes.

## Decisions

| Question | Rejected, without building it | Chosen |
| --- | --- | --- |
| Two cards, one name | List, then write: two offloads both see an empty directory. A lock file: it covers neither `put` nor the web page. | An exclusive import, checked under the namespace lock at commit. In the test, four offloads that have all listed the empty directory start together; in ten rounds exactly one succeeds and the file has one version. |
| Coverage of the count | One count for each file: a round trip to every keeper for each frame of an image sequence. Equal file counts: blind to a replacement. | After the verified count, list the directory, require the ref of every compared file, and require the count's fingerprint to equal that of the listing. |
| Resuming | A state file, or size and mtime: both take a second card with equal metadata for the first. | No state. Stored files are compared byte for byte, which the read-back has to do anyway. |
| When to hash | During the import: a resumed run has no such pass. | During the comparison, so a digest holds for the card and the store. |
| A card that fails its manifest | Refuse to import it: the card may be failing, and it is the only copy. | Save it, record `failed`, and withhold the verdict. |

Offloads on separated devices cannot exclude each other. The fold keeps both files, and each run verifies its own bytes.
Two concurrent offloads of cards with no name in common can both import into one directory; the second to write the chain fails.

The specification appends a generation at every verification. A repeated offload appends none if the hashes are unchanged,
because each retry of the wait would otherwise add a file that needs its own copies. A manifest whose chain was not saved is adopted.

## Validation

Sources: ASC MHL Specification v1.0 and Implementation Guidelines v1.0 (github.com/ascmitc/mhl-specification), and the schemas
and reference implementation of github.com/ascmitc/mhl at `0fb61f1`. Twelve cards were offloaded to three real peer processes:
one without a manifest, two made by the reference tool (all six hash types; MD5 with a rename), and the nine example volumes of
the reference repository, two of them with nested histories. The results were read through `pmesh mount`.

| Check | Result |
| --- | --- |
| `xmllint --nonet --schema`, with `ASCMHL.xsd` for every manifest and `ASCMHLDirectory__combined.xsd` for every chain | All valid |
| The reference tool's `verify` on each result | Passes on 11. The twelfth is the example with an altered `Sidecar.txt`, which both programs reject. |
| The reference tool's `create` on top of a history that pmesh started | Succeeds |
| `xxhsum` | Equal; also a committed test |

`PMESH_ASCMHL_SCHEMA_DIRECTORY=PATH/TO/mhl/xsd go test ./internal/offload` repeats the schema validation.
Legacy manifests were tested only with documents written for the tests, not with the output of a camera or another program.
No physical card was used.

## References, directory hashes and one verdict

A member's trial showed that the validation above had missed two things. A volume whose root manifest references a card's history
passed with that card deleted (O1), because references were written but never read. And the reference tool's `verify -dh` needs
directory hashes, which we had omitted as "implied by the file hashes" (O2).

| Question | Options | Choice |
| --- | --- | --- |
| Formats of the directory hashes | XXH64 only; also those of earlier generations | Also the earlier ones. The reference tool looks up every earlier format in one table and stops with an exception if a nested history has one that the root lacks. |
| System files | List them; always ignore them; ignore them unless an earlier generation lists one | The last. Ignoring a listed file changes the directory hash, so the earlier generation would stop verifying. |
| Symlinks | Hash the link's text (the false mismatch); follow every link; follow links that end on the card | The last. Bytes outside the card are not saved, so a record of them must be a mismatch. |
| Decomposed names | Keep the form in the store; record a rename | A rename with `previousPath`. The store has only NFC. |
| When to declare the upload to the peer | Before the import, as the page does; after the card's own checks | After them. Otherwise the page would call a card safe whose offload was killed before its MHL check. |

44 cards were given to the reference tool's `create` and to `offload`: its eight example volumes intact, with a changed clip and with
a deleted clip; seven damaged or changed nested volumes; and 13 of our own with symlinks, system files, decomposed names and the
formats MD5, C4 and XXH128. The two agreed on 43. The reference tool stops with an exception on the other, which has a dangling symlink.

The 21 accepted cards were read back with `get`. `create` passed on all, `verify` on 20 and `verify -dh` on 18. The exceptions:

- Two had a file added or renamed since an earlier generation, whose directory hashes `verify -dh` also compares.
- One had a decomposed name in a *nested* history. `verify` follows `previousPath` only in the root history.

The new tests in `manifest_test.go` cover O1 and O2. `TestRepeatedOffloadSurvivesADeleteThatItDidNotSee` covers K6.
