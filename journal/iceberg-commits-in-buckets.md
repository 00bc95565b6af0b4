# Iceberg's commits in a bucket

**Replaced** by [Only the sink writes its tables](sole-writer.md).

## The problem

A writer checks its base and freezes. The bucket is restored, and another writer goes on with lower numbers. The first one's put then makes an old snapshot the newest. A put can have no condition on another object.

## What was decided

The file is sent as a multipart upload before the check, and completed after it. Each writer aborts the uploads whose numbers lie beyond its own, since those are of another history.

Some servers may ignore the condition of a multipart upload, which would be far worse. So each process probes the bucket once, and otherwise uses a plain put. Without that condition, or the right to list uploads, the old gap remains. MinIO lists uploads only for a whole key or the whole bucket, so it is asked for the latter. `S3Contract` checks the abort, and that one of six racing uploads wins, on S3Proxy and MinIO. Amazon's own service was not tried.

These options were reasoned about, and not built.

| option | why not |
| --- | --- |
| A placeholder, replaced with `If-Match` | Readers would open it during each commit. |
| Skip numbers after a restore | The bucket no longer knows its highest number. |

## A bucket that hides its uploads

We tried a conditional copy in place of the upload. The writer would stage an ordinary object, and copy it into place with `If-None-Match`. A restore or the next writer deletes the staged object, and the copy then fails.

| server | the source is gone | the target is taken |
| --- | --- | --- |
| S3Proxy | 404 | 412 |
| MinIO | 404 | succeeds, and overwrites the target |

So on MinIO, the one server that we suspect of hiding uploads, it would lose commits. We went no further. Where only the right to list uploads is missing, granting it closes the gap.

With plain puts alone there is no fix that Iceberg's Hadoop catalog can read:

1. Readers take the highest `vN.metadata.json`, so some put must create that key, and a put's condition can name only its own key.
2. A restore makes the key absent again, which is just what the frozen put expects. It also removes any note of the writer's, such as its upload's id.
3. The next writer therefore sees a bucket in which the frozen one never existed. It cannot fill or pass the number N, since the backup may be any number of commits old.
4. So the put succeeds, and readers get its content: an older snapshot, or a placeholder that fails them during every ordinary commit as well.

The woken writer deletes its file at once. Readers could see it in between, so [a bucket now needs a catalog](sole-writer.md).
