/**
 * Spark's executors end with their driver, which is the leader. So the follower that is next in
 * line holds an application of its own, whose executors idle beside the leader's and share their
 * caches.
 */
package dev.deltaforge.server.standby;
