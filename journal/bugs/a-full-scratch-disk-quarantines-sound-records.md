# A full scratch disk quarantines sound records

**Found by** an independent trial of the journal's leads.

**How it showed.** Under `--on-poison quarantine`, three records that needed a temporary file were left out.

**Cause.** The second try, which confirms a poison record, met the same full disk.

**Fix.** The guard notes the fault as the JDK makes the exception, and that goes before any record's failure. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aFullDiskStopsTheRunWhateverTheJobMakesOfIt`.

**Cost.** A record that fills the disk by itself stops runs until an operator quarantines it. The message names its key.
