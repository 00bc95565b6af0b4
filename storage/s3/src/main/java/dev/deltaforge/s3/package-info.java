/**
 * Stores in an S3 bucket, through the AWS SDK. Every object is written with {@code If-None-Match},
 * and none is renamed or replaced. The commit protocol is that of any storage without folders.
 */
package dev.deltaforge.s3;
