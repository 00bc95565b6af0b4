/**
 * The adapter for Spark's standalone master. It speaks the master's private protocol, since the
 * public API can neither list workers nor end another application.
 */
package dev.deltaforge.standalone;
