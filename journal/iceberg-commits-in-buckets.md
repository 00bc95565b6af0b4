# Iceberg's commits in a bucket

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
