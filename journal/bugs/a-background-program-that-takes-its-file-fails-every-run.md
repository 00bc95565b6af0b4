# A background program that took its file failed every run

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** A launcher returned at once, and its worker later removed the job's request file. Every run blamed the disk.

**Cause.** [An earlier fix](a-cleaner-takes-a-file-while-a-program-runs.md) blamed the machine for any loss after the job's last program had ended.

**Fix.** That rule is undone, and the canary stays. To follow detached processes through `/proc` would still have failed a client that hands its file to a daemon.

**Test.** `MachineFaultsTest.aProcessThatAProgramLeavesBehindMayDeleteAFile`.

**Cost.** Something that picks out one new file during such a task, and spares the canary, is missed again. Cleaners do not work so, whereas the rule stopped sound jobs for good.
