# A join changed a large array for other partners

**Found by** an independent trial of the fix for slices of one array.

**How it showed.** A function changed an array of 8 KB for the sixth of twelve partners, and the later ones were published with that change.

**Cause.** A large value that many rows share was looked at for only a few of them, and each look took what it found for the original.

**Fix.** `SharedArrays` keeps one copy, and compares with it once the value is out of use, or the task ends. A difference may also come from a sound map that refills its buffer, so it is no error: the task is repeated with every row noted. A change that a later row undoes [needed another fix](a-change-to-a-large-array-that-a-later-row-undoes-is-seen.md).

**Test.** `JobMistakesTest.aLargeArrayThatIsChangedForOneOfManyRowsIsWholeForTheOthers` and `aMapMayFillOneLargeArrayAgainForSomeOfItsRows`.

**Cost.** Such a task runs twice, and then pays for the array at each row. A step keeps up to 8 MB of copies, or those of its last row. Not measured.
