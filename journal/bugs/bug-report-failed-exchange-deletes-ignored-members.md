# A failed exchange deleted the only copies of ignored members

- **Found by** a model tester that tried public reports against other tools.
- **Symptom.** With another user's directory in the library, the ignored notes were deleted with the old version.
- **Cause.** One refused link selected the exchange by moves, which had no rollback.
- **Fix.** A probe decides whether the disk has hard links, and a file that cannot be linked is copied. A durable record lists the carried files, so one
  function rolls back after an error or a crash. The cost is a file and two fsyncs for each exchange.
- **Test.** `TestErrorAtEachStepOfAnExchangeLeavesOneWholeBundle`, `TestKillAtEachStepOfAnExchangeAndALaterEditLeaveOneWholeBundle`,
  `TestMembersThatCannotBeLinkedAreCopied`.
