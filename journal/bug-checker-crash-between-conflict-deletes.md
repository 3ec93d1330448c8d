# A crash between the deletes of both sides of a conflict brings one back

- Found by: seed 8251 of the folder simulation, once a crash no longer excused a returned file. 2ad0fa0 has the bug too.
- Symptom: A user removes a file and its conflict copy. The peer crashes after publishing the first delete, and the other version returns. No bytes are lost.
- Cause: Not diagnosed.
- Open: There was no time for an attempt.
- Test: `TestDeleteOfBothSidesOfAConflictSurvivesACrash`, which expects the failure.
