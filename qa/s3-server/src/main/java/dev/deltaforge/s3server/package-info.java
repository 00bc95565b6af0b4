/** S3 servers on the loopback address, for tests, fault campaigns and benchmarks. */
package dev.deltaforge.s3server;
