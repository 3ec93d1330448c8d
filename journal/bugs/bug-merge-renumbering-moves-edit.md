# A merge put an edit under the wrong heading

- **Found by:** a model tester of merges.
- **Symptom:** One member cut a scene and renumbered the rest, and another marked a scene as shot. The merge marked the next scene.
- **Cause:** With every heading changed, the diff had no anchor and matched the repeated lines in order. The merge trusted that one alignment.
- **Fix:** `textmerge/alignment.go`. Each edit names the base lines that give it its position, and the other side must have each at a certain index. A repeated line has one only between two anchors with no edit between them.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, case "renumbered headings", and `TestNoMergeLosesDuplicatesOrDisplacesAnEdit`. Both fail on 2ad0fa0.

## Attempts

Widening every edit to its whole region was rejected on paper: neighboring paragraphs share a blank line, so they would never merge. Enumerating all
shortest alignments was rejected too, because the true alignment of a renumbering is not a shortest one.

| Version | Lines | Scenes | Tables |
| --- | --- | --- | --- |
| 2ad0fa0: wrong merges in 10,000 cases of each kind | 111, 232 and 1,765; the log did not say which kind had which | | |
| Regions, moved neighbors and trigram search: wrong in 200,000 each | 12 | 9 | 14 |
| Neighbors also checked for blocks with a repeated line; a line between a growing and a shrinking edit is no anchor | 2 | 0 | 0 |
| That line may have blank lines around it; a shared deletion needs a region without other edits | 0 | 0 | 0 |

Of the 200,000 cases of each kind, 58,396, 47,521 and 104,166 merge. The rules were adjusted against these seeds, so other seeds may find more.
The generator of placeholder lines leaves out what no text can show: edits that cancel each other, and insertions or deletions of equal lines by both
sides, which the manual defines as one change. The exclusion of equal insertions was added after three such cases were reported as wrong.

## Cost

T28 fell from 155 to 149, 261 to 251 and 648 to 641 merges. A merge of 300,000 rows took 3.4 s instead of 2.2 s (one run each, on a loaded machine).
A record that format 2 wrote stays listed. If no device has its bytes and the new rules refuse the merge, it cannot be recomputed; its inputs stay in the history.

## The shortest-diff test

That test covers only inputs without a unique common line. I checked the restriction: anchoring on unique lines gives up the shortest script by design,
and `TestChangesTransformTheOldLinesIntoTheNew` covers the other inputs. No rule of the merge depends on a shortest script.
