# A backup by HDFS's superuser stopped the store's clean-up

**Found by** an independent trial of other platforms.

**How it showed.** The backup's pin started an epoch of a log. The service account could not write there, so every clean-up, pin and rollback got 503.

**Cause.** Files and folders on HDFS belonged to the caller. Only local stores gave them to the store's user.

**Fix.** `StoreOwner` gives each new file and folder to the owner of `logs/charter`, if HDFS allows that. A log's epoch and entry are given away before they get their names. Another folder can stay the superuser's if the command is killed between the two calls.

**Test.** `HdfsStorageIT.whatTheSuperuserMakesInAnotherUsersStoreIsThatUsers`, and `qa/defects/backups/a-backup-by-hdfss-superuser-stops-the-stores-clean-up.py`.

**Cost.** One call to the NameNode for each connection that writes, and for the superuser two for each file.
