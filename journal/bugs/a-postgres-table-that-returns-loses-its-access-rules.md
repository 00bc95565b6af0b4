# A PostgreSQL table that returned lost its access rules

**Found by** reading the code of an earlier fix.

**How it showed.** A table left the job and came back without its policy.

**Cause.** It was dropped and made again, with the schema's default grants.

**Fix.** A table with grants, policies or row security is only emptied.

**Test.** `PostgresSinkIT.aTableThatLeavesAndReturnsKeepsItsAccessRules`.

**Cost.** The user must drop such a table.
