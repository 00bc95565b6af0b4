# A dropped input could not be exported after ten deployments

**Found by** a reading of the code, and then a test.

**How it showed.** `export --input` said that the job has no such input. A salvage looks for its job in the same way.

**Cause.** Its records were read through the last job that declared it, and a store remembers ten.

**Fix.** A stand-in is made of what the newest deployment records of every input.

**Test.** `DroppedInputTest.andOnceTheStoreHasForgottenItsJob` in `cli`.
