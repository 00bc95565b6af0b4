/**
 * What every route relies on: the listener, access control, request limits and error responses.
 *
 * <p>Before its token is checked, a request may have 128 header fields and 32 KiB. Connections that
 * have shown no right get a third of the file descriptors. Uploads, reads and streams queue
 * separately, and uploads are parsed in a third of the heap. A client that sends {@code
 * DeltaForge-Failover: true} has another server to try, so it may get 429 from one with an
 * unusually long queue.
 */
package dev.deltaforge.server.http;
