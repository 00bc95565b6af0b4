# `verify` blames an older version for state that nothing reads

**Found by** `KeptVersionsTest`, once other compactions had put the lost file's segments elsewhere.

**How it showed.** A derived file was lost, and a full run repaired the store. All kept versions could be read again, but `verify` of the one before that run still said that the file was missing.

**Cause.** That version keeps all its files, and had only operators' state in the lost one. The repair of older versions looks at tables alone, so it rightly left that version as it was.

**Fix.** If the newest version does not name the damaged file, `verify` judges an older one by its input and its tables.

**Test.** `KeptVersionsTest.everyKeptVersionIsMendedAfterAFileOfItsTablesIsLost`, with the seed 281474976710657.
