/**
 * Fetches shuffle output across a network on which some links are missing or slow.
 *
 * <p>A failed fetch is a fact about one link. {@link dev.deltaforge.shuffle.fetch.Transfers} hedges
 * a stalled fetch with one from the output's replica and with relayed fetches through other
 * executors, and blames a machine only when several of those fail. All bytes travel over Spark's
 * block transfer service, with its port and its authentication.
 */
package dev.deltaforge.shuffle.fetch;
