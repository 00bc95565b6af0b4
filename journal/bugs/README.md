# Bugs

One page for each bug: who found it, how it showed, its cause, its fix, its test, and what the fix cost. [The known issues](../../README.md#known-issues) list those that are open,
and [the page on fault campaigns](../fault-campaigns.md#bugs-found) the earlier ones.

- [A 304 of a page that the store lacked was accepted in silence](a-304-of-a-page-that-the-store-lacks-is-accepted.md)
- [A CSV header of 0.3.0 stopped a replay](a-csv-header-of-0.3.0-stops-a-replay.md)
- [A Debezium input never got its new field](a-debezium-input-never-got-its-new-field.md)
- [A HAVING that is never true was refused](a-having-that-is-never-true-was-refused.md)
- [A HAVING with two correlated subqueries was refused](a-having-with-two-correlated-subqueries-was-refused.md)
- [A Hive-style folder was missed from inside, or with a long line](hive-folder-is-missed-from-inside-or-with-a-long-line.md)
- [A Hudi partition brought back deleted rows](a-hudi-partition-brings-back-deleted-rows.md)
- [A Parquet MAP for a record became nulls](parquet-map-into-a-record-becomes-nulls.md)
- [A Parquet export lost an optional record without fields](parquet-export-loses-an-optional-marker.md)
- [A Parquet export merged keys that differ below a microsecond](parquet-export-merges-instant-keys.md)
- [A Parquet export of large rows exhausted the heap](parquet-export-of-large-rows-exhausts-the-heap.md)
- [A Parquet file of 248 bytes ended every server](small-parquet-file-ends-every-server.md)
- [A Parquet page of no values made a sound file corrupt](an-empty-parquet-page-is-called-corrupt.md)
- [A Parquet row with a billion elements filled any heap](small-parquet-file-freezes-a-server.md)
- [A Parquet struct of binaries was decoded as Base64 into a map](parquet-struct-of-binaries-is-read-as-base64.md)
- [A Parquet upload's temporary copy had no checksum](a-parquet-uploads-temporary-copy-has-no-checksum.md)
- [A PostgreSQL reader saw a replaced table empty](a-postgres-reader-sees-a-replaced-table-empty.md)
- [A PostgreSQL rewrite lost a user's committed values](a-postgres-rewrite-loses-a-users-committed-values.md)
- [A PostgreSQL standby showed two versions at once](a-postgres-standby-shows-two-versions-at-once.md)
- [A PostgreSQL table that returned lost its access rules](a-postgres-table-that-returns-loses-its-access-rules.md)
- [A WARC that was cut in a header, and then appended to, was accepted](a-warc-that-is-cut-in-a-header-is-accepted.md)
- [A ZooKeeper secret that was set later closed nothing](zookeeper-secret-that-is-set-later-closes-nothing.md)
- [A `FILTER` in `HAVING` read an alias](a-filter-in-having-read-an-alias.md)
- [A `GROUP BY` that repeats a subquery was refused](a-group-by-that-repeats-a-subquery-was-refused.md)
- [A `StringSource` of Spring could not be compiled](a-string-source-of-spring-cannot-be-compiled.md)
- [A `Transformer` gave back another resolver than the job's](a-transformer-gives-back-another-resolver.md)
- [A `WARC-Date` without a zone let an old page win](a-warc-date-without-a-zone-lets-an-old-page-win.md)
- [A `deploy` that cannot load the live job asks again for unlabelled answers](a-deploy-that-cannot-load-the-live-job-asks-again-for-unlabelled-answers.md)
- [A `serve` that failed changed what is kept](a-serve-that-fails-changes-what-is-kept.md)
- [A backfill hid a clock from the sampled check](a-backfill-hides-a-clock-from-the-sampled-check.md)
- [A background program that took its file failed every run](a-background-program-that-takes-its-file-fails-every-run.md)
- [A backlog of large Kafka messages exhausted the heap](a-backlog-of-large-kafka-messages-exhausts-the-heap.md)
- [A backlog, or many tiny runs, stopped all runs with "Too many open files"](a-backlog-of-batches-is-never-published.md)
- [A backup at the same path on another machine joined its original's election](a-copy-at-the-same-path-joins-its-originals-election.md)
- [A backup before the upgrade shuts out the old release](a-backup-before-the-upgrade-shuts-out-the-old-release.md)
- [A backup beside a repair showed its original's later rows](a-backup-beside-a-repair-shows-its-originals-later-rows.md)
- [A backup by HDFS's superuser stopped the store's clean-up](a-backup-by-hdfss-superuser-stops-the-stores-clean-up.md)
- [A backup by root stopped the store's clean-up](a-backup-by-root-stops-the-stores-clean-up.md)
- [A backup by this release blinds `416f7b0e` to its linked folders (open)](a-backup-by-this-release-blinds-416f7b0e-to-its-links.md)
- [A backup called a job live without its cutover](backup-calls-an-unbuilt-job-live.md)
- [A backup dropped a file after one read error](a-backup-drops-a-file-after-one-read-error.md)
- [A backup to a slow disk never ended under frequent rollbacks](a-backup-to-a-slow-disk-chases-rollbacks.md)
- [A backup took a failed `stat` for an empty file](a-backup-takes-a-failed-stat-for-an-empty-file.md)
- [A backup without its newest log entries passed `verify`](a-backup-without-its-newest-log-entries-passes-verify.md)
- [A backup's time grew with the square of the kept versions](a-backups-time-grew-with-the-square-of-the-kept-versions.md)
- [A bad escape in a path got 500](a-bad-escape-in-a-path-gets-500.md)
- [A bad key after a compaction lost the position](a-bad-key-after-a-compaction-lost-the-position.md)
- [A bare `approve` published a result that nobody saw](a-bare-approve-publishes-a-result-that-nobody-saw.md)
- [A batch after a lost, published entry was never published](a-batch-after-a-lost-published-entry-is-never-published.md)
- [A batch of 0.1 with trailing zeros was refused when it was repeated](a-decimal-batch-of-0-1-is-refused-when-repeated.md)
- [A batch of many files failed only once all were sent](a-batch-of-many-files-failed-only-once-all-were-sent.md)
- [A batch passed by the checks of a live job that failed to load](a-batch-passes-by-the-checks-of-a-live-job-that-failed-to-load.md)
- [A batch that was once refused got 503 for ever](a-once-refused-batch-gets-503-for-ever.md)
- [A batch that was refused for a revisit was accepted by its first try](a-batch-that-is-refused-for-a-revisit-is-accepted-by-its-first-try.md)
- [A batch that was repeated after an upgrade was refused as other content](a-warc-repeated-after-the-upgrade-is-refused.md)
- [A batch without --input went to a job that never went live](batch-without-input-goes-to-a-job-that-never-goes-live.md)
- [A begun entry damaged a foreign copy](a-begun-entry-damages-a-foreign-copy.md)
- [A block that vanished on Spark got the job blamed](a-vanished-block-gets-the-job-blamed.md)
- [A boot with a slow clock dropped a consumer's unread changes](a-boot-with-a-slow-clock-drops-a-consumers-unread-changes.md)
- [A boot with a slow clock ended a pin](a-boot-with-a-slow-clock-ends-a-pin.md)
- [A bucket's files of one second were taken by name](a-buckets-files-of-one-second-are-taken-by-name.md)
- [A bucket's folder named `input` was taken for a store's](a-buckets-folder-named-input-is-taken-for-a-stores.md)
- [A build doubled the calls that a costly map made at once](a-build-doubles-the-calls-of-a-costly-map.md)
- [A build that lost its jump kept folders far ahead](a-branch-that-lost-its-jump-keeps-folders-far-ahead.md)
- [A build's costly map stopped the live job's versions](a-builds-costly-map-stops-the-live-jobs-versions.md)
- [A build's lease on a lost entry stopped clean-up](a-builds-lease-on-a-lost-entry-stops-clean-up.md)
- [A busy server committed to the store that took its path](a-busy-server-commits-to-the-store-that-took-its-path.md)
- [A busy server never accepted a large recrawl](a-large-recrawl-with-revisits-is-never-accepted-by-a-busy-server.md)
- [A busy server never quarantined a record that exhausted the heap](a-busy-server-never-quarantines-a-record-that-exhausts-the-heap.md)
- [A cache below a listed folder hid a new file](a-cache-below-a-listed-folder-hides-a-new-file.md)
- [A calling task whose run had lost its folder paid ten times](a-calling-task-without-its-folder-pays-ten-times.md)
- [A campaign never saw its poison page in quarantine](a-campaign-never-saw-its-poison-page-in-quarantine.md)
- [A campaign waited for a server whose worker it had killed](a-campaign-waited-for-a-server-whose-worker-it-had-killed.md)
- [A cancellation spoils a costly map](cancel-spoils-a-costly-map-and-wrong-answers-are-saved.md)
- [A cancelled `--reread` had sound revisits refused](a-cancelled-reread-has-sound-revisits-refused.md)
- [A cancelled case-sensitive job erased a live field](a-cancelled-case-sensitive-job-erases-a-live-field.md)
- [A cancelled deployment suspended the live job's order](a-cancelled-deployment-suspends-the-live-jobs-order.md)
- [A cancelled deployment voided other inputs' receipts](a-cancelled-deployment-voids-other-inputs-receipts.md)
- [A cancelled deployment's check dropped an archive's pages](a-cancelled-deployments-check-drops-an-archives-pages.md)
- [A cancelled deployment's holds crowded out the open ones](a-cancelled-deployments-holds-crowd-out-the-open-ones.md)
- [A cancelled job went live, and batches lacked its new field](a-cancelled-job-goes-live-and-batches-lack-its-field.md)
- [A cancelled job's field refused sound batches](a-cancelled-jobs-field-refuses-sound-batches.md)
- [A cancelled preview kept a built-in job from its upgrade](a-cancelled-preview-keeps-a-built-in-job-from-its-upgrade.md)
- [A captured HTTP client's settings pass for the same function](a-captured-http-clients-settings-pass-for-the-same-function.md)
- [A captured client's trust store kept the old answers](a-captured-clients-trust-store-keeps-the-old-answers.md)
- [A cast with two colons took the whole expression before it](a-cast-with-two-colons-took-the-whole-expression.md)
- [A chain of a thousand maps overflowed the stack](a-chain-of-a-thousand-maps-overflows-the-stack.md)
- [A chain of splits exhausted the heap](chain-of-splits-exhausts-the-heap.md)
- [A chained input never gets its new field](a-chained-input-never-gets-its-new-field.md)
- [A challenge without a header of its own replaced its page](a-challenge-in-a-body-replaces-its-page.md)
- [A change of fields ended a quarantine](a-change-of-fields-ends-a-quarantine.md)
- [A change of fields had an equal snapshot refused](a-change-of-fields-has-an-equal-snapshot-refused.md)
- [A change of the key nulled a large array, under a false declaration](debezium-nulls-an-array-when-its-key-changes.md)
- [A change of the key nulled a large number or text](a-change-of-the-key-nulls-a-large-number-or-text.md)
- [A change of the log level kept stale rows](deploy-keeps-stale-rows-after-a-change-of-log-level.md)
- [A change to a large array was seen until a later row undid it](a-change-to-a-large-array-that-a-later-row-undoes-is-seen.md)
- [A changed ZooKeeper secret left no leader](changed-zookeeper-secret-leaves-no-leader.md)
- [A changed static field or setting mixed rows](changed-static-field-or-setting-mixes-rows.md)
- [A charter from a backup lifts the seal](a-charter-from-a-backup-lifts-the-seal.md)
- [A cherry-pick stopped an Iceberg source](a-cherry-pick-stops-an-iceberg-source.md)
- [A class archive made Java crash, or call a wrong method](a-class-archive-makes-java-call-a-wrong-method.md)
- [A class file that was read as a resource kept stale rows](deploy-keeps-stale-rows-of-a-class-read-as-resource.md)
- [A class in a LinkedHashMap kept stale rows](class-in-linked-hash-map-keeps-stale-rows.md)
- [A class that the data names kept stale rows](deploy-keeps-stale-rows-of-a-class-named-by-data.md)
- [A class that went through the variables hid those that it read](a-class-that-walks-the-variables-hides-those-it-reads.md)
- [A clean during a repeated restore deletes declared files](a-clean-during-a-repeated-restore-deletes-declared-files.md)
- [A clean-up just after a cancellation deleted the build's answers](a-clean-up-just-after-a-cancellation-deletes-the-builds-answers.md)
- [A cleaned file that a job unpacked on first use loses rows](a-cleaned-file-that-a-job-unpacked-on-first-use-loses-rows.md)
- [A cleaned scratch folder turns sound records into failures](a-cleaned-scratch-folder-turns-sound-records-into-failures.md)
- [A cleaner by age took unpacked files and spared the canary](a-cleaner-by-age-takes-unpacked-files-and-spares-the-canary.md)
- [A cleaner during the first call had a guess saved](a-cleaner-during-the-first-call-has-a-guess-saved.md)
- [A cleaner took a file while a task or a program ran](a-cleaner-takes-a-file-while-a-program-runs.md)
- [A cleaner with a fast clock ended a pin](a-cleaner-with-a-fast-clock-ends-a-pin.md)
- [A cleaner with a slow clock shortened others' pins](a-cleaner-with-a-slow-clock-shortens-pins.md)
- [A client waited for ever after a reboot of its server](client-waits-for-ever-after-a-reboot.md)
- [A client waited for ever on a dropped connection](client-waits-for-ever-on-a-dropped-connection.md)
- [A clock that was days behind lost each long upload](a-clock-days-behind-lost-each-long-upload.md)
- [A clock that was seconds behind stopped a Kafka source for good](a-slow-clock-stops-a-kafka-source-for-good.md)
- [A clone in its original's place deletes its input (open)](a-clone-in-its-originals-place-deletes-its-input.md)
- [A clone that went on first deleted its original's input](a-clone-that-goes-on-first-deletes-its-originals-input.md)
- [A cloned volume deleted its original's input](a-cloned-volume-deletes-its-originals-input.md)
- [A closed index made each load of the OpenSearch sink fail](a-closed-index-stopped-the-opensearch-sink.md)
- [A cluster could not start in a folder with an accent](a-cluster-cannot-start-in-a-folder-with-an-accent.md)
- [A cluster of three workers stopped when one was lost](a-cluster-of-three-workers-stops-when-one-is-lost.md)
- [A column in a file overrode its partition's value](a-column-in-a-file-overrides-its-partition-value.md)
- [A column that replaced a renamed one kept its old values](a-column-that-replaces-a-renamed-one-keeps-old-values.md)
- [A comma bound as tightly as a join](a-comma-bound-as-tightly-as-a-join.md)
- [A command gave up on a restarting server](command-gives-up-on-a-restarting-server.md)
- [A comment stopped the PostgreSQL sink](a-comment-stopped-the-postgres-sink.md)
- [A commit from outside cost an Iceberg table its tag](an-outside-commit-cost-an-iceberg-table-its-tag.md)
- [A compaction brought back what a lake source had skipped](a-compaction-brings-back-what-a-lake-source-skipped.md)
- [A completed list got a sound record quarantined](a-completed-list-quarantines-a-sound-record.md)
- [A compressed 403 refused its archive](a-compressed-403-refuses-its-archive.md)
- [A constant that a costly map used made its token count](a-constant-that-a-costly-map-uses-makes-its-token-count.md)
- [A constructor was applied twice in the next module](a-constructor-is-applied-twice-in-the-next-module.md)
- [A consumer could not let go of a full disk](a-consumer-cannot-let-go-of-a-full-disk.md)
- [A consumer's step forward was refused against the manual](a-consumers-step-forward-is-refused.md)
- [A converter that replaced nulls could be confirmed](a-default-converter-was-confirmed-and-replaced-nulls.md)
- [A copied row iterated in another order](a-copied-row-iterates-in-another-order.md)
- [A copy at the root of another volume deleted its original's input](a-copy-on-another-volume-deletes-its-originals-input.md)
- [A copy at the same path overwrites its original's sink](a-copy-at-the-same-path-overwrites-its-originals-sink.md)
- [A copy between a disk and a bucket was called no store](a-copy-between-a-disk-and-a-bucket-is-no-store.md)
- [A copy from between an upgrade and its first run deleted its original's input](a-copy-just-after-an-upgrade-deletes-its-originals-input.md)
- [A copy of a chained store gives up its original's changes](a-copy-of-a-chained-store-gives-up-its-originals-changes.md)
- [A copy of a held salvage passed its check](a-copy-of-a-held-salvage-passes.md)
- [A copy of all settings mixed rows](a-copy-of-all-settings-mixes-rows.md)
- [A copy of the variables overflowed Guava's maps](a-copy-of-the-variables-overflows-guavas-maps.md)
- [A copy that shared `logs/` broke its original](a-copy-that-shares-its-logs-breaks-its-original.md)
- [A copy with other partitions accepts a batch that stops all runs](a-copy-with-other-partitions-accepts-a-batch-that-stops-all-runs.md)
- [A copy without state stops its sinks](a-copy-without-state-stops-its-sinks.md)
- [A corrected file in a watched folder undoes newer files](a-corrected-file-in-a-watched-folder-undoes-newer-files.md)
- [A corrected file that came back undid newer files](a-corrected-file-that-comes-back-undoes-newer-files.md)
- [A corrected name mapping never reached the input](a-corrected-name-mapping-never-reaches-the-input.md)
- [A correction of a list's last nulls ended no quarantine](a-lists-last-nulls-end-no-quarantine.md)
- [A correction that came during a held run started no run](a-correction-during-a-held-run-starts-no-run.md)
- [A costly call that was streaming its answer was stopped](a-costly-call-that-is-streaming-its-answer-is-stopped.md)
- [A costly client's static token makes runs full (open)](a-costly-clients-static-token-makes-runs-full.md)
- [A costly map hid a file that a step shared](a-costly-map-hides-a-file-that-a-step-shares.md)
- [A costly map that was edited under its label mixed answers](costly-map-edited-under-its-label-mixes-answers.md)
- [A costly map's files counted on the common pool](a-costly-maps-files-count-on-the-common-pool.md)
- [A costly map's initializer that filled a shared map mixed rows](a-costly-maps-initializer-that-fills-a-shared-map-mixes-rows.md)
- [A costly map's last failure could spoil later answers](a-costly-maps-last-failure-spoils-later-answers.md)
- [A costly map's token file made runs full](a-costly-maps-token-file-makes-runs-full.md)
- [A crowd of uploads took all threads](a-crowd-of-uploads-took-all-threads.md)
- [A cut WARC record swallowed the next](cut-warc-record-swallows-the-next.md)
- [A cut WARC record with only a payload digest swallowed the next](cut-warc-record-with-a-payload-digest-swallows-the-next.md)
- [A cut answer is a step without changes](a-cut-answer-is-a-step-without-changes.md)
- [A cut-off broker hid a tombstone](a-cut-off-broker-hides-a-tombstone.md)
- [A cut-off broker stopped a source for good](a-cut-off-broker-stops-a-source-for-good.md)
- [A cutover failed on batches that a rival had cleaned up](a-cutover-fails-on-batches-that-a-rival-has-cleaned-up.md)
- [A cutover published a Debezium input's unfilled field](a-cutover-published-a-debezium-inputs-unfilled-field.md)
- [A cutover without a server took the pending batches along](a-cutover-without-a-server-takes-batches-along.md)
- [A damaged newest version hid all records from a salvage](a-damaged-newest-version-hides-all-records-from-a-salvage.md)
- [A damaged newest version let a held batch pass](a-damaged-newest-version-lets-a-held-batch-pass.md)
- [A damaged newest version let a salvage go backwards](a-damaged-newest-version-lets-a-salvage-go-backwards.md)
- [A damaged store left its late batches behind](a-damaged-store-leaves-its-late-batches-behind.md)
- [A data-only restore left a PostgreSQL table stale](a-data-only-restore-leaves-a-postgres-table-stale.md)
- [A data-only restore was still missed (partly open)](a-data-only-restore-was-still-missed.md)
- [A decimal lost its scale while a widening was built](a-decimal-loses-its-scale-while-a-widening-is-built.md)
- [A declared `TZ` is accepted and ignored](a-declared-tz-is-accepted-and-ignored.md)
- [A deep function before an overflowing chain got a sound record blamed](a-deep-function-before-an-overflowing-chain-blames-a-sound-record.md)
- [A default pipeline showed a late tombstone](a-default-pipeline-showed-a-late-tombstone.md)
- [A delete before an incremental snapshot stopped a sound source](a-delete-before-an-incremental-snapshot-stops-a-source.md)
- [A delete marker in another letter case was ignored without a word](a-marker-in-another-case-is-ignored-without-a-word.md)
- [A delete missed a row in a PostgreSQL partition](a-delete-misses-a-row-in-a-postgres-partition.md)
- [A delete removed the wrong row under another replica identity](debezium-deletes-the-wrong-row-under-another-replica-identity.md)
- [A delete under another key converter deleted nothing](a-debezium-delete-under-another-key-deletes-nothing.md)
- [A deleted key stayed after a `--reread`](a-deleted-key-stays-after-a-reread.md)
- [A deployment during a takeover left no store open](a-deployment-during-a-takeover-leaves-no-store-open.md)
- [A deployment forgot the payloads that came during its build](a-deployment-forgets-the-payloads-that-came-during-its-build.md)
- [A deployment hid a changing map, and corrupted its sums](a-deployment-hides-a-changing-map-and-corrupts-its-sums.md)
- [A deployment kept stale line numbers](deploy-keeps-stale-line-numbers.md)
- [A deployment that respelled a field erased it in the live job](a-deployment-that-respells-a-field-erases-it-in-the-live-job.md)
- [A deposed NameNode made a batch of stale files](deposed-namenode-makes-a-batch-of-stale-files.md)
- [A deposed NameNode makes `submit` refuse sound files (open)](a-deposed-namenode-makes-submit-refuse-sound-files.md)
- [A deposed leader could end its successor's application](a-deposed-leader-may-end-its-successors-application.md)
- [A descending set turned sound records into failures](a-descending-set-in-a-row-turns-sound-records-into-failures.md)
- [A discarded job stayed in memory](a-discarded-job-stays-in-memory.md)
- [A disk that hung under a costly map stopped all versions, and `cancel`](a-hung-disk-under-a-costly-map-stops-all-versions.md)
- [A disk that was rolled back used version numbers again](a-disk-that-is-rolled-back-uses-version-numbers-again.md)
- [A double was rounded to a float until the cutover](a-double-is-rounded-to-a-float-until-the-cutover.md)
- [A double was still rounded if the upgrade came during its deployment](a-double-is-rounded-after-an-upgrade-during-its-deployment.md)
- [A dozen slow clients shut out large uploads](a-dozen-slow-clients-shut-out-large-uploads.md)
- [A drop after noise ended a quarantine](a-drop-after-noise-ends-a-quarantine.md)
- [A dropped field that was noise ended a quarantine](a-dropped-field-that-was-noise-ends-a-quarantine.md)
- [A dropped input could not be exported after ten deployments](a-dropped-input-cannot-be-exported-after-ten-deployments.md)
- [A dropped input uses up the quarantine limit](dropped-input-uses-up-the-quarantine-limit.md)
- [A dropped table lost all its Iceberg tags](a-dropped-table-loses-all-its-iceberg-tags.md)
- [A duplicate's answer confirmed an entry without a witness](a-duplicates-answer-confirms-an-entry-without-a-witness.md)
- [A failed deployment's answers went to a corrected function](abandoned-answers-return-unannounced.md)
- [A failed replay takes away the choice to skip](a-failed-replay-takes-away-the-choice-to-skip.md)
- [A failed scratch disk flooded the lasting disks with logs](a-failed-scratch-disk-floods-the-lasting-disks-with-logs.md)
- [A failure printed a record's control characters](a-failure-prints-a-records-control-characters-on-the-terminal.md)
- [A fast producer stopped a quiet topic's source for good](a-fast-producer-stops-a-quiet-kafka-source.md)
- [A field behind a clamping accessor changed in a join](a-field-behind-a-clamping-accessor-changes-in-a-join.md)
- [A field that is deployed with the upgrade is never filled in](a-field-deployed-with-the-upgrade-is-never-filled.md)
- [A field that waited at the upgrade still went live unfilled](a-field-that-waited-at-the-upgrade-still-went-live-unfilled.md)
- [A file that a costly map handed on from afar mixed rows](a-file-that-a-costly-map-hands-on-from-afar-mixes-rows.md)
- [A file that a costly map handed to a setter mixed rows](a-file-that-a-costly-map-hands-to-a-setter-mixes-rows.md)
- [A file that a costly map loaded lazily mixed rows](a-file-that-a-costly-map-loads-lazily-mixes-rows.md)
- [A file that a costly map put in a library's cache mixed rows](a-file-that-a-costly-map-puts-in-a-librarys-cache-mixes-rows.md)
- [A file that a library passes on for a costly map mixes rows (open)](a-file-that-a-library-passes-on-for-a-costly-map-mixes-rows.md)
- [A file that a step named for native code mixed rows](a-file-that-a-step-names-for-native-code-mixes-rows.md)
- [A file that a step read by a channel could change during a run](a-file-read-by-a-channel-may-change-during-a-run.md)
- [A file that a step read by random access mixed rows](a-file-read-by-random-access-mixes-rows.md)
- [A file that another program reads mixes rows](a-file-that-another-program-reads-mixes-rows.md)
- [A file that native code writes makes every run full (open)](a-file-that-native-code-writes-makes-every-run-full.md)
- [A file that only native code names mixes rows (open)](a-file-that-only-native-code-names-mixes-rows.md)
- [A file that plain literals named mixed rows](a-file-named-by-plain-literals-mixes-rows.md)
- [A file that the JDK opened by itself mixed rows](a-file-that-the-jdk-opens-mixes-rows.md)
- [A file that was added below a walked folder mixed rows](a-file-added-below-a-walked-folder-mixes-rows.md)
- [A file that was added to a folder which a library lists mixed rows](a-file-added-to-a-folder-that-a-library-lists-mixes-rows.md)
- [A file that was corrected before the rollback undid newer files](a-file-corrected-before-the-rollback-undoes-newer-files.md)
- [A file that was opened ahead replaced a finished one](a-file-opened-ahead-replaces-a-finished-one.md)
- [A file that was read on first use mixed rows](file-read-on-first-use-mixes-rows-without-warning.md)
- [A file whose name a step computed mixed rows](a-file-whose-name-is-computed-mixes-rows.md)
- [A final pipeline stopped the OpenSearch sink](a-final-pipeline-stops-the-opensearch-sink.md)
- [A finished export stopped clean-up for an hour](finished-export-stops-clean-up-for-an-hour.md)
- [A finished file of another user is overtaken by a newer one](a-finished-file-of-another-user-is-overtaken-by-a-newer-one.md)
- [A first commit filled a lost slot of an older epoch](a-first-commit-fills-a-lost-slot-of-an-older-epoch.md)
- [A first load kept rows that the table lacks](a-first-load-keeps-rows-that-the-table-lacks.md)
- [A first read that changed replicas kept a deleted key](a-first-read-that-changes-replicas-keeps-a-deleted-key.md)
- [A first read took a key whose tombstone had expired in a new partition](a-first-read-takes-a-key-whose-tombstone-expired.md)
- [A flipped bit in the shuffle was published](flipped-partition-in-the-shuffle-is-published.md)
- [A folder source's replay drops files that were deleted once taken](a-folder-sources-replay-drops-files-that-were-deleted-once-taken.md)
- [A folder that is mounted into two stores loses input](a-folder-that-is-mounted-into-two-stores-loses-input.md)
- [A folder with two builds deployed the old one](folder-with-two-builds-deploys-the-old-one.md)
- [A folder's source undoes later batches after a salvage](a-folder-source-undoes-later-batches-after-a-salvage.md)
- [A forced policy hid rows from the PostgreSQL sink](a-forced-policy-hid-rows-from-the-postgres-sink.md)
- [A forgotten deployment was reported as not made](a-forgotten-deployment-was-reported-as-not-made.md)
- [A fourth control machine left no NameNode](a-fourth-control-machine-leaves-no-namenode.md)
- [A front for another class's cache mixed rows](a-front-for-another-classs-cache-mixes-rows.md)
- [A frozen Iceberg writer showed an older snapshot](a-frozen-iceberg-writer-shows-an-older-snapshot.md)
- [A frozen `init` undid later deployments](a-frozen-init-undoes-later-deployments.md)
- [A frozen clean-up deleted files of the store that took its path](a-frozen-clean-up-deletes-files-of-the-store-that-took-its-path.md)
- [A frozen leader committed a file of a removed source](a-frozen-leader-commits-a-file-of-a-removed-source.md)
- [A frozen leader committed a reload that was refused](a-frozen-leader-commits-a-reload-that-was-refused.md)
- [A frozen leader's executors went on calling beside the new leader's run](a-frozen-leaders-executors-go-on-calling.md)
- [A frozen server accepted part of a refused inbox batch](a-frozen-server-accepts-part-of-a-refused-inbox-batch.md)
- [A frozen server deleted the export that had replaced its own](frozen-server-deletes-the-export-that-replaced-its-own.md)
- [A frozen server removed a source that was added again](a-frozen-server-removes-a-connector-that-was-added-again.md)
- [A frozen server repeated a reload or a skip](a-frozen-server-repeats-a-source-sync-over-later-batches.md)
- [A frozen target held up deployments and other sinks](a-frozen-target-holds-up-deployments-and-other-sinks.md)
- [A frozen target stopped all runs on a cluster](a-frozen-target-stops-all-runs-on-a-cluster.md)
- [A full HDFS was not known as full](a-full-hdfs-is-not-known-as-full.md)
- [A full backlog gave a source advice that it cannot follow](a-full-backlog-keeps-out-a-sources-correction.md)
- [A full ext4 disk kept the files of dead runs](a-full-ext4-disk-keeps-the-files-of-dead-runs.md)
- [A full network restarted a large run](a-full-network-restarts-a-large-run.md)
- [A full run stopped all versions while it checked the kept ones](a-full-run-stopped-all-versions-while-it-checked-the-kept-ones.md)
- [A full run that switched jobs erased too little, and did not say so](a-full-run-that-switches-jobs-erases-too-little.md)
- [A full run with a smaller heap quarantined kept records](a-full-run-with-a-smaller-heap-quarantines-kept-records.md)
- [A full scratch disk quarantines sound records](a-full-scratch-disk-quarantines-sound-records.md)
- [A full scratch disk turns sound records into failures](a-full-scratch-disk-turns-sound-records-into-failures.md)
- [A full temporary folder called sound Parquet bad](full-temporary-folder-calls-sound-parquet-bad.md)
- [A future that nobody read hid a lack of memory](a-future-that-nobody-reads-hides-a-lack-of-memory.md)
- [A gateway's 200 passed for no changes, or for a pin](a-gateways-200-passes-for-no-changes-or-a-pin.md)
- [A gateway's 403, 302, 499 or page of HTML called a batch refused that may have been accepted](a-gateways-own-answer-is-taken-for-a-refusal.md)
- [A gateway's 404 counted as a missing Iceberg table](a-gateways-404-counts-as-a-missing-iceberg-table.md)
- [A gateway's 404 counted as a missing object](a-gateways-404-counts-as-a-missing-object.md)
- [A gateway's 404 or 408 called a batch refused that may have been accepted](a-gateway-refuses-an-accepted-batch.md)
- [A getter that was called by reflection made a token count](a-getter-by-reflection-makes-a-token-count.md)
- [A group that may only read a store could replace its jobs](a-reading-group-can-replace-the-jobs.md)
- [A guarded subquery paired all its rows with all outer keys](a-guarded-subquery-paired-all-rows.md)
- [A half-closed connection called a sound batch wrong](half-closed-connection-calls-a-sound-batch-wrong.md)
- [A header could override the method](a-header-overrides-the-method.md)
- [A header that was too long lost its connection without an answer](a-long-header-is-closed-without-its-answer.md)
- [A held batch passed together with a published one that a salvage sent again](a-held-batch-passes-with-a-resent-published-one.md)
- [A hold for a reload never lifted if the old job failed](a-hold-for-a-reload-never-lifted-if-the-old-job-failed.md)
- [A hold or an outage lets a poison record fail a sound deployment](a-hold-or-an-outage-lets-a-poison-record-fail-a-sound-deployment.md)
- [A hold that a rollback had closed could be approved](a-closed-hold-can-be-approved.md)
- [A host that was listed twice passed for a spare](a-host-that-is-listed-twice-passes-for-a-spare.md)
- [A job cannot use the JDK's seeded generators](a-job-cannot-use-the-jdks-seeded-generators.md)
- [A job for a newer Java makes servers refuse sound batches](a-job-for-a-newer-java-makes-servers-refuse-sound-batches.md)
- [A job gets no content type for files that Java knows](a-job-gets-no-content-type-for-files-that-java-knows.md)
- [A job on an H2 file never runs incrementally](a-job-on-an-h2-file-never-runs-incrementally.md)
- [A job that always exhausted direct memory never failed its deployment](a-job-that-always-exhausts-direct-memory-never-fails-its-deployment.md)
- [A job that closed `System.out` silenced the process](a-job-that-closes-system-out-silences-the-process.md)
- [A job that could not be inspected hid what a costly map loaded](a-job-that-cannot-be-inspected-hides-what-a-costly-map-loads.md)
- [A job that fitted the executors' heap had every tick's records quarantined](a-job-that-fits-the-executors-heap-has-its-ticks-quarantined.md)
- [A job that had grown by small batches never turned to a full run](a-grown-job-never-turns-to-a-full-run.md)
- [A job that is loaded afresh cannot load its native library](a-reloaded-job-cannot-load-its-native-library.md)
- [A job that is loaded afresh loses its JDBC driver](a-reloaded-job-loses-its-jdbc-driver.md)
- [A job that logged its process's number could not run on Spark](a-job-that-logs-its-process-id-cannot-run-on-spark.md)
- [A job that logged to a file and read a model never published](a-job-that-logs-to-a-file-and-reads-a-model-never-publishes.md)
- [A job that was being built hid the live job's input](a-building-job-hides-the-live-jobs-input.md)
- [A job that was loaded afresh could not get its port or its lock](a-reloaded-job-cannot-get-its-port-or-lock.md)
- [A job that went through all settings could not run on Spark](a-job-that-walks-the-settings-cannot-run-on-spark.md)
- [A job whose tables were all empty kept the state of every old version](empty-tables-keep-old-state.md)
- [A job with a sorted map of Guava's could not run on Spark](a-sorted-map-of-guava-cannot-run-on-spark.md)
- [A job with direct buffers failed every tick on the workers](a-job-with-direct-buffers-fails-every-tick-on-the-workers.md)
- [A job with programs or native code missed the loss of a new scratch file](a-job-with-programs-misses-the-loss-of-a-new-scratch-file.md)
- [A job's log lines landed in the results of commands](a-jobs-log-lines-land-in-changes-and-json.md)
- [A job's own delete is taken for the machine's fault](a-jobs-own-delete-is-taken-for-the-machines-fault.md)
- [A join changed a large array for other partners](a-join-changes-a-large-array-for-other-partners.md)
- [A join copied its large side to every bucket](a-join-copies-its-large-side-to-every-bucket.md)
- [A join to an aggregate by a decimal key doubled rows](decimal-key-join-doubles-rows.md)
- [A kept entry hid a key from an erasure](a-kept-entry-hides-a-key-from-an-erasure.md)
- [A key or a date format from define mixed rows](a-key-or-a-date-format-from-define-mixes-rows.md)
- [A key that later became deferrable lost rows](a-key-that-later-became-deferrable-loses-rows.md)
- [A key that was retyped to an instant lost a user's values](a-key-retyped-to-an-instant-loses-a-users-values.md)
- [A killed build stopped clean-up for ten minutes, even after `cancel`](a-killed-build-stops-clean-up-for-ten-minutes.md)
- [A killed cancel with a fast clock cancelled every run](a-killed-cancel-with-a-fast-clock-cancels-every-run.md)
- [A killed clean-up left its trash](a-killed-clean-up-leaves-its-trash.md)
- [A killed server's compaction kept its files](a-killed-servers-compaction-keeps-its-files.md)
- [A killed slow writer held the others for five minutes](a-killed-slow-writer-held-the-others-for-five-minutes.md)
- [A killing record was never quarantined if each start had a new temporary folder](a-killing-record-is-never-quarantined-if-each-start-has-a-new-tmp.md)
- [A killing record was never quarantined if pods started slowly](a-killing-record-is-never-quarantined-if-pods-start-slowly.md)
- [A lack of memory in a future went unseen](a-lack-of-memory-in-a-future-goes-unseen.md)
- [A lack of memory that the job caught gave wrong rows on the workers](a-caught-lack-of-memory-gives-wrong-rows-on-the-workers.md)
- [A lagging consumer's changes exhausted the heap](a-lagging-consumers-changes-exhaust-the-heap.md)
- [A lake file that was added again under its old name was not read](a-file-that-is-added-again-under-its-old-name-is-not-read.md)
- [A lake source missed a repeated key whose hash a removed key had](a-lake-source-misses-a-repeated-key-whose-hash-a-removed-key-has.md)
- [A large export stayed on the resident workers](a-large-export-stays-on-the-resident-workers.md)
- [A large page exhausted a small server's heap](a-large-page-exhausts-a-small-servers-heap.md)
- [A late `sink sync` took the target back from a restored store](a-late-sink-sync-takes-the-target-back.md)
- [A late batch for a dropped input failed a deployment](a-late-batch-for-a-dropped-input-fails-a-deployment.md)
- [A late cancellation took a later preview's rows](a-late-cancellation-takes-a-later-previews-rows.md)
- [A late change to a huge array is seen until a later row undoes it (open)](a-late-change-to-a-huge-array-that-a-later-row-undoes-is-seen.md)
- [A late copy of `cancel` stopped a later run](a-late-cancel-stops-a-later-run.md)
- [A late line revived what a snapshot had deleted](a-late-line-revives-what-a-snapshot-deleted.md)
- [A late request deleted a table that the OpenSearch sink kept](a-late-request-deletes-a-table-that-the-opensearch-sink-keeps.md)
- [A later entry hid a pin that a slow clock had dated](a-later-entry-hides-a-pin-that-a-slow-clock-dated.md)
- [A later map spoiled the scratch buffer of `tryFlatMap`](a-later-map-spoils-the-scratch-buffer-of-try-flat-map.md)
- [A later snapshot of one row left the deleted rows](a-snapshot-of-one-row-leaves-deleted-rows.md)
- [A leader that could not reach HDFS kept the lead](leader-without-hdfs-keeps-the-lead.md)
- [A leader that no executor reached gave way late](a-leader-that-no-executor-reaches-gives-way-late.md)
- [A leader that no executor reached kept the lead for minutes](a-leader-that-no-executor-reaches-keeps-the-lead.md)
- [A leader that sees another folder skips files and reorders them](a-leader-that-sees-another-folder-skips-files-and-reorders-them.md)
- [A leader that was split off in a long run took the lead back](a-leader-split-off-in-a-long-run-takes-the-lead-back.md)
- [A leader whose puts were lost stopped uploads at all servers](a-leader-whose-puts-are-lost-stops-uploads-at-all-servers.md)
- [A leader with an older `--keep` expired what the store was told to keep](a-leader-with-an-older-keep-expires-what-the-store-was-told-to-keep.md)
- [A leader's own call hid its closed port](a-leaders-own-call-hides-its-closed-port.md)
- [A leap second merged two input keys](a-leap-second-merges-two-input-keys.md)
- [A library's computed name escaped `--reread`](a-librarys-computed-name-escapes-reread.md)
- [A line without its order field undid newer records](a-line-without-its-order-value-undoes-newer-records.md)
- [A link hid the folder `deleted=true`, and its deletes became upserts](a-link-hides-a-partition-folder.md)
- [A link in the inbox showed a file that its maker could not read](a-link-in-the-inbox-shows-a-file-that-its-maker-cannot-read.md)
- [A link to an odd IPv6 host counted only on a newer Java](a-zone-in-a-host-counts-only-on-a-newer-java.md)
- [A link to the store pauses its sources](a-link-to-the-store-pauses-its-sources.md)
- [A linked inbox took a file that was being written](linked-inbox-takes-a-file-that-is-being-written.md)
- [A list in one header field exhausted the heap](a-list-in-one-header-exhausts-the-heap.md)
- [A list that the results of `tryFlatMap` share got a sound record quarantined](a-list-that-the-results-of-try-flat-map-share-quarantines-a-sound-record.md)
- [A log entry from a backup was not the original's](a-log-entry-from-a-backup-is-not-the-originals.md)
- [A lone server published no more after a moment without threads](a-lone-server-stops-after-a-moment-without-threads.md)
- [A long chain of maps overflowed the stack](a-long-chain-of-maps-overflows-the-stack.md)
- [A long chain of streams had sound records blamed](a-long-chain-of-streams-blames-sound-records.md)
- [A long name in the inbox was never taken, or never returned](long-inbox-name-is-never-taken-or-returned.md)
- [A long replay dropped files that were deleted meanwhile](a-long-replay-drops-files-that-are-deleted-meanwhile.md)
- [A long round outlasted another process's erasing](a-long-round-outlasts-another-processes-erasing.md)
- [A long run waited too long for silent holders](a-long-run-waits-too-long-for-silent-holders.md)
- [A long set in one line froze a server](a-long-set-in-one-line-freezes-a-server.md)
- [A loss of power emptied a salvage's lost keys](a-loss-of-power-empties-a-salvages-lost-keys.md)
- [A loss of power emptied the operator's settings](a-loss-of-power-empties-the-operators-settings.md)
- [A lost entry of the batch log blocked a salvage](a-lost-entry-of-the-batch-log-blocks-a-salvage.md)
- [A lost last entry hid all but one of its batches](a-lost-last-entry-hides-all-but-one-of-its-batches.md)
- [A lost scratch folder stopped all versions](lost-scratch-folder-stops-all-versions.md)
- [A lowered retention hid a shared input's tombstone](a-lowered-retention-hid-a-shared-inputs-tombstone.md)
- [A machine whose name was gone stopped the cluster](machine-whose-name-is-gone-stops-the-cluster.md)
- [A map after `saved` stopped all runs at one record](a-map-after-saved-rows-stops-all-runs-at-one-record.md)
- [A map changed the bytes that a pushed-down top saw](a-map-changes-the-bytes-of-a-pushed-down-top.md)
- [A map changed the bytes that other steps saw](map-changes-the-bytes-of-other-steps.md)
- [A map sorted the list that other steps saw](a-map-sorts-the-list-of-other-steps.md)
- [A map that ignores case found nothing in the next module](a-map-that-ignores-case-finds-nothing-in-the-next-module.md)
- [A map that keeps its zeros passed the check of the laws](a-map-that-keeps-its-zeros-passes-the-check.md)
- [A map's set-up gets a sound record quarantined](a-maps-set-up-gets-a-sound-record-quarantined.md)
- [A merge in place miscounted equal values](merge-in-place-miscounts-equal-values.md)
- [A method reference hid a lack of memory](a-method-reference-hides-a-lack-of-memory.md)
- [A missing inbox path was a duplicate of another input's batch](missing-inbox-path-is-a-duplicate-of-another-input.md)
- [A model of a library that counts processors mixed rows](a-model-of-a-library-that-counts-processors-mixes-rows.md)
- [A model that only the workers had mixed rows](a-model-that-only-workers-have-mixes-rows.md)
- [A model with its loading time mixed rows](a-model-with-its-loading-time-mixes-rows.md)
- [A moved key's compacted tombstone went unnoticed](a-moved-keys-compacted-tombstone-went-unnoticed.md)
- [A moved store could not take its metadata from a backup](a-moved-store-cannot-take-its-charter-from-a-backup.md)
- [A name that starts with -h submitted nothing, with exit 0](a-name-that-starts-with-dash-h-submits-nothing-with-exit-0.md)
- [A narrowed `DECIMAL` kept values that do not fit](a-narrowed-decimal-kept-values-that-do-not-fit.md)
- [A negated constant made a class that Java cannot load](a-negated-constant-made-a-class-that-cannot-load.md)
- [A nested Parquet column was missed without a warning](a-nested-parquet-column-is-missed-without-a-warning.md)
- [A new Java let a held deployment replace the live job](a-new-java-lets-a-held-deployment-replace-the-live-job.md)
- [A new PostgreSQL column was out of order](a-new-postgres-column-is-out-of-order.md)
- [A new ZooKeeper path never published](a-new-zookeeper-path-never-publishes.md)
- [A new field brought back rows that were skipped before the upgrade](a-new-field-brings-back-rows-that-were-skipped-before-the-upgrade.md)
- [A new field dropped a user's PostgreSQL column](a-new-field-drops-a-users-postgres-column.md)
- [A new field dropped the access rules of a sink's table](a-new-field-drops-the-access-rules-of-a-sinks-table.md)
- [A new field emptied another that a cancelled preview had stored](a-new-field-empties-one-of-a-cancelled-preview.md)
- [A new field erased values in a user's PostgreSQL history](a-new-field-erases-values-in-a-users-postgres-history.md)
- [A new field made the dump of a user's inheriting table unrestorable](a-new-field-makes-the-dump-of-a-users-child-table-unrestorable.md)
- [A new field released a table source's quarantined records](a-new-field-releases-a-table-sources-quarantined-records.md)
- [A new file with an earlier name and bytes was dropped](a-new-file-with-an-earlier-name-and-bytes-is-dropped.md)
- [A new key emptied a user's PostgreSQL column](a-new-key-empties-a-users-postgres-column.md)
- [A new leader explained away a gap](a-new-leader-explained-away-a-gap.md)
- [A new leader ignored an approval](a-new-leader-ignores-an-approval.md)
- [A new project did not build under a percent sign](a-new-project-does-not-build-under-a-percent-sign.md)
- [A new record rested on a base that only a cache had](a-new-record-rests-on-a-base-that-only-a-cache-has.md)
- [A new row was refused with advice that its type forbade](a-new-row-is-refused-with-advice-that-its-type-forbids.md)
- [A new schema silently moved the PostgreSQL sink](a-new-schema-moves-the-postgres-sink.md)
- [A null became its column's default](debeziums-default-settings-turn-null-into-the-columns-default.md)
- [A number that was too large became infinity](number-too-large-becomes-infinity.md)
- [A page of a few megabytes crashed `submit`](a-long-line-crashes-a-smaller-chunk.md)
- [A page that no run took in hid a stale revisit](a-page-that-no-run-took-in-hides-a-stale-revisit.md)
- [A page's own request for JSON deleted the page](a-pages-own-request-for-json-deletes-the-page.md)
- [A parallel stream finds no plug-ins](parallel-stream-finds-no-plug-ins.md)
- [A parameter of a held `Transformer` mixed rows](a-parameter-of-a-held-transformer-mixes-rows.md)
- [A pattern's predicate from a service mixes rows](a-patterns-predicate-from-a-service-mixes-rows.md)
- [A paused clean-up ended a newer pin](a-paused-clean-up-ends-a-newer-pin.md)
- [A paused machine's clock hid a delete](a-paused-machines-clock-hides-a-kafka-delete.md)
- [A paused replay undid a batch of an opened store](a-paused-replay-undoes-a-batch-of-an-opened-store.md)
- [A paused restore deleted the logs of a store that had taken over](a-paused-restore-deletes-the-logs-of-a-store-that-has-taken-over.md)
- [A paused restore wakes and deletes the restored store's input](a-paused-restore-wakes-and-deletes-the-restored-stores-input.md)
- [A pin did not hold after a fast clock was put right](a-pin-does-not-hold-after-a-fast-clock-was-put-right.md)
- [A pin under a fast clock stopped clean-up for days](a-pin-under-a-fast-clock-stops-clean-up.md)
- [A pin under a slow clock lapsed at once](a-pin-under-a-slow-clock-lapses-at-once.md)
- [A plain `clean` or `run` expired what a server was told to keep](clean-through-a-server-ignores-its-keep.md)
- [A plain `data` folder was taken for an Iceberg table's](a-plain-data-folder-is-taken-for-iceberg.md)
- [A plain copy deleted its original's kept input](a-plain-copy-deletes-its-originals-input.md)
- [A plain copy deleted the input of a renamed original](a-plain-copy-deletes-the-input-of-a-renamed-original.md)
- [A plain copy from HDFS to a local disk used version numbers again](a-plain-copy-from-hdfs-uses-version-numbers-again.md)
- [A plain repeat never got past a function that does not return](a-plain-repeat-never-got-past-an-endless-function.md)
- [A plug-in below the working folder made runs elsewhere full](a-plugin-below-the-working-folder-makes-runs-elsewhere-full.md)
- [A poison record beside one hung disk stopped all versions](a-poison-record-beside-a-hung-disk-stops-all-versions.md)
- [A poison record failed the repair of a job that cannot be loaded](a-poison-record-fails-the-repair-of-a-dead-job.md)
- [A poison record with a long key is not named](a-poison-record-with-a-long-key-is-not-named.md)
- [A pooled PostgreSQL sink ended other clients' transactions](a-pooled-postgres-sink-kills-other-clients-transactions.md)
- [A preview that undid a drop ended quarantines](a-preview-that-undoes-a-drop-ends-quarantines.md)
- [A program on a pool of `define` makes every run full (open)](a-program-on-a-pool-of-define-makes-every-run-full.md)
- [A program that a worker loop started for a step mixed rows](a-program-that-a-worker-loop-starts-for-a-step-mixes-rows.md)
- [A prompt that is edited while its deployment waits can mix answers](a-prompt-that-is-edited-while-its-deployment-waits-mixes-answers.md)
- [A property that the JDK reads is silently ignored](a-property-that-the-jdk-reads-is-silently-ignored.md)
- [A property that was set by reflection reached the JVM](a-property-set-by-reflection-reaches-the-jvm.md)
- [A proxy's 429 deletes an accepted batch's file](a-proxys-429-deletes-an-accepted-batchs-file.md)
- [A put that a gateway repeated failed a backup](a-put-that-a-gateway-repeats-fails-a-backup.md)
- [A quarantined record was printed without its order value](a-quarantined-record-is-printed-without-its-order-value.md)
- [A quoted default turned numbers and times into text](a-quoted-default-turned-numbers-into-text.md)
- [A quotient lost its last digits on the way to an exact type](a-cast-quotient-loses-its-last-digits.md)
- [A range of a page, an interval and a folder's field passed unnoticed](parts-and-binaries-pass-for-text.md)
- [A range that was compressed afterwards replaced its page](a-range-that-is-compressed-afterwards-replaces-a-page.md)
- [A read error leaves a record in quarantine](a-read-error-leaves-a-record-in-quarantine.md)
- [A read error returned a published file as unaccepted](read-error-returns-a-published-file-as-unaccepted.md)
- [A read that fills the heap quarantines sound records](a-read-that-fills-the-heap-quarantines-sound-records.md)
- [A read-only database beside other files made runs full](a-read-only-database-beside-other-files-makes-runs-full.md)
- [A reader's unique index stopped the PostgreSQL sink](a-readers-unique-index-stops-the-postgres-sink.md)
- [A reboot stopped a store that has two paths](a-reboot-stops-a-store-that-has-two-paths.md)
- [A record stays blamed after the machine is repaired](a-record-stays-blamed-after-the-machine-is-repaired.md)
- [A record that filled the heap inside the JDK froze the server](a-record-that-fills-the-heap-in-the-jdk-freezes-the-server.md)
- [A record that fills the heap leaves a server half dead](a-record-that-fills-the-heap-leaves-a-server-half-dead.md)
- [A record that kills the process is never named](a-record-that-kills-the-process-is-never-named.md)
- [A record that waits stops runs for ever](a-record-that-waits-stops-runs-for-ever.md)
- [A recrawl with few changes left the preferred workers](a-recrawl-with-few-changes-leaves-the-preferred-workers.md)
- [A recrawl with few changes waited for Spark to start](a-recrawl-with-few-changes-waits-for-spark-to-start.md)
- [A redirect that escaped an apostrophe counted as one to itself](a-redirect-that-escapes-an-apostrophe-counts-as-a-loop.md)
- [A redirect to the host's own spelling with ß deleted its page](a-redirect-to-a-sharp-s-deletes-its-page.md)
- [A refusal before the first batch of an upgrade is not final (open)](a-refusal-before-the-first-batch-of-an-upgrade-is-not-final.md)
- [A refusal before the first run of an upgrade was not final](a-refusal-before-the-first-run-of-an-upgrade-is-not-final.md)
- [A refused batch barred the way back](refused-batch-bars-the-way-back.md)
- [A refused batch was accepted by its first try once its pages were sent](a-refused-batch-is-accepted-by-its-first-try-once-its-pages-are-sent.md)
- [A refused costly function ran all the same](a-refused-costly-function-runs-all-the-same.md)
- [A refused first batch froze the schema](refused-first-batch-freezes-the-schema.md)
- [A refused reload stops its source and happens later](a-refused-reload-stops-its-source-and-happens-later.md)
- [A refused snapshot left the inbox](a-refused-snapshot-leaves-the-inbox.md)
- [A refused snapshot showed a writer an unpublished key](a-refused-snapshot-shows-a-writer-an-unpublished-key-and-value.md)
- [A relative XML file was tied to the first working folder](a-relative-xml-file-is-tied-to-the-first-working-folder.md)
- [A release of all freed nothing after a snapshot's version](a-release-of-all-frees-nothing-after-a-snapshots-version.md)
- [A reload beside an open transaction published old values](a-reload-beside-an-open-transaction-published-old-values.md)
- [A reload brings back a file that was rolled back and skipped](a-reload-brings-back-a-file-that-was-rolled-back-and-skipped.md)
- [A reload could not repair lost Iceberg index folders](a-reload-cannot-repair-lost-iceberg-index-folders.md)
- [A reload deleted the records of messages without a key](a-kafka-reload-deletes-the-records-of-keyless-messages.md)
- [A reload forgot the content of files that were gone](a-reload-forgets-the-content-of-files-that-are-gone.md)
- [A reload left repeated rows in PostgreSQL](a-reload-leaves-repeated-rows-in-postgres.md)
- [A reload of a new folder took the old folder's order](a-reload-of-a-new-folder-takes-the-old-folders-order.md)
- [A reload of an upgraded Debezium source filled the heap](a-reload-of-an-upgraded-debezium-source-fills-the-heap.md)
- [A reload published a change that was skipped](a-reload-publishes-a-change-that-was-skipped.md)
- [A reload refuses a skipped file's copy that was taken](a-reload-refuses-a-skipped-files-copy-that-was-taken.md)
- [A reload still ended between a key's old and new value](a-reload-still-ended-between-a-keys-values.md)
- [A reload that an earlier release refused replaced the input](a-reload-that-an-earlier-release-refused-replaces-the-input.md)
- [A reload that stopped half-way published old values](a-reload-that-stops-half-way-publishes-old-values.md)
- [A reload took files that were skipped before the upgrade](a-reload-takes-files-that-were-skipped-before-the-upgrade.md)
- [A renamed store left its late batches behind](a-renamed-store-leaves-its-late-batches-behind.md)
- [A repeat after the upgrade was refused](a-repeat-after-the-upgrade-is-refused.md)
- [A repeat from the inbox failed after a cancelled deployment](inbox-repeat-fails-after-a-cancelled-deployment.md)
- [A repeat of a killed salvage printed no steps](a-repeat-of-a-killed-salvage-prints-no-steps.md)
- [A repeat of a lost entry's batch counted again](a-repeat-of-a-lost-entrys-batch-counts-again.md)
- [A repeat spent its id on other files than the first try took](repeated-inbox-glob-accepts-part-of-the-batch.md)
- [A repeat was refused after a deployment](accepted-batch-is-called-refused.md)
- [A repeat with a later fetch was refused](a-repeat-with-a-later-fetch-is-refused.md)
- [A repeat without --input was refused after a deployment](repeat-without-input-is-refused-after-a-deployment.md)
- [A repeated approval was told that nothing was approved](a-repeated-approval-is-told-that-nothing-was-approved.md)
- [A repeated archive was refused once a check skipped a revisit](a-repeated-archive-is-refused-once-a-check-skips-a-revisit.md)
- [A repeated archive was refused once the input was ordered](a-repeated-archive-is-refused-once-the-input-is-ordered.md)
- [A repeated put of the same bytes stops a source](a-repeated-put-of-the-same-bytes-stops-a-source.md)
- [A repeated replay goes back to the retired job](a-repeated-replay-goes-back-to-the-retired-job.md)
- [A repeated replay keeps a source that was removed](a-repeated-replay-keeps-a-source-that-was-removed.md)
- [A repeated restore dropped the cluster's first batch, or closed its store](a-repeated-restore-drops-the-clusters-first-batch.md)
- [A repeated restore misses new sources sinks and pins](a-repeated-restore-misses-new-sources-sinks-and-pins.md)
- [A repeated restore replaced the logs of an opened store](a-repeated-restore-replaced-the-logs-of-an-opened-store.md)
- [A repeated restore that filled the disk could not be cleaned](a-repeated-restore-that-fills-the-disk-cannot-be-cleaned.md)
- [A repeated snapshot left deleted rows](a-repeated-debezium-snapshot-leaves-deleted-rows.md)
- [A replay dropped the first content of a reused name](a-replay-drops-the-first-content-of-a-reused-name.md)
- [A replay forgets what the store was told to keep](a-replay-forgets-what-the-store-was-told-to-keep.md)
- [A replay ignores the record budget](a-replay-ignores-the-record-budget.md)
- [A replay kept lapses that a rollback had undone](a-replay-keeps-lapses-that-a-rollback-undid.md)
- [A replay kept order values that two deployments had dropped](a-replay-keeps-order-values-that-two-deployments-dropped.md)
- [A replay lets a held deployment pass its checks](a-replay-lets-a-held-deployment-pass-its-checks.md)
- [A replay of two sources undid newer files](a-replay-of-two-sources-undoes-newer-files.md)
- [A replay publishes a held batch](a-replay-publishes-a-held-batch.md)
- [A replay quarantines a record that the old store published](a-replay-quarantines-a-record-that-the-old-store-published.md)
- [A replay runs the newest job on the version that a rollback returns to](a-replay-runs-the-newest-job-on-a-rollbacks-old-version.md)
- [A replay takes nothing after a source moved to another input](a-replay-takes-nothing-after-a-source-moved-to-another-input.md)
- [A replay that published nothing dropped a lapse](a-replay-that-publishes-nothing-drops-a-lapse.md)
- [A replay undid a skip from before the upgrade](a-replay-undoes-a-skip-from-before-the-upgrade.md)
- [A replay with skip approves a failed check](a-replay-with-skip-approves-a-failed-check.md)
- [A replay without versions kept lapsed order values](a-replay-without-versions-keeps-lapsed-order-values.md)
- [A replay without versions repeated a quarantine that had done nothing](a-replay-without-versions-repeats-a-void-quarantine.md)
- [A replay's skip took a change of order along](a-skip-takes-a-change-of-order-along.md)
- [A replayed archive loses a revisit's date](a-replayed-archive-loses-a-revisits-date.md)
- [A replayed deployment that had never gone live dropped a field](a-replayed-deployment-that-never-went-live-drops-a-field.md)
- [A replayed rollback after a cutover dropped a field of the good batches](a-replayed-rollback-after-a-cutover-drops-a-field-of-the-good-batches.md)
- [A replayed rollback kept a mistake that the backup had pending](a-replayed-rollback-keeps-a-mistake-that-the-backup-has-pending.md)
- [A replayed version had no sources' positions](a-replayed-version-has-no-positions.md)
- [A reply of S3 that is cut after its headers fails a sound deployment](a-reply-of-s3-cut-after-its-headers-fails-a-sound-deployment.md)
- [A resignation at the start of a term took effect late](a-resignation-at-the-start-of-a-term-takes-effect-late.md)
- [A resource with a combining accent had another file's URL](a-resource-with-a-combining-accent-has-another-files-url.md)
- [A resource's URL opens the wrong file or none](a-resources-url-opens-the-wrong-file-or-none.md)
- [A respelled table or column was emptied](a-respelled-table-or-column-was-emptied.md)
- [A restart during Debezium's snapshot needed an operator](a-restart-during-debeziums-snapshot-needs-an-operator.md)
- [A restore after lost disks was never served](a-restore-after-lost-disks-is-never-served.md)
- [A restore by the runbook dropped a newer field for good](a-restore-by-the-runbook-drops-a-field-for-good.md)
- [A restore cannot get past an old quarantine](a-restore-cannot-get-past-an-old-quarantine.md)
- [A restore did not see `ID.csv`](a-restore-does-not-see-a-csv-file-named-after-its-batch.md)
- [A restore fails on a batch that was only pending](a-restore-fails-on-a-batch-that-was-only-pending.md)
- [A restore forgets the URLs to fetch again](a-restore-forgets-the-urls-to-fetch-again.md)
- [A restore leaves a late return to an earlier job behind (open)](a-late-return-to-an-earlier-job-is-left-behind.md)
- [A restore left a late quarantine or deployment behind](a-restore-leaves-a-late-quarantine-or-deployment-behind.md)
- [A restore left a late rollback behind](a-restore-leaves-a-late-rollback-behind.md)
- [A restore needs more than the old store's logs](a-restore-needs-more-than-the-old-stores-logs.md)
- [A restore onto a new cluster served an empty store](a-restore-onto-a-new-cluster-serves-an-empty-store.md)
- [A restore prefers the backups damaged file to a whole one](a-restore-prefers-the-backups-damaged-file-to-a-whole-one.md)
- [A restore publishes a batch that a check holds](a-restore-publishes-a-batch-that-a-check-holds.md)
- [A restore to the same path leaves sinks and sources running](a-restore-to-the-same-path-leaves-sinks-and-sources-running.md)
- [A restore under an earlier name was fenced for good](a-restore-under-an-earlier-name-is-fenced-for-good.md)
- [A restore used version numbers again](a-restore-uses-version-numbers-again.md)
- [A restore without a rollback leaves a chained input wrong](a-restore-without-a-rollback-leaves-a-chained-input-wrong.md)
- [A restore without ids took a backup of another history](a-restore-without-ids-takes-a-backup-of-another-history.md)
- [A restored Delta table at the same version was not read](a-restored-delta-table-at-the-same-version-is-not-read.md)
- [A restored Iceberg catalog stopped the sink for good](a-restored-iceberg-catalog-stops-the-sink-for-good.md)
- [A restored OpenSearch snapshot lacked rows for good](a-restored-opensearch-snapshot-lacks-rows-for-good.md)
- [A restored plain copy used version numbers again](a-restored-plain-copy-uses-version-numbers-again.md)
- [A restored store accepted a half-copied upload](restored-store-accepts-half-copied-upload.md)
- [A restored store and its original take turns in one sink](a-restored-store-and-its-original-take-turns-in-one-sink.md)
- [A restored store could not free its full disk](a-restored-store-cannot-clean-a-full-disk.md)
- [A restored store forgot a failed run's answers](a-restored-store-forgets-a-failed-runs-answers.md)
- [A resumed build failed on a record that is in quarantine](a-resumed-build-fails-on-a-record-that-is-in-quarantine.md)
- [A resumed build lost all its slices after a version](a-resumed-build-loses-all-its-slices-after-a-version.md)
- [A retention below the declared one hid a delete](a-retention-below-the-declared-one-hid-a-delete.md)
- [A retired job refused batches](retired-job-refuses-batches.md)
- [A retired worker kept a node's status unhealthy](a-retired-worker-keeps-a-nodes-status-unhealthy.md)
- [A retyped key lost a user's values in PostgreSQL](a-retyped-key-loses-a-users-postgres-values.md)
- [A revisit after a JSON snapshot left a stale page](a-revisit-after-a-json-snapshot-leaves-a-stale-page.md)
- [A revisit confirmed an edit from before the cutover](a-revisit-confirms-an-edit-from-before-the-cutover.md)
- [A revisit of a fetch in an earlier batch left a stale page](warc-revisit-of-an-earlier-batch-leaves-a-stale-page.md)
- [A revisit of an earlier fetch left a stale page](warc-revisit-of-an-older-capture-leaves-a-stale-page.md)
- [A revisit of another URL left a stale page](warc-revisit-of-another-url-leaves-a-stale-page.md)
- [A revoked restore left logs that could take over](a-revoked-restore-leaves-logs-that-could-take-over.md)
- [A rewritten lake file released its quarantined records](a-rewritten-lake-file-releases-its-quarantined-records.md)
- [A rollback after a salvage returned a source to the backup's position](a-rollback-after-a-salvage-returned-to-the-backups-position.md)
- [A rollback could replace every record without `--confirm`](a-rollback-replaces-every-record-unconfirmed.md)
- [A rollback did not restore order values after two deployments](a-rollback-does-not-restore-order-values-after-two-deployments.md)
- [A rollback did not withdraw a deployment's approval](a-rollback-does-not-withdraw-a-deployments-approval.md)
- [A rollback that was replayed after a restore returned to another input](a-replayed-rollback-returns-to-another-input.md)
- [A rollback to a damaged body stopped all runs](a-rollback-to-a-damaged-body-stops-all-runs.md)
- [A rollback, a snapshot and a release in one run lost a record](a-release-after-a-rollback-and-a-snapshot-loses-the-record.md)
- [A root that may not change owners could not write](root-that-may-not-chown-cannot-write.md)
- [A rounded mean cut a view's key to one column](a-rounded-mean-cut-a-views-key.md)
- [A run during a sliced `verify` ignored the deployment](a-run-during-a-sliced-verify-ignores-the-deployment.md)
- [A run failed once a record had ended all three resident workers](a-run-fails-once-a-record-has-ended-all-workers.md)
- [A run hung for ever once two partners had no room for its blocks](a-run-hangs-once-two-partners-have-no-room.md)
- [A run outgrew a small scratch disk for good](a-run-outgrows-a-small-scratch-disk-for-good.md)
- [A run that found a damaged body still failed after resending](a-run-that-found-a-damaged-body-fails-after-resending.md)
- [A running server filled a lost entry's slot again, despite its witness](a-running-server-refills-a-lost-entry-despite-its-witness.md)
- [A salvage after one small lost file wrote no record](a-salvage-after-one-small-lost-file-writes-no-record.md)
- [A salvage asked for a batch that never was](a-salvage-asks-for-a-batch-that-never-was.md)
- [A salvage asked for a rollback that could not be made](a-salvage-asks-for-a-rollback-that-cannot-be-made.md)
- [A salvage asked for an archive that was then refused](a-salvage-asks-for-an-archive-that-is-then-refused.md)
- [A salvage brought back deleted records](a-salvage-brings-back-deleted-records.md)
- [A salvage dropped a release or a quarantine by fingerprint](a-salvage-drops-a-release-by-fingerprint.md)
- [A salvage dropped quarantined records and remembered deletes](a-salvage-drops-quarantined-records-and-remembered-deletes.md)
- [A salvage dropped the answers that were saved since the backup](a-salvage-drops-the-saved-answers.md)
- [A salvage forgot a rollback in the log's lost end](a-salvage-forgets-a-rollback-in-the-logs-lost-end.md)
- [A salvage kept a quarantine that noise had ended](a-salvage-keeps-a-quarantine-that-noise-had-ended.md)
- [A salvage listed a batch of changes as a snapshot](a-salvage-lists-a-batch-of-changes-as-a-snapshot.md)
- [A salvage published a batch that a check held](a-salvage-publishes-a-batch-that-a-check-holds.md)
- [A salvage quarantined the correction of a record](a-salvage-quarantines-the-correction-of-a-record.md)
- [A salvage said to deploy a cancelled job](a-salvage-says-to-deploy-a-cancelled-job.md)
- [A salvage skipped published batches if the log ended at the backup](a-salvage-skips-published-batches-if-the-log-ends-at-the-backup.md)
- [A salvage was held for what had been approved](a-salvage-holds-what-was-approved.md)
- [A salvage's replay took what had been rolled back](a-salvages-replay-takes-what-was-rolled-back.md)
- [A salvage's replay undid a later batch, or named a removed source](a-salvages-replay-undoes-a-later-batch.md)
- [A salvage's run comes between a record and its quarantine](a-salvages-run-precedes-a-quarantine.md)
- [A salvage's steps, taken again, dropped the pending batches](a-salvages-steps-taken-again-drop-the-pending-batches.md)
- [A saved record came back changed](a-saved-record-comes-back-changed.md)
- [A scan of the job's jars finds nothing](a-scan-of-the-jobs-jars-finds-nothing.md)
- [A scratch disk that is full for a moment fails a sound deployment](a-scratch-disk-that-is-full-for-a-moment-fails-a-sound-deployment.md)
- [A scratch folder that a library deleted failed the run](a-scratch-folder-that-a-library-deletes-fails-the-run.md)
- [A sealed store takes files from the inbox](a-sealed-store-takes-files-from-the-inbox.md)
- [A second `define` that failed ended a deployment](a-second-define-that-fails-ends-a-deployment.md)
- [A second constructor turns off the test kit's guard](a-second-constructor-turns-off-the-test-kits-guard.md)
- [A second outage ended a long request at once](second-outage-ends-a-long-request-at-once.md)
- [A second replay brings back what the operator skipped](a-second-replay-brings-back-what-the-operator-skipped.md)
- [A second replay publishes a held batch](a-second-replay-publishes-a-held-batch.md)
- [A second salvage lost the first one's ids in silence](a-second-salvage-loses-the-firsts-ids-in-silence.md)
- [A second server kept a sink from ever loading](a-second-server-keeps-a-sink-from-ever-loading.md)
- [A second wrong clock lets a table shrink unheld](a-second-wrong-clock-lets-a-table-shrink-unheld.md)
- [A secret in a URL was saved in the store](a-secret-in-a-url-is-saved-in-the-store.md)
- [A semi join's key was refused, though it is never read back](a-semi-joins-key-is-refused-though-never-read-back.md)
- [A served copy joined its original's election](a-served-copy-joins-its-originals-election.md)
- [A server of 0.1 accepted batches after the upgrade](old-server-accepts-batches-after-upgrade.md)
- [A server of a deleted store wrecks the new one at its path](a-server-of-a-deleted-store-wrecks-the-new-one-at-its-path.md)
- [A server on YARN started without its second executor](a-server-on-yarn-starts-without-its-second-executor.md)
- [A server on a replaced store answered reads](a-server-on-a-replaced-store-answers-reads.md)
- [A server that was elected again while it started Spark never published again](a-server-elected-again-while-it-starts-spark-hangs.md)
- [A server that woke up repeated an old `clean`, and expired newer versions](a-server-that-wakes-repeats-an-old-clean-and-expires-newer-versions.md)
- [A server went on reading a damaged file that had been replaced](a-server-ignores-a-file-restored-from-a-backup.md)
- [A server went on when another store took its path](a-server-goes-on-when-another-store-takes-its-path.md)
- [A server without tokens obeyed other users](a-server-without-tokens-obeys-other-users.md)
- [A shallow walk above the store failed every run](a-shallow-walk-above-the-store-fails-every-run.md)
- [A short outage of reads hides a stale revisit (open)](a-short-read-outage-hides-a-stale-revisit.md)
- [A short outage silenced a source four times as long](a-short-outage-silences-a-source-four-times-as-long.md)
- [A sick worker kept its tasks, and an heir stayed cold](a-sick-worker-keeps-its-tasks-and-an-heir-stays-cold.md)
- [A sink called a restored table up to date](a-sink-calls-a-restored-table-up-to-date.md)
- [A sink with another prefix dropped the first prefix's tables](a-sink-with-another-prefix-drops-the-first-prefixs-tables.md)
- [A sink's URL chose a class to run](a-sinks-url-chooses-a-class-to-run.md)
- [A sink's password went to whichever host was named](a-sinks-password-goes-to-whichever-host-is-named.md)
- [A skip hid an ALTER TABLE](a-skip-hid-an-alter-table.md)
- [A skipped batch over several inputs stops the restored store](a-skipped-batch-over-several-inputs-stops-the-restored-store.md)
- [A sliced `verify` failed a sound version](a-sliced-verify-fails-a-sound-version.md)
- [A sliced `verify` filled the store's disk](a-sliced-verify-fills-the-stores-disk.md)
- [A sliced build joined rows that the final input excludes](a-sliced-build-joins-rows-that-the-final-input-excludes.md)
- [A sliced build that filled the disk kept its files](a-sliced-build-that-fills-the-disk-keeps-its-files.md)
- [A sliced full run did not get past a changing map](a-sliced-full-run-does-not-get-past-a-changing-map.md)
- [A sliced rollback with a damaged body outgrew the scratch disk](a-sliced-rollback-with-a-damaged-body-outgrows-the-scratch-disk.md)
- [A sliced run that kept failing grew the store without bound](a-sliced-run-that-keeps-failing-grows-the-store.md)
- [A slow clock expired what `--keep-for` and consumers keep](a-slow-clock-expires-what-keep-for-and-consumers-keep.md)
- [A slow clock let an older line replace a newer record](a-slow-clock-lets-an-older-line-replace-a-newer-record.md)
- [A slow clock refused a sound batch for good](a-slow-clock-refuses-a-sound-batch-for-good.md)
- [A slow first attempt held all uploads](a-slow-first-attempt-holds-all-uploads.md)
- [A slow record was blamed for its interrupt](a-slow-record-is-blamed-for-its-interrupt.md)
- [A slow replay still expired the version of its rollback](a-slow-replay-still-expires-its-rollback.md)
- [A slow sender of a long line held up other uploads](a-slow-sender-of-a-long-line-holds-up-other-uploads.md)
- [A slow web archive held what other uploads need](a-slow-web-archive-holds-what-others-need.md)
- [A slower writer starved on the batch log](a-slower-writer-starves-on-the-batch-log.md)
- [A small page with an unclosed link filled the heap](an-unclosed-link-fills-the-heap.md)
- [A small result window stopped the OpenSearch sink](a-small-result-window-stops-the-opensearch-sink.md)
- [A snapshot deleted a batch that was accepted while its guard looked](snapshot-guard-misses-a-batch-accepted-meanwhile.md)
- [A snapshot in milliseconds replaced newer records](a-snapshot-in-milliseconds-replaces-newer-records.md)
- [A snapshot larger than the heap starved beside refetches](a-snapshot-larger-than-the-heap-starved-beside-refetches.md)
- [A snapshot of a file that was still open deleted the rest](a-snapshot-of-an-open-file-deletes-the-rest.md)
- [A snapshot of many files slipped past its guard](snapshot-of-many-files-slips-past-its-guard.md)
- [A snapshot starved beside refetches](a-snapshot-starves-beside-refetches.md)
- [A source named only 100 of the URLs to fetch again](a-source-names-only-100-of-the-urls-to-fetch-again.md)
- [A source shows no warning of a doubtful file](a-source-shows-no-warning-of-a-doubtful-file.md)
- [A source skips partitions named like unfinished files](a-source-skips-partitions-named-like-unfinished-files.md)
- [A source takes a newer file before an older one](a-source-takes-a-newer-file-before-an-older-one.md)
- [A source takes half a file from another user's writer](a-source-takes-half-a-file-from-another-users-writer.md)
- [A source takes one second's files by name](a-source-takes-one-seconds-files-by-name.md)
- [A source that lost its position goes on and skips messages](a-source-that-lost-its-position-goes-on-and-skips-messages.md)
- [A source's warnings showed URLs to any reader](a-sources-warnings-show-urls-to-any-reader.md)
- [A split-off leader kept the lead while it started Spark](a-split-off-leader-keeps-the-lead-while-it-starts-spark.md)
- [A stage for hot keys turned a run into a full one](a-stage-for-hot-keys-turns-a-run-into-a-full-one.md)
- [A staged export discarded quarantined records](a-staged-export-discards-quarantined-records.md)
- [A staged file passed by the new job's check](staged-file-passes-by-the-new-check.md)
- [A stale catalog cost a committed version its files](a-stale-catalog-cost-a-committed-version-its-files.md)
- [A static ObjectMapper could not run on Spark](a-static-object-mapper-cannot-run-on-spark.md)
- [A static initializer that never ended hung every run](a-static-initializer-that-never-ends-hangs-every-run.md)
- [A step that compressed was rebuilt for files that it never read](a-step-that-compresses-is-rebuilt-for-files-it-never-reads.md)
- [A stopped load of a table left its copy on the scratch disk](a-stopped-load-of-a-table-leaves-its-copy.md)
- [A store in a read-only image could not be read](a-store-on-a-read-only-image-cannot-be-read.md)
- [A store that was renamed in HDFS got no server](a-renamed-store-gets-no-server.md)
- [A store that was restored to a new cluster took no batch](a-store-restored-to-a-new-cluster-takes-no-batch.md)
- [A store without the last entries of both logs could not be salvaged](no-salvage-without-the-last-entries-of-both-logs.md)
- [A stranger could forge and read the leader's status in ZooKeeper](a-stranger-can-forge-and-read-the-status-in-zookeeper.md)
- [A stream of slow poison records was never published](a-stream-of-slow-poison-records-is-never-published.md)
- [A stream with poison records is never published](a-stream-with-poison-records-is-never-published.md)
- [A stream with poison records through another server was never published](a-poison-stream-through-another-server-is-never-published.md)
- [A stylesheet from a `StAXSource` mixed rows](a-stylesheet-from-a-stax-source-mixes-rows.md)
- [A stylesheet that included one from a service mixed rows](a-stylesheet-that-includes-one-from-a-service-mixes-rows.md)
- [A stylesheet with a stamp could not run on Spark](a-stylesheet-with-a-stamp-cannot-run-on-spark.md)
- [A subquery of a group read another column](a-subquery-of-a-group-read-another-column.md)
- [A sum before `||` was added to the joined text](a-sum-before-two-bars-was-added-to-the-joined-text.md)
- [A sum that overflowed was published as a negative number](a-sum-that-overflows-is-published-as-a-negative-number.md)
- [A sync lost a race to a step that had ended](a-sync-loses-a-race-to-a-step-that-has-ended.md)
- [A table source merged keys of another type](a-table-source-merges-keys-of-another-type.md)
- [A table's source stayed wrong after a salvage](a-table-source-stays-wrong-after-a-salvage.md)
- [A takeover of a served copy loses the last batches](a-takeover-of-a-served-copy-loses-the-last-batches.md)
- [A takeover served an older version](a-takeover-serves-an-older-version.md)
- [A takeover that came before its file is refused for good](a-takeover-that-came-before-its-file-is-refused-for-good.md)
- [A takeover under load seals the store and cannot finish](a-takeover-under-load-seals-the-store-and-cannot-finish.md)
- [A task was not alone beside a stray thread](a-task-is-not-alone-beside-a-stray-thread.md)
- [A team's exclusion of bad nodes stopped every run](a-teams-exclusion-of-bad-nodes-stops-every-run.md)
- [A team's longer heartbeat got every executor killed](a-teams-longer-heartbeat-gets-every-executor-killed.md)
- [A team's own Spark rebuilt every step that uses Jackson](own-spark-rebuilds-every-step-that-uses-jackson.md)
- [A template for one nested field unmapped its siblings](a-template-for-one-nested-field-unmaps-its-siblings.md)
- [A temporary file of `define` makes every run a new job](a-temporary-file-of-define-makes-every-run-a-new-job.md)
- [A test of upload counts failed now and then](a-test-of-upload-counts-fails-now-and-then.md)
- [A thorough replay hid the late batches of a restore](a-thorough-replay-hides-the-late-batches-of-a-restore.md)
- [A time zone such as UTC+3 becomes UTC](a-time-zone-such-as-utc-plus-3-becomes-utc.md)
- [A token that a shared helper read failed every run](a-token-that-a-shared-helper-reads-fails-every-run.md)
- [A token that ended in a newline was printed](a-token-that-ends-in-a-newline-is-printed.md)
- [A token that was renewed during a run failed it](a-token-that-is-renewed-during-a-run-fails-it.md)
- [A tombstone mapped an OpenSearch field wrongly](a-tombstone-mapped-an-opensearch-field-wrongly.md)
- [A tombstone of a quoted key deleted another record](a-tombstone-of-a-quoted-key-deletes-another-record.md)
- [A topic whose snapshot had expired gave part of the table](a-debezium-topic-without-its-start-gives-part-of-the-table.md)
- [A transient static field mixed rows](a-transient-static-field-mixes-rows.md)
- [A trial restore made the original's version numbers jump](a-trial-restore-makes-the-originals-version-numbers-jump.md)
- [A true repeat was refused after a salvage](a-true-repeat-is-refused-after-a-salvage.md)
- [A user without a name got a folder called `?`](a-user-without-a-name-gets-a-folder-called-question-mark.md)
- [A user's primary key gave PostgreSQL stale rows](a-users-primary-key-gives-postgres-stale-rows.md)
- [A user's sort order stopped the Iceberg sink](a-users-sort-order-stopped-the-iceberg-sink.md)
- [A user's tag made an Iceberg table on HDFS unreadable](a-users-tag-makes-an-iceberg-table-on-hdfs-unreadable.md)
- [A variable that a record picks from a copy of all mixes rows](a-variable-that-a-record-picks-from-a-copy-of-all-mixes-rows.md)
- [A verified backup could not be restored onto HDFS](verified-backup-cannot-be-restored-onto-hdfs.md)
- [A verified backup was refused by the restore](a-verified-backup-is-refused-by-the-restore.md)
- [A version after a whole repair named a lost file](a-version-after-a-whole-repair-names-a-lost-file.md)
- [A version lacks records that its input version has](a-version-lacks-records-that-its-input-version-has.md)
- [A waiting decimal let the live job read 12.000 as 12](a-waiting-decimal-lets-the-live-job-read-12000-as-12.md)
- [A waiting deployment erased a column in the live job](a-waiting-deployment-erases-a-debezium-column-in-the-live-job.md)
- [A waiting deployment publishes a replayed held batch](a-waiting-deployment-publishes-a-replayed-held-batch.md)
- [A waiting job changed exports, floats and unnamed inputs](a-waiting-job-changes-exports-floats-and-unnamed-inputs.md)
- [A waiting job's `body` dropped the live job's fetches](a-waiting-jobs-body-drops-the-live-jobs-fetches.md)
- [A waiting job's field hid a sound revisit](a-waiting-jobs-field-hides-a-sound-revisit.md)
- [A waiting job's respelled field changed the live job's text from CSV](a-waiting-respelled-field-changes-the-live-jobs-csv-text.md)
- [A walk of a sorted copy of the variables could not run on Spark](a-walk-of-a-sorted-copy-of-the-variables-cannot-run-on-spark.md)
- [A walk that read only names mixed rows](a-walk-that-reads-only-names-mixes-rows.md)
- [A walk whose files were read by another path mixed rows](a-walk-whose-files-are-read-by-another-path-mixes-rows.md)
- [A widened PostgreSQL column lost its indexes and grants](a-widened-postgres-column-loses-its-indexes-and-grants.md)
- [A widened PostgreSQL column was null in older snapshots](a-widened-postgres-column-is-null-in-older-snapshots.md)
- [A wider number ended a quarantine after noise](a-wider-number-ends-a-quarantine-after-noise.md)
- [A wildcard made any batch a duplicate](a-wildcard-makes-any-batch-a-duplicate.md)
- [A woken server replaced a newer export](a-woken-server-replaces-a-newer-export.md)
- [A worker crashed while the guard was installed](a-worker-crashes-while-the-guard-is-installed.md)
- [A worker stalls if its collector gets no thread (open)](a-worker-stalls-if-its-collector-gets-no-thread.md)
- [A worker that was paused for long never rejoined](a-worker-that-was-paused-for-long-never-rejoins.md)
- [A worker that was slow to load a model ended again and again](a-worker-that-is-slow-to-load-a-model-ends-again-and-again.md)
- [A worker whose scratch disk had failed stayed healthy](a-worker-whose-scratch-disk-has-failed-stays-healthy.md)
- [A worker without a task dropped its pieces](a-worker-without-a-task-drops-its-pieces.md)
- [A worker's fifth executor crashed for ever](a-workers-fifth-executor-crashes-for-ever.md)
- [A worker's full heap gave sound uploads a 500](a-workers-full-heap-gives-uploads-a-500.md)
- [A writer that died in a commit stopped an Iceberg source for good](a-writer-that-dies-in-a-commit-stops-an-iceberg-source.md)
- [A wrong clock shortened Iceberg's `grace`](a-wrong-clock-shortened-icebergs-grace.md)
- [A zone, or a plug-in's setting, mixed rows](a-zone-or-a-plug-ins-setting-mixes-rows.md)
- [Abandoned connections held up a server without tokens](abandoned-connections-hold-up-a-server-without-tokens.md)
- [Adding a sink again ends its pause in a copy](adding-a-sink-again-ends-its-pause-in-a-copy.md)
- [After a drop, an older snapshot that repeats noise is refused (open)](a-snapshot-that-repeats-noise-is-refused-after-a-drop.md)
- [After a fast clock a backup reuses its original's version numbers](after-a-fast-clock-a-backup-reuses-its-originals-version-numbers.md)
- [After a job had started a program, edits were not seen](after-a-job-starts-a-program-edits-are-not-seen.md)
- [After a restore that skipped a deployment, a repeat hid that a field was dropped](a-restore-that-skips-a-deployment-drops-a-field.md)
- [After a restore, a server on the old store accepted batches](server-left-on-the-old-store-loses-batches.md)
- [After a restore, published inbox files came back as unaccepted](a-restore-returns-published-inbox-files-as-unaccepted.md)
- [After a restore, the servers waited for what had been repeated](servers-wait-for-what-was-repeated.md)
- [After a salvage, a repeated batch counted twice](after-a-salvage-a-repeated-batch-counts-twice.md)
- [After a salvage, readers got the backup's version](after-a-salvage-readers-get-the-backups-version.md)
- [After an order was added, an old line of the other kind won](after-an-order-is-added-an-old-line-of-the-other-kind-wins.md)
- [After an upgrade a record passed by the job's check](after-an-upgrade-a-record-passes-by-the-jobs-check.md)
- [After an upgrade, a new job that failed stopped every run](a-failing-job-after-an-upgrade-stops-every-run.md)
- [After an upgrade, batches passed by the live job while another was built](after-an-upgrade-batches-pass-by-the-live-job.md)
- [After an upgrade, batches were held to a job that had been retired before it](an-upgrade-undoes-a-cutover-for-batches.md)
- [After noise, a correction in a new field stayed quarantined](a-correction-in-a-new-field-stays-quarantined-after-noise.md)
- [An ALTER TABLE left old values in Debezium's input](an-alter-table-leaves-old-values-in-a-debezium-input.md)
- [An Iceberg column that was dropped and added again stayed null](an-iceberg-column-that-is-added-again-stays-null.md)
- [An Iceberg sink on HDFS never worked from a local store](an-iceberg-sink-on-hdfs-never-works-from-a-local-store.md)
- [An OpenSearch id was not its key](an-opensearch-id-was-not-its-key.md)
- [An OpenSearch shard that came back empty was called up to date](an-opensearch-shard-that-comes-back-empty-is-called-up-to-date.md)
- [An XPath expression from a service mixes rows](an-xpath-expression-from-a-service-mixes-rows.md)
- [An `Optional` in an `Optional` was shown as one value](nested-optionals-read-as-one-value.md)
- [An aborted transaction stopped a quiet compacted topic](an-aborted-transaction-stops-a-quiet-compacted-topic.md)
- [An accepted batch of 0.1 was called unaccepted](an-accepted-batch-of-0-1-is-called-unaccepted.md)
- [An accepted inbox batch was reported as refused](accepted-inbox-batch-is-reported-refused.md)
- [An accessor was applied twice in the next module](an-accessor-is-applied-twice-in-the-next-module.md)
- [An added control machine that led lost all ingest processes](an-added-control-machine-that-leads-loses-all-ingest-processes.md)
- [An altered PostgreSQL table kept its old layout](an-altered-postgres-table-keeps-its-old-layout.md)
- [An archive's video had to fit the scratch disk](an-archives-video-must-fit-the-scratch-disk.md)
- [An archived file is taken again after `--skip-changed`](an-archived-file-is-taken-again-after-skip-changed.md)
- [An archived partition is taken again after a deployment](an-archived-partition-is-taken-again-after-a-deployment.md)
- [An array's new interface kept stale rows](an-arrays-new-interface-keeps-stale-rows.md)
- [An automatic quarantine was listed with a batch that did not exist](an-automatic-quarantine-is-listed-with-a-batch-that-does-not-exist.md)
- [An earlier build was shut out by a refusal, and not by a run](an-earlier-build-is-shut-out-by-a-refusal-and-not-by-a-run.md)
- [An earlier release's backup was refused by the restore](an-earlier-releases-backup-is-refused-by-the-restore.md)
- [An earlier version's input lacked dropped fields](an-earlier-versions-input-lacks-dropped-fields.md)
- [An edited request kept a costly map's answers](an-edited-request-keeps-a-costly-maps-answers.md)
- [An emptied shuffle file failed a sound deployment](an-emptied-shuffle-file-fails-a-sound-deployment.md)
- [An empty 200 of S3 counted as a success](an-empty-200-of-s3-counts-as-a-success.md)
- [An empty CSV in a snapshot deleted its records](an-empty-csv-in-a-snapshot-deletes-its-records.md)
- [An empty argument submitted the current folder](an-empty-argument-submits-the-current-folder.md)
- [An endless recursion before a long chain was not quarantined](an-endless-recursion-before-a-chain-is-not-quarantined.md)
- [An equally large lake file passed for the old one](an-equally-large-lake-file-passed-for-the-old-one.md)
- [An erased key stayed in the version log](an-erased-key-stays-in-the-version-log.md)
- [An erased record stayed in a failed deployment's report](an-erased-record-stays-in-a-failed-deployments-report.md)
- [An erased record stayed in the hold that had shown it](an-erased-record-stays-in-a-hold.md)
- [An erasure-coded inbox file was lost with two disks](erasure-coded-inbox-file-is-lost-with-two-disks.md)
- [An exact line lost to a noisy refetch](an-exact-line-loses-to-a-noisy-refetch.md)
- [An exception leaves a buffer in another record's row](exception-leaves-a-buffer-in-another-row.md)
- [An executor on a lost Kubernetes node was never replaced](an-executor-on-a-lost-kubernetes-node-is-never-replaced.md)
- [An expired Debezium topic passed if it was first read as plain records](an-expired-debezium-topic-passed-if-first-read-as-plain.md)
- [An expired receipt was told to try again for ever](an-expired-receipt-is-told-to-try-again.md)
- [An export deleted a user's converted copy of its file](export-deletes-a-converted-file.md)
- [An export forgot that a date was a snapshot's](an-export-forgets-that-a-date-is-a-snapshots.md)
- [An export forgot the date of a revisit](an-export-forgets-the-date-of-a-revisit.md)
- [An export from servers was empty after a loss of power](export-from-servers-is-empty-after-power-loss.md)
- [An export left tables of two versions in its folder](export-mixes-two-versions.md)
- [An export mixed two versions that had one number](an-export-mixes-two-versions-that-have-one-number.md)
- [An export of an input deleted the table of its name](an-export-of-an-input-deletes-the-table-of-its-name.md)
- [An export of an input left out quarantined records in silence](an-export-of-an-input-leaves-out-quarantined-records-in-silence.md)
- [An export replaced a link that led nowhere](an-export-replaces-a-dangling-link.md)
- [An export through servers failed on a full or read-only store](an-export-through-servers-fails-on-a-full-or-read-only-store.md)
- [An exported input with a long decimal was refused](exported-input-with-a-long-decimal-is-refused.md)
- [An idle timeout stopped every long PostgreSQL load](an-idle-timeout-stops-every-long-postgres-load.md)
- [An inbox batch's file names broke clean-up for good](inbox-file-names-break-clean-up.md)
- [An inbox file counted a lost DataNode's replicas](an-inbox-file-counts-a-lost-datanodes-replicas.md)
- [An inbox file that root submitted stopped all runs](an-inbox-file-taken-by-root-stops-all-runs.md)
- [An inbox name with the stand-in for a colon failed a backup](a-name-with-the-stand-in-for-a-colon-fails-a-backup.md)
- [An inbox on its own volume was never accepted](inbox-on-its-own-volume-is-never-accepted.md)
- [An index on a dropped and a moved column stopped the PostgreSQL sink](an-index-on-a-dropped-and-a-moved-column-stops-the-postgres-sink.md)
- [An index that later became the identity deleted another row](a-later-index-as-identity-deletes-another-row.md)
- [An ingest process never got over a lost scratch folder](an-ingest-process-never-gets-over-a-lost-scratch-folder.md)
- [An ingest process spooled uploads in the clear](an-ingest-process-spools-uploads-in-the-clear.md)
- [An input's check had no time limit](an-inputs-check-has-no-time-limit.md)
- [An interrupted `verify` stopped clean-up for ten minutes](an-interrupted-verify-stops-clean-up.md)
- [An interrupted reload did not start over](an-interrupted-reload-does-not-start-over.md)
- [An interrupted reload skipped an Iceberg version](an-interrupted-reload-skips-an-iceberg-version.md)
- [An object that two steps shared kept stale rows](deploy-keeps-stale-rows-of-a-shared-object.md)
- [An odd redirect deleted its page](an-odd-redirect-deletes-its-page.md)
- [An old function's first answers reached its successor](an-old-functions-first-answers-reach-its-successor.md)
- [An old skip drops sound messages of a new topic](an-old-skip-drops-sound-messages-of-a-new-topic.md)
- [An old snapshot got no answer from a busy server](an-old-snapshot-gets-no-answer-from-a-busy-server.md)
- [An old snapshot lowered order values without `--confirm`](an-old-snapshot-lowers-order-values-without-confirm.md)
- [An older Iceberg tag matched no filter after a widening](an-older-iceberg-tag-matches-no-filter-after-a-widening.md)
- [An older store with a lost entry could not be taken over](an-older-store-with-a-lost-entry-cannot-be-taken-over.md)
- [An open ZooKeeper passed by the tokens](an-open-zookeeper-passes-by-tokens-and-export-root.md)
- [An open file on HDFS was accepted without most of its lines](open-hdfs-file-is-accepted-without-its-lines.md)
- [An open inbox file was accepted cut short through a server](open-inbox-file-is-accepted-through-a-server.md)
- [An open transaction let a moved key's older message win](an-open-transaction-let-a-moved-keys-older-message-win.md)
- [An order that was added again dropped newer lines](an-order-that-is-added-again-drops-newer-lines.md)
- [An order value of pandas was refused from ten million on](an-order-value-of-pandas-is-refused.md)
- [An ordered input dropped Debezium's changes](an-ordered-input-drops-debeziums-changes.md)
- [An outage ended a held build for good](an-outage-ends-a-held-build-for-good.md)
- [An outage of DNS failed a sound deployment](a-dns-outage-fails-a-sound-deployment.md)
- [An outer column beside a subquery's aggregate was refused](an-outer-column-beside-an-aggregate-was-refused.md)
- [An outer query's aggregate was computed in its subquery](an-outer-querys-aggregate-was-computed-in-its-subquery.md)
- [An overtaken run quarantines a good record](an-overtaken-run-quarantines-a-good-published-record.md)
- [An unchanged large column became null](debezium-nulls-an-unchanged-large-column.md)
- [An undeclared Russian page was read in the Macintosh's encoding](undeclared-russian-is-read-as-the-macintoshs.md)
- [An undeclared column called `deleted` removed rows](an-undeclared-column-called-deleted-removes-debeziums-rows.md)
- [An undone batch that could not be opened stopped every run](an-undone-batch-that-cannot-be-opened-stops-every-run.md)
- [An undone edit of a file stayed in the server](an-undone-edit-of-a-file-stays-in-the-server.md)
- [An unlawful invertible reducer published what no rerun gives](unlawful-reducer-publishes-what-no-rerun-gives.md)
- [An unlawful merge depended on when its key turned hot](an-unlawful-merge-depends-on-when-its-key-turned-hot.md)
- [An update erased a generated column](an-update-erases-debeziums-generated-column.md)
- [An upgrade forgot the payloads of undone pending archives](an-upgrade-forgets-the-payloads-of-undone-pending-archives.md)
- [An upgrade from `c24ba823` can mix the answers of two prompts](an-upgrade-from-c24ba823-mixes-two-prompts.md)
- [An upgrade mixed the rows of `tryFlatMap`](an-upgrade-mixes-the-rows-of-try-flat-map.md)
- [An upgrade without inodes spent the reserve](an-upgrade-without-inodes-spent-the-reserve.md)
- [An upgrade, or a waiting deployment, let an edited prompt keep its answers](an-upgrade-lets-an-edited-prompt-keep-its-answers.md)
- [An upgraded Kafka source loses a sound position (open)](an-upgraded-kafka-source-loses-a-sound-position.md)
- [An upgraded Kafka source stopped at a quoted tombstone](an-upgraded-kafka-source-stopped-at-a-quoted-tombstone.md)
- [An upgraded folder source took old files over newer ones](an-upgraded-folder-source-takes-old-files-over-newer-ones.md)
- [An upgraded server never built its deployment](an-upgraded-server-never-builds-its-deployment.md)
- [An upgraded store kept a reserve that is too small for HDFS](an-upgraded-store-keeps-a-small-reserve.md)
- [An upgraded table source brought back skipped rows](an-upgraded-table-source-brings-back-skipped-rows.md)
- [An upload hung at a machine that was cut off](an-upload-hangs-at-a-machine-that-is-cut-off.md)
- [An upload without a length was accepted as an empty batch](an-upload-without-a-length-is-an-empty-batch.md)
- [An upload's result served another job or input](an-uploads-result-serves-another-job-or-input.md)
- [Another input's receipts, sent as a snapshot, got 500](another-inputs-receipts-as-a-snapshot-get-500.md)
- [Another partitioner's tombstone expired unnoticed](another-partitioners-tombstone-expired-unnoticed.md)
- [Another partitioner's topic never loaded](another-partitioners-topic-never-loaded.md)
- [Another shape passed for the same read function](another-shape-passes-for-the-same-read-function.md)
- [Any edit of a jar counted as another read function](any-edit-of-a-jar-counts-as-another-read-function.md)
- [Approved rows held a deployment again](approved-rows-hold-a-deployment-again.md)
- [Automatic quarantine fails a run beside a new input](automatic-quarantine-fails-a-run-beside-a-new-input.md)
- [Backup and verify miss a source's damaged marks](backup-and-verify-miss-a-sources-damaged-marks.md)
- [Batches of many files exhausted the heap](batches-of-many-files-exhaust-the-heap.md)
- [Batches waited for the check after a full run](batches-waited-for-the-check-after-a-full-run.md)
- [Bits filled a String as Base64](bits-fill-a-string-as-base64.md)
- [Blocks of two attempts were blamed on the job](blocks-of-two-attempts-are-blamed-on-the-job.md)
- [Borrowed executors were held for good after a master's failover](borrowed-executors-are-held-for-good-after-a-masters-failover.md)
- [Both checks passed a sum of doubles over a `float` field](test-kit-passes-a-sum-of-doubles.md)
- [CSV was read as other rows than its writer meant](csv-is-read-as-other-rows-than-were-meant.md)
- [CSV was refused for good after the advised deployment](csv-is-refused-for-good-after-the-advised-deployment.md)
- [Calls took turns at a silent NameNode](calls-take-turns-at-a-silent-namenode.md)
- [Changes on the command line follows another history](changes-on-the-command-line-follows-another-history.md)
- [Changing an Iceberg sink lost all its tags](changing-an-iceberg-sink-loses-all-its-tags.md)
- [Clean-up aborted no unfinished upload on MinIO](clean-up-aborts-no-unfinished-upload-on-minio.md)
- [Clean-up deleted a file that had replaced an accepted one](a-same-size-rewrite-of-an-inbox-file-is-deleted.md)
- [Clean-up filled the disk with its own archive of ids](clean-up-fills-the-disk-and-then-cannot-free-it.md)
- [Clean-up followed a link that was swapped in](clean-up-follows-a-link-that-is-swapped-in.md)
- [Clean-up freed nothing with a top folder on another disk](clean-up-never-works-with-a-top-folder-on-another-disk.md)
- [Code that define made kept stale rows](code-made-in-define-keeps-stale-rows.md)
- [Compacted tombstones went unnoticed after a load or a new retention](compacted-tombstones-go-unnoticed-after-a-load-or-a-new-retention.md)
- [Compaction between runs filled the disk for good](idle-compaction-fills-the-disk-for-good.md)
- [Compaction between two reads hid a delete](compaction-between-two-reads-hides-a-delete.md)
- [Compaction never ends without pauses](compaction-never-ends-without-pauses.md)
- [Copies of one page exhausted the heap](copies-of-one-page-exhaust-the-heap.md)
- [Copying a shared map quarantined a sound record](copying-a-shared-map-quarantines-a-sound-record.md)
- [Crafted Parquet files passed by their charge](parquet-pages-pass-by-their-charge.md)
- [Damage in a dropped input stopped each full run on request](damage-in-a-dropped-input-stops-a-full-run.md)
- [Damaged order values stopped all runs](damaged-order-values-stop-all-runs.md)
- [Debezium sends the name of an inner array](debezium-sends-an-inner-arrays-name.md)
- [Debezium sent far and infinite times as other values](debezium-sent-far-and-infinite-times-as-others.md)
- [Debezium turned a numeric NaN into null](debezium-turns-a-numeric-nan-into-null.md)
- [Debezium turns a column of the type `name` into null](debezium-turns-a-name-into-null.md)
- [Debezium's intervals lost a microsecond](debeziums-intervals-lost-a-microsecond.md)
- [Deleted records stayed in the dictionary for good](deleted-records-stay-in-the-dictionary-for-good.md)
- [Deletes that were compacted away stayed in the input](kafka-deletes-that-were-compacted-away-stay-in-the-input.md)
- [Deploying a job twice hid its hold](deploying-a-job-twice-hides-its-hold.md)
- [Each new connection read the whole table of sockets](new-connections-each-read-the-table-of-sockets.md)
- [Each path in the inbox had all processes scanned](many-inbox-paths-scan-all-processes-for-each.md)
- [Each poison record leaks a copy of the job](each-poison-record-leaks-a-copy-of-the-job.md)
- [Erasing beside a held deployment kept the record](erasing-beside-a-held-deployment-keeps-the-record.md)
- [Erasing kept an answer if a version came between its steps](erasing-keeps-an-answer-if-a-version-comes-between-its-steps.md)
- [Erasing kept the answers of a cancelled deployment](erasing-keeps-the-answers-of-a-cancelled-deployment.md)
- [Erasing spared what the server had compacted in an earlier term](erasing-spared-an-earlier-terms-compaction.md)
- [Every task of a long stage got a second attempt](every-task-of-a-long-stage-gets-a-second-attempt.md)
- [Executors lacked a library for the check of saved records](executors-lack-a-library-for-the-check-of-saved-records.md)
- [Executors outgrew a machine of one core](executors-outgrow-a-machine-of-one-core.md)
- [Executors with other settings published wrong rows](executors-with-other-settings-publish-wrong-rows.md)
- [Files of one tick of the clock were taken by name](files-of-one-tick-were-taken-by-name.md)
- [Files of one time were divided among batches](tied-files-were-divided-among-batches.md)
- [Files that a costly map read for each value hid a step's new file](files-that-a-costly-map-reads-for-each-value-hide-a-steps-new-file.md)
- [Files that were opened ahead took the last room](files-opened-ahead-take-the-last-room.md)
- [Filters on an older Iceberg tag went wrong once a field was required or retyped](an-older-iceberg-tag-is-filtered-by-the-newest-schema.md)
- [Flattened events kept deleted rows](flattened-debezium-events-keep-deleted-rows.md)
- [Followers that found no turn to wait gave up](followers-without-a-turn-gave-up.md)
- [Garbled chunks replaced a good page](garbled-chunks-replace-a-good-page.md)
- [Half of a gzip page replaced a good one](half-of-a-gzip-page-replaces-a-good-one.md)
- [Hex was decoded as Base64](debeziums-hex-is-decoded-as-base64.md)
- [Hive-style folders lost their partition columns](hive-folders-lose-their-partition-columns.md)
- [Idle connections filled a server's heap](idle-connections-fill-a-servers-heap.md)
- [Idle connections without a token stopped a server](idle-connections-without-a-token-stop-a-server.md)
- [Idle followers locked out `run`, `cancel` and `status`](idle-followers-locked-out-runs-and-status.md)
- [In SQL, a number with an exponent was a double](a-number-with-an-exponent-was-a-double.md)
- [In a container, the inbox missed a writer on the host](inbox-in-a-container-loses-the-hosts-writer.md)
- [Ingest processes that could not start stopped all versions](ingest-processes-that-cannot-start-stop-all-versions.md)
- [Injected failures spared every retry](injected-failures-spared-every-retry.md)
- [Input checks keep retired jobs in the heap](input-checks-keep-retired-jobs-in-the-heap.md)
- [Kafka's headers exhausted the heap](kafka-headers-exhaust-the-heap.md)
- [Keyless messages behind an open transaction undid newer ones](keyless-messages-behind-an-open-transaction-undid-newer-ones.md)
- [Large messages behind an open transaction exhausted the heap](large-messages-behind-an-open-transaction-exhausted-the-heap.md)
- [Links into the inbox reversed a batch](links-into-the-inbox-reverse-a-batch.md)
- [Long receipts exhausted a server's heap](receipts-exhaust-the-servers-heap.md)
- [Long zstd windows took more memory than the server had](long-zstd-windows-take-more-memory-than-the-server-has.md)
- [Look-ups in a copy of the variables made every run full](look-ups-in-a-copy-of-the-variables-make-every-run-full.md)
- [Lookups in an old version filled the server's heap](lookups-in-an-old-version-filled-the-servers-heap.md)
- [Lost races paused a sink for an hour](lost-races-pause-a-sink-for-an-hour.md)
- [Many Parquet splits at once exhausted the heap](parquet-splits-at-once-exhaust-the-heap.md)
- [Many built-in sums exhausted a small heap](many-built-in-sums-exhaust-a-small-heap.md)
- [Many pending lines blinded the guard of a snapshot](many-pending-lines-blind-the-snapshot-guard.md)
- [Many query parameters exhausted the heap](many-query-parameters-exhaust-the-heap.md)
- [Many rankings of one total exhausted a small heap](many-rankings-of-one-total-exhaust-a-small-heap.md)
- [Merged decimals differed from a rerun](merged-decimals-differ-from-a-rerun.md)
- [Messages that misled an operator](messages-that-misled-an-operator.md)
- [Messages with other keys behind an open transaction undid newer ones](messages-with-other-keys-behind-an-open-transaction-undid-newer-ones.md)
- [Nested values of Kafka Connect were not converted](nested-values-of-kafka-connect-are-not-converted.md)
- [New fields used up a PostgreSQL table's columns](new-fields-used-up-a-postgres-tables-columns.md)
- [Ninety tables stopped the OpenSearch sink](ninety-tables-stop-the-opensearch-sink.md)
- [No run reached Spark if the executors held the workers](no-run-reaches-spark-if-the-executors-hold-the-workers.md)
- [No task read past the disk cache](no-task-reads-past-the-disk-cache.md)
- [Noise brought back a removed record](noise-brings-back-a-removed-record.md)
- [Obsolete receipts were called a bad request](obsolete-receipts-are-called-a-bad-request.md)
- [Odd keys on S3 were left out of a batch](odd-keys-on-s3-are-left-out.md)
- [Of two exports that overlapped, one published part of a table](export-is-confirmed-without-its-files.md)
- [Older Iceberg tags matched no filter after a new field](an-older-iceberg-tag-matches-no-filter-after-a-new-field.md)
- [Older records of one source undid another's](older-records-of-one-source-undid-anothers.md)
- [On HDFS a lost last entry could not be salvaged](on-hdfs-a-lost-last-entry-cannot-be-salvaged.md)
- [On Java 24, a value inside a JDK object mixes rows](on-java-24-a-value-inside-a-jdk-object-mixes-rows.md)
- [One batch of too many files filled the heap](one-batch-of-too-many-files-fills-the-heap.md)
- [One damaged file could take many full runs to mend](one-damaged-file-takes-many-full-runs-to-mend.md)
- [One damaged file left many kept versions unreadable for good](a-damaged-derived-file-leaves-kept-versions-unreadable.md)
- [One error within a request closed the S3 client for good](one-error-closes-the-s3-client-for-good.md)
- [One failed listing broke `cancel` until the server restarted](a-failed-listing-breaks-cancel-for-good.md)
- [One failed load hid the live job for the rest of a build](one-failed-load-hides-the-live-job.md)
- [One failed open hid a stale revisit](one-failed-open-hides-a-stale-revisit.md)
- [One failed open makes a restore drop all tables](one-failed-open-makes-a-restore-drop-all-tables.md)
- [One failed start of a thread left a server unable to read](one-failed-thread-start-left-a-server-unable-to-read.md)
- [One fast clock in a dump had fresh lines of other keys dropped](one-fast-clock-in-a-dump-drops-fresh-lines.md)
- [One job's library changes another job's time zone](library-changes-the-live-jobs-time-zone.md)
- [One long URL stopped the PostgreSQL sink of a large table](one-long-url-stops-the-postgres-sink-of-a-large-table.md)
- [One long key stopped the PostgreSQL sink in a database that publishes](one-long-key-stops-the-postgres-sink-in-a-database-that-publishes.md)
- [One long number in a key kept a core busy](long-number-in-a-key-hangs-a-server.md)
- [One lost executor failed a sound deployment for good](lost-executor-fails-a-sound-deployment.md)
- [One lost log entry stopped `repair` and all backups](a-lost-log-entry-stops-repair-and-backups.md)
- [One poison record held all uploads during a sound batch's calls](one-poison-record-holds-all-uploads-for-a-sound-batchs-calls.md)
- [One poison record held all uploads during a sound batch's maps](one-poison-record-holds-all-uploads-for-a-sound-batchs-maps.md)
- [One refused call deposed a leader](one-refused-call-deposes-a-leader.md)
- [One run under a fast clock let a table shrink unheld](one-run-under-a-fast-clock-lets-a-table-shrink-unheld.md)
- [One run under a slow clock let a table shrink unheld](one-run-under-a-slow-clock-lets-a-table-shrink-unheld.md)
- [One silent call of a costly map stopped all versions](one-silent-call-of-a-costly-map-stops-all-versions.md)
- [One stalled put to S3 stopped all versions](one-stalled-put-to-s3-stops-all-versions.md)
- [One step under a fast clock stopped the Iceberg sink](one-step-under-a-fast-clock-stops-the-iceberg-sink.md)
- [One sync under a slow clock misdated all Iceberg snapshots](a-slow-clock-misdates-all-iceberg-snapshots.md)
- [One unreadable derived file stopped every backup](an-unreadable-derived-file-stops-every-backup.md)
- [One variable from the map made runs full under a scheduler](one-variable-from-the-map-makes-runs-full-under-a-scheduler.md)
- [One version from a fast clock stopped `--keep-for`](a-version-from-a-fast-clock-stops-keep-for.md)
- [One worker with a newer Java fails a sound deployment](one-worker-with-a-newer-java-fails-a-sound-deployment.md)
- [One worker without a route to a costly map's service stopped all versions](one-worker-without-a-route-to-a-service-stops-all-versions.md)
- [One worker's full scratch disk drops an archive's pages](one-workers-full-scratch-disk-drops-an-archives-pages.md)
- [One worker's full scratch disk refuses sound batches for good](one-workers-full-scratch-disk-refuses-sound-batches-for-good.md)
- [One worker's hung disk stopped all versions](one-workers-hung-disk-stops-all-versions.md)
- [Only PostgreSQL's old rows were checked](only-postgres-old-rows-were-checked.md)
- [OpenSearch found a deleted key by its id](opensearch-finds-a-deleted-key-by-its-id.md)
- [OpenSearch lost rows for good under an async translog](opensearch-loses-rows-for-good-under-an-async-translog.md)
- [Order values outlived two deployments without a batch](order-values-outlive-two-deployments-without-a-batch.md)
- [Ordinary Parquet files exhausted a server's heap](parquet-uploads-exhaust-the-servers-heap.md)
- [Other look-ups in the variables still made every run full](other-look-ups-in-the-variables-still-make-every-run-full.md)
- [Other records passed for a repeat if an inbox path was missing](other-records-pass-for-a-repeat-if-an-inbox-path-is-missing.md)
- [Other users could read an executor's cache](other-users-can-read-an-executors-cache.md)
- [Over TLS, a client did not wait for a server behind a forwarder](tls-client-gives-up-behind-a-port-forwarder.md)
- [Overlapping runs starved a deployment](overlapping-runs-starve-a-deployment.md)
- [Parquet files that were joined, or whose footer had a flipped name, lost rows](joined-parquet-files-lose-rows.md)
- [Parquet in Spark's legacy calendar shifted dates](parquet-of-the-legacy-calendar-shifts-dates.md)
- [Parquet of an early Spark 2 still shifted dates](parquet-of-spark-before-2-4-6-shifts-dates.md)
- [Parquet that named a column twice was called corrupt](parquet-that-names-a-column-twice-is-called-corrupt.md)
- [Parquet was refused for an undeclared nested field](parquet-refused-for-an-undeclared-nested-field.md)
- [Parquet with a damaged row count lost rows](parquet-with-a-damaged-row-count-loses-rows.md)
- [Parquet's floats merged keys, and its times kept their writer's unit](parquet-floats-merge-keys-and-times-keep-their-unit.md)
- [Part of an export, sent as a snapshot, deleted 87% of the input unconfirmed](snapshot-of-part-of-an-export-deletes-unconfirmed.md)
- [Partition folders that start with `_` gave an empty batch](underscore-partition-folders-give-an-empty-batch.md)
- [Passing read errors ended a deployment](passing-read-errors-end-a-deployment.md)
- [Pending batches filled the disk that their run needed](pending-batches-filled-the-disk-that-their-run-needed.md)
- [PostgreSQL kept old floats](postgres-keeps-old-floats-under-extra-float-digits-0.md)
- [PostgreSQL lost rows whose keys it cannot tell apart](postgres-loses-rows-whose-keys-it-cannot-tell-apart.md)
- [Published totals skipped their record's constructor](published-totals-skip-their-records-constructor.md)
- [Python cannot send an infinite float](python-cannot-send-an-infinite-float.md)
- [Python refused a path that leaves a symbolic link](python-refuses-a-path-that-leaves-a-link.md)
- [Python sent an empty batch for a file that was emptied meanwhile](python-sends-an-empty-batch-for-an-emptied-file.md)
- [Python takes a gateway's error for a refusal](python-takes-a-gateways-error-for-a-refusal.md)
- [Python's `get` returns another key's rows](pythons-get-returns-another-keys-rows.md)
- [Python's `run` gives up on a long run](pythons-run-gives-up-on-a-long-run.md)
- [Python's `submit` takes a table's dead files](pythons-submit-takes-a-tables-dead-files.md)
- [Python's named follower loses its first step](pythons-named-follower-loses-its-first-step.md)
- [Quoted keys that are no strings stopped a compacted topic](quoted-keys-that-are-no-strings-stopped-a-compacted-topic.md)
- [Reads of an old version took all turns](reads-of-an-old-version-took-all-turns.md)
- [Records that end ingest processes made `cluster up` give up](records-that-end-ingest-processes-make-cluster-up-give-up.md)
- [Refusals filled the heap](refusals-filled-the-heap.md)
- [Regular keys in a map made a table unreadable](map-keys-make-a-table-unreadable.md)
- [Replacing a record's only field ends a quarantine after noise](replacing-the-only-field-ends-a-quarantine-after-noise.md)
- [Replacing workers by the runbook lost the store](replacing-workers-by-the-runbook-loses-the-store.md)
- [Requests and file names were taken for something else](requests-and-names-are-taken-for-something-else.md)
- [Resending did not repair damage that `get` had found](resending-does-not-repair-damage-that-get-found.md)
- [Reserved field names stopped the sinks without advice](reserved-field-names-stop-the-sinks.md)
- [Resets of a worker's link quarantined a sound record](resets-of-a-link-quarantine-a-sound-record.md)
- [Reused executor ids made runs fail on a healthy cluster](reused-executor-ids-make-runs-fail.md)
- [Revisits exhausted the heap below the backlog's limit](revisits-exhaust-the-heap-below-the-backlogs-limit.md)
- [Rows that a log's handler fed stayed stale](deploy-keeps-stale-rows-fed-by-a-log-handler.md)
- [Rows that shared many arrays had a sound record quarantined](rows-that-share-many-arrays-quarantine-a-sound-record.md)
- [Rows whose keys were shifted were lost](debezium-loses-rows-whose-keys-are-shifted-or-swapped.md)
- [Runs on the store starved a deployment](runs-on-the-store-starve-a-deployment.md)
- [SQL divided and rounded unlike PostgreSQL](sql-divided-and-rounded-unlike-postgres.md)
- [SQL outside the manual was accepted and misread](unlisted-sql-was-accepted-and-misread.md)
- [Savepoints and unmet constraints stopped a PostgreSQL rewrite](savepoints-and-unmet-constraints-stop-a-postgres-rewrite.md)
- [Semicolons in a path exhausted the heap](semicolons-in-a-path-exhaust-the-heap.md)
- [Sending a record again did not replace its damaged body](resending-does-not-replace-a-damaged-body.md)
- [Servers with an underscore in their name never reached each other](servers-with-an-underscore-in-their-name-never-reach-each-other.md)
- [Slices of a reused buffer had a sound record quarantined](slices-of-a-reused-buffer-quarantine-a-sound-record.md)
- [Slices of one array had a sound record quarantined](slices-of-one-array-quarantine-a-sound-record.md)
- [Slices overrated the pairs' disks](slices-overrate-the-pairs-disks.md)
- [Slow noise is refused, though nothing was removed](slow-noise-is-refused-though-nothing-was-removed.md)
- [Slow readers of pages exhausted the heap](slow-readers-of-pages-exhaust-the-heap.md)
- [Slow uploads filled a lone server's heap](slow-uploads-fill-a-lone-servers-heap.md)
- [Small losses started to add up anew after a salvage](small-losses-start-again-after-a-salvage.md)
- [Small runs bypassed the encryption of a team's Spark](small-runs-bypass-sparks-encryption.md)
- [Small runs failed where a firewall dropped the workers' ports](small-runs-fail-behind-a-firewall.md)
- [Snappy stayed broken after a full temporary folder](snappy-stays-broken-after-a-full-temporary-folder.md)
- [Some bad Kafka messages were not named by their offset](some-bad-messages-are-not-named-by-their-offset.md)
- [Some cells and names of sound CSV were misread](csv-cells-and-names-are-misread.md)
- [Some pages were decoded unlike a browser does](warc-page-is-decoded-unlike-a-browser.md)
- [Sound CSV that 0.3.0 read was refused](sound-csv-of-0.3.0-is-now-refused.md)
- [Source sync succeeds while finished files wait](source-sync-succeeds-while-finished-files-wait.md)
- [Spark found no row by its UUID in the Iceberg sink's table](spark-finds-no-row-by-its-uuid.md)
- [Spark's interrupt spoils an executor's classes](killed-attempt-spoils-executor-and-wrong-rows-are-published.md)
- [Spooled files that a costly map had read made every run full](spooled-files-that-a-costly-map-has-read-make-every-run-full.md)
- [Stray quotes swallowed rows under a header with CR LF](stray-quotes-swallow-rows-under-a-header-with-cr-lf.md)
- [Swapped values mixed rows without a warning](swapped-values-mix-rows-without-warning.md)
- [Tasks carried a sink's password in the clear](tasks-carry-a-sinks-password-in-the-clear.md)
- [Temporary files bypassed Spark's encryption](temporary-files-bypass-sparks-encryption.md)
- [The Iceberg sink overwrote a user's tag](the-iceberg-sink-overwrites-a-users-tag.md)
- [The Iceberg sink removed a tag that was made during a step](the-iceberg-sink-removes-a-users-tag-that-was-made-during-a-step.md)
- [The Java client could ask for another key, or deliver damaged changes](the-client-alters-keys-and-changes.md)
- [The Java client sent half of a batch's later file](the-java-client-sends-half-of-a-later-file.md)
- [The PostgreSQL sink deleted the rows of an inheriting table](the-postgres-sink-deletes-the-rows-of-an-inheriting-table.md)
- [The advice at a quiet topic's first gap ended in a lost position](the-advice-at-a-first-gap-ends-in-a-lost-position.md)
- [The answer to a `HEAD`, an `OPTIONS` or a `POST` emptied or deleted a page](answer-to-a-head-request-empties-a-page.md)
- [The answer to a `POST` replaced a page, if its request was not next to it](a-post-that-is-apart-from-its-response-replaces-a-page.md)
- [The check for refilled lists exceeded a record's budget](the-check-for-refilled-lists-exceeds-a-records-budget.md)
- [The check of compacted tombstones trusted clocks and settings](the-tombstone-check-trusted-clocks-and-settings.md)
- [The check of saved records blamed a sound record](the-check-of-saved-records-quarantines-a-sound-record.md)
- [The checks of a store's identity made a slow writer lose more races](identity-checks-make-a-slow-writer-lose-more-races.md)
- [The client took any JSON for an acknowledgement](submit-believes-any-json-answer.md)
- [The clients leave a server on a slow link](the-clients-leave-a-server-on-a-slow-link.md)
- [The clients missed a writer in another container](the-clients-miss-a-writer-in-another-container.md)
- [The column names of Parquet uploads stayed in the heap](parquet-column-names-stay-in-the-heap.md)
- [The console counted changed rows as removed](the-console-shows-changed-rows-as-removed.md)
- [The console said "Cancelled" of a run that had published](the-console-says-cancelled-of-a-run-that-published.md)
- [The console's Find asked for another key](the-consoles-find-asks-for-another-key.md)
- [The console's link for the optional key "null" led to the absent key](the-consoles-link-misses-the-key-null.md)
- [The demo's next steps named a missing command](the-demos-next-steps-name-a-missing-command.md)
- [The disk cache filled its disk](the-disk-cache-fills-its-disk.md)
- [The first run on an earlier release's store forgot what to keep](the-first-run-on-an-earlier-releases-store-forgets-its-keep.md)
- [The folder of a Delta Lake table brought back deleted rows](a-delta-lake-folder-brings-back-deleted-rows.md)
- [The greatest date stopped the PostgreSQL sink](the-greatest-date-stops-the-postgres-sink.md)
- [The guard refuses Saxon and Lucene 8 for its own paths](the-guard-refuses-saxon-and-lucene-8-for-its-own-paths.md)
- [The guide's wait for a held deployment never ended](the-guides-wait-for-a-deployment-never-ends-if-a-check-holds-it.md)
- [The inbox missed a writer in a container](inbox-misses-a-writer-in-a-container.md)
- [The inbox took a file that another user was writing](inbox-takes-a-file-that-another-user-is-writing.md)
- [The inbox was not known under a short URL](hdfs-inbox-under-a-short-url-takes-an-open-file.md)
- [The launcher replaced a missing store with an empty one](the-launcher-replaces-a-missing-store-with-an-empty-one.md)
- [The launcher served a half-restored store](the-launcher-served-a-half-restored-store.md)
- [The launcher served a rehearsed store without a new connector](the-launcher-serves-a-rehearsed-store-without-a-new-connector.md)
- [The launcher's takeover left connectors behind](the-launchers-takeover-leaves-connectors-behind.md)
- [The leader obeyed an old copy of a call between servers](the-leader-obeys-an-old-copy-of-a-call-between-servers.md)
- [The lists to refetch outgrew their folder, and their time](lists-to-refetch-outgrew-their-folder.md)
- [The live job deleted the answers that a build had paid for](the-live-job-deletes-the-answers-that-a-build-has-paid-for.md)
- [The log of a quiet key took the square of the kept versions](the-log-of-a-quiet-key-took-the-square-of-the-kept-versions.md)
- [The loss of the batch log's newest entry dropped its batch unnoticed](a-lost-newest-log-entry-drops-a-batch-unnoticed.md)
- [The millisecond clock kept stale rows](deploy-keeps-stale-rows-of-the-millisecond-clock.md)
- [The old code's tables were served while the new job was called live](deploy-during-first-run-is-never-built.md)
- [The old store confirms batches after a restore](the-old-store-confirms-batches-after-a-restore.md)
- [The printed `quarantine` command removes the fixed page](quarantine-removes-the-fixed-page.md)
- [The probe for `PATH` ran the job's comparator](the-probe-for-path-runs-the-jobs-comparator.md)
- [The quarantines of a failed run took effect](a-build-applies-a-void-quarantine.md)
- [The remainder of a quotient was refused](the-remainder-of-a-quotient-is-refused.md)
- [The repair for a lapsed order deleted all other records](the-repair-for-a-lapsed-order-deletes-all-other-records.md)
- [The repair for scripts' answers repaired no page](the-repair-for-scripts-answers-repairs-no-page.md)
- [The repeat of a folder with `_day=1` got the wrong advice](a-folder-with-an-underscore-partition-is-refused-when-repeated.md)
- [The repeat of an accepted export was called unaccepted](a-repeated-export-snapshot-is-called-unaccepted.md)
- [The repeat of an inbox batch was refused during its clean-up](an-inbox-repeat-during-clean-up-is-refused.md)
- [The resolver of a held `Transformer` mixes rows (open)](a-resolver-of-a-held-transformer-mixes-rows.md)
- [The retries of a failed stage on Spark were not counted](a-failed-stages-retries-are-not-counted.md)
- [The run of a replay expired the version of its rollback](the-run-of-a-replay-expires-the-version-of-its-rollback.md)
- [The runbook's restore let a running producer get ahead](a-restore-lets-a-producer-get-ahead.md)
- [The sampled check let an unchanged record stop all runs](the-sampled-check-lets-an-unchanged-record-stop-all-runs.md)
- [The test kit gives one costly map the answers of another](the-test-kit-gives-one-costly-map-the-answers-of-another.md)
- [The upgrade's reload left a gained field empty](the-upgrades-reload-left-a-gained-field-empty.md)
- [The watch of `tryFlatMap` guessed](the-watch-of-try-flat-map-guesses.md)
- [The way back to 0.3.0 left every sink stuck](the-way-back-to-0.3.0-leaves-every-sink-stuck.md)
- [The way back to an expired version discarded quarantined records](the-way-back-to-an-expired-version-discards-quarantined-records.md)
- [Thirteen branches in a row stopped all runs](thirteen-branches-in-a-row-stop-all-runs.md)
- [Three unrelated kills quarantine a sound record](three-unrelated-kills-quarantine-a-sound-record.md)
- [Tied files that agree stopped a source](tied-files-that-agree-stopped-a-source.md)
- [Tied files with equal order values were taken by name](tied-files-with-equal-order-values-were-taken-by-name.md)
- [Tiny header fields without a token exhausted the heap](tiny-headers-without-a-token-exhaust-the-heap.md)
- [Too long a job was accepted, and never ran](too-long-a-job-is-accepted-and-never-runs.md)
- [Totals became a record beside a waiting deployment](totals-become-a-record-beside-a-waiting-deployment.md)
- [Trailers without a token exhausted the heap](trailers-without-a-token-exhaust-the-heap.md)
- [Twenty records that kill their process were never quarantined](twenty-killing-records-are-never-quarantined.md)
- [Two approvals of a deployment cancelled each other](two-approvals-of-a-deployment-cancel-each-other.md)
- [Two backups into one folder spoiled the one that had succeeded](two-backups-into-one-folder-spoil-the-first.md)
- [Two builds that differed in a plug-in deployed the old one](two-builds-that-differ-in-a-plug-in-deploy-the-old-one.md)
- [Two dots after a link dropped a file of a batch, or named another store](dot-dot-after-a-link-drops-a-file-of-a-batch.md)
- [Two dots after a link in `HADOOP_CONF_DIR` named another cluster](dot-dot-after-a-link-names-another-hdfs.md)
- [Two dots after a link that led nowhere named another store](dot-dot-after-a-dead-link-names-another-store.md)
- [Two fields of one name lost a column](two-fields-of-one-name-lose-a-column.md)
- [Two folders of a salvage counted as final](two-folders-of-a-salvage-count-as-final.md)
- [Two modes of Debezium lost digits](two-modes-of-debezium-lost-digits.md)
- [Two partners without a route to the store stopped all versions](two-partners-without-a-route-to-the-store-stop-all-versions.md)
- [Two rankings that differ in a cast were taken for one](two-rankings-that-differ-in-a-cast-were-one.md)
- [Two readers of a result with its own codec stopped all runs](two-readers-of-a-result-with-its-own-codec-stop-all-runs.md)
- [Two reloads escaped their check](two-reloads-escaped-their-check.md)
- [Two sinks that loaded at once shared one alias](two-sinks-that-load-at-once-share-one-opensearch-alias.md)
- [Two split-off servers passed the lead between them](two-split-off-servers-pass-the-lead-between-them.md)
- [Two table sources on one input cannot be reloaded](two-table-sources-on-one-input-cannot-be-reloaded.md)
- [URLs that are not UTF-8 shared one key](warc-urls-that-are-not-utf8-share-a-key.md)
- [Unpacking a release over the last one mixed their classes](an-upgrade-in-place-mixes-two-releases.md)
- [Unpaired surrogates merged two input keys](unpaired-surrogates-merge-two-input-keys.md)
- [Upgraded servers beside old workers never published](upgraded-servers-beside-old-workers-never-publish.md)
- [Upgrading a chained store locked out its upstream](upgrading-a-chained-store-locks-out-its-upstream.md)
- [Uploads within the documented limits exhausted the heap](uploads-within-the-documented-limits-exhaust-the-heap.md)
- [Upserts delete a live decimal key](upserts-delete-a-live-decimal-key.md)
- [Upserts delete every key for a new field](upserts-delete-every-key-for-a-new-field.md)
- [Verify passes a backup that cannot be restored](verify-passes-a-backup-that-cannot-be-restored.md)
- [Verify passes a backup that has lost a source's position](verify-passes-a-backup-that-has-lost-a-sources-position.md)
- [Whole fetches dropped answers silently](whole-fetches-drop-answers-silently.md)
- [With TLS, a cluster without its store was healthy](with-tls-a-cluster-without-its-store-is-healthy.md)
- [With `--every now`, a mistake could not be undone after seconds](with-every-now-a-mistake-cannot-be-undone-after-seconds.md)
- [Without Perl, the inbox missed a writer on the host](inbox-in-a-container-without-perl-loses-the-hosts-writer.md)
- [Without schemas, Debezium fills a `String` with Base64](without-schemas-debezium-fills-a-string-with-base64.md)
- [Zones that were added to a running cluster protected nothing](zones-that-are-added-later-protect-nothing.md)
- [`--keep-answers` failed where only the servers had the key](keep-answers-fails-where-only-the-servers-have-the-key.md)
- [`CASE` did not guard a subquery of many rows inside a subquery](case-did-not-guard-a-many-row-subquery.md)
- [`CASE` did not guard a subquery](case-did-not-guard-a-subquery.md)
- [`JobCheck` trusted a row's own `equals`](job-check-trusts-a-rows-own-equals.md)
- [`LIKE` and `CONCAT` differed from PostgreSQL](like-and-concat-differed-from-postgres.md)
- [`ReducerCheck` fails a sound reducer that checks its count](reducer-check-fails-a-sound-reducer-that-checks-its-count.md)
- [`ReducerCheck` passed a lawless reducer](reducer-check-passes-a-lawless-reducer.md)
- [`USING` lost its merged column](using-lost-its-merged-column.md)
- [`backup` succeeded on damaged data](backup-succeeds-on-damaged-data.md)
- [`batches` counted an early revisit twice](batches-counts-an-early-revisit-twice.md)
- [`bytes_written` let a writer read kept input](bytes-written-lets-a-writer-read-kept-input.md)
- [`cancel` cannot stop a blocked read](cancel-cannot-stop-a-blocked-read.md)
- [`changes --from 0` expired](changes-from-version-0-expire.md)
- [`changes` added before it removed under a decimal key](changes-add-before-remove-under-a-decimal-key.md)
- [`clean` could fail on a disk without inodes](clean-can-fail-on-a-disk-without-inodes.md)
- [`clean` could not free a full HDFS](clean-cannot-free-a-full-hdfs.md)
- [`clean` failed on a full disk in another language](clean-fails-on-a-full-disk-in-another-language.md)
- [`cluster status` missed three problems](cluster-status-misses-three-problems.md)
- [`get` could not find the key "null"](get-cannot-find-the-key-null.md)
- [`history` failed beside a version that was given up](history-fails-beside-a-version-that-is-given-up.md)
- [`init` failed for a job whose `define` kept a port](init-fails-for-a-job-whose-define-keeps-a-port.md)
- [`linkgraph` had two links under one key](linkgraph-has-two-links-under-one-key.md)
- [`linkgraph` missed an address under another spelling](linkgraph-misses-an-address-under-another-spelling.md)
- [`linkgraph` named another domain for a sharp s](linkgraph-names-another-domain-for-a-sharp-s.md)
- [`log` asked four times whether each version had expired](log-asked-four-times-whether-each-version-had-expired.md)
- [`log` refused a table's key after a deployment had changed it](log-refused-a-tables-key-after-a-deployment-had-changed-it.md)
- [`node` restarted the servers that a restore had stopped](node-restarts-the-servers-that-a-restore-has-stopped.md)
- [`noindex` after the offset of a time zone was ignored](noindex-after-a-zones-offset-is-ignored.md)
- [`noindex` beside a rule with a value was ignored](noindex-beside-a-rule-with-a-value-is-ignored.md)
- [`repair --give-up` reopened a log's slot](give-up-reopens-a-logs-slot.md)
- [`repair` and `restore` passed over lost files that the backup has](repair-passes-over-lost-files-that-the-backup-has.md)
- [`repair` called a sound store lost for its reserve](repair-calls-a-sound-store-lost-for-its-reserve.md)
- [`repair` gave up a quarantined record without listing it](repair-gives-up-a-quarantined-record-without-listing-it.md)
- [`repair` installed a file that a backup had caught half written](repair-installs-a-file-that-a-backup-caught-half-written.md)
- [`rowsAtLeast` is older than a known version](rows-at-least-is-older-than-a-known-version.md)
- [`run --spark` ended the leader's application](run-with-spark-ends-the-leaders-application.md)
- [`status --check` passed although a server's last run had failed](status-check-passes-after-a-servers-failed-run.md)
- [`status` showed a build for a held job](status-shows-a-build-for-a-held-job.md)
- [`submit` called a sound batch bad if a deployment came between its files and its commit](submit-calls-a-sound-batch-bad-if-a-deploy-comes-between.md)
- [`submit` crashed the JVM on its class archive](submit-crashes-on-its-class-archive.md)
- [`submit` needed rights above its prefix](submit-needs-rights-above-its-prefix.md)
- [`tryFlatMap` gives every row the last contents of a refilled list (open)](try-flat-map-gives-every-row-the-last-contents-of-a-refilled-buffer.md)
- [`tryFlatMap` gives every row the last contents of a reused map (open)](try-flat-map-gives-every-row-the-last-contents-of-a-reused-map.md)
- [`tryFlatMap` lost rows of a parallel stream](try-flat-map-loses-rows-of-a-parallel-stream.md)
- [`tryFlatMap` replaces a constant by its copy (partly open)](try-flat-map-replaces-a-constant-by-its-copy.md)
- [`tryMap` behind a reducer leaves a buffer in the next row (open)](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md)
- [`tryMap` copied a large array, and a sound record was quarantined](trymap-copies-a-large-array-and-quarantines-a-sound-record.md)
- [`tryMap` left a buffer in the next record's row](trymap-leaves-a-buffer-in-the-next-record.md)
- [`tryMap` publishes a fault of the installation](trymap-publishes-a-missing-library.md)
- [`verify --spark` ended the leader's run](verify-with-spark-ends-the-leaders-run.md)
- [`verify` blames an older version for state that nothing reads](verify-blames-an-older-version-for-state-that-nothing-reads.md)
- [`verify` failed on a store of over 64 scratch disks](verify-fails-on-a-store-of-over-64-scratch-disks.md)
- [`verify` filled a scratch disk that every run had fitted](verify-fills-a-scratch-disk-that-every-run-fitted.md)
- [`verify` on a store was overtaken by clean-up](verify-on-a-store-is-overtaken-by-clean-up.md)
- [`verify` wrote to a backup](verify-writes-to-a-backup.md)
