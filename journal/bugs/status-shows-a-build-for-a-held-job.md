# `status` showed a build for a held job

**Found by** an independent trial as a new user.

**How it showed.** It said "Building the new job", with a growing time, for as long as a preview lasted.

**Cause.** A held build waits on its thread, and its last progress stayed announced.

**Fix.** The build says that it has paused, and the server withdraws its progress.

**Test.** `HeldDeploymentsTest.aHeldBuildSaysThatItHasPaused`.
