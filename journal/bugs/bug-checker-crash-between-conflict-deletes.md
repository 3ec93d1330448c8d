# A crash between the deletes of both sides of a conflict brings one back

- Found by: seed 8251 of the folder simulation, once a crash no longer excused a returned file. 2ad0fa0 has the bug too.
- Symptom: A user removes a file and its conflict copy. The peer crashes after publishing the first delete, and the other version returns. No bytes are lost.
- Cause: The delete of the copy repeats the other side, and both deletes share a write time. `resolveIntents` took that repeat for the second delete.
- Fix: An intent counts as committed only by a claim with its folder mark, and never by a repeat of the deleted bytes.
- Test: `TestDeleteOfBothSidesOfAConflictSurvivesACrash`, `TestDeleteOfThreeVersionsOfOneFileSurvivesACrash`.
