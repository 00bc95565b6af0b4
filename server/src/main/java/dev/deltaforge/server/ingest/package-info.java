/** Uploads on a cluster: any process reads them, and the leader commits them. */
package dev.deltaforge.server.ingest;
